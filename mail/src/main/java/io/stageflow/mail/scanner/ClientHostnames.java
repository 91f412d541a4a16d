package io.stageflow.mail.scanner;

import java.net.InetAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Looks up the host names of SMTP clients with the system's resolver. */
public final class ClientHostnames {
    private static final long TIMEOUT_MILLIS = 1000;
    private static final int MAX_LOOKUP_COUNT = 256;

    /** The resolver cannot be interrupted, so it runs on other threads. A discarded lookup ends with the timeout. */
    private static final Executor EXECUTOR = new ThreadPoolExecutor(
            0,
            MAX_LOOKUP_COUNT,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            Thread.ofPlatform().name("reverse-dns").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private ClientHostnames() {}

    /** Returns the name of {@code address} if that name resolves back to it. Blocks for at most a second. */
    public static Optional<String> findHostname(InetAddress address) {
        return CompletableFuture.supplyAsync(() -> Optional.of(address.getCanonicalHostName()), EXECUTOR)
                .completeOnTimeout(Optional.empty(), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .join()
                .filter(name -> !name.equals(address.getHostAddress()) && name.matches("[\\w.-]+"));
    }
}
