package io.stageflow.server.cli;

import java.io.IOException;
import java.net.ServerSocket;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds free ports for the servers that a test starts. No port is returned twice, unless the range wraps around. */
final class Ports {
    private static final int RANGE_SIZE = 500;

    // Below the ephemeral range, where an outgoing connection could take a port before its server binds it.
    // Fork numbers are shared by all modules of a parallel build, so they can exceed forkCount.
    private static final int FIRST_PORT = 20_000 + RANGE_SIZE * (Integer.getInteger("stageflow.forkNumber", 0) % 24);
    private static final AtomicInteger NEXT_OFFSET = new AtomicInteger(new SplittableRandom().nextInt(RANGE_SIZE));

    private Ports() {}

    static int findFreePort() {
        while (true) {
            try (ServerSocket socket = new ServerSocket(FIRST_PORT + NEXT_OFFSET.getAndIncrement() % RANGE_SIZE)) {
                return socket.getLocalPort();
            } catch (IOException _) {
                // The port is in use.
            }
        }
    }
}
