package io.stageflow.server.admin;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.Executor;

/**
 * Runs each admin request on a new platform thread, which busy virtual threads cannot delay. Thread-safe.
 *
 * <p>A thread blocks while its client is slow. Above a limit of requests that have not been authorized, the oldest is
 * interrupted, which closes its connection. Stalled clients thus never exclude a new one.
 */
final class RequestThreads implements Executor {
    static final int MAX_UNAUTHORIZED_COUNT = 128;

    private final SequencedSet<Thread> unauthorizedThreads = new LinkedHashSet<>();

    @Override
    public synchronized void execute(Runnable request) {
        if (unauthorizedThreads.size() == MAX_UNAUTHORIZED_COUNT) {
            unauthorizedThreads.removeFirst().interrupt();
        }
        unauthorizedThreads.add(
                Thread.ofPlatform().name("admin-request").daemon().start(() -> {
                    try {
                        request.run();
                    } finally {
                        exemptCurrentThread();
                    }
                }));
    }

    /** Exempts the calling thread's request from the limit. */
    synchronized void exemptCurrentThread() {
        unauthorizedThreads.remove(Thread.currentThread());
    }
}
