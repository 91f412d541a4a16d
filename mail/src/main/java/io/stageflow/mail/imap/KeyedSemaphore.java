package io.stageflow.mail.imap;

import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** A fair semaphore per key, which exists only while a thread holds or awaits one of its permits. Thread-safe. */
final class KeyedSemaphore<K> {
    interface Permit extends AutoCloseable {
        @Override
        void close();
    }

    private record Usage(Semaphore semaphore, int threadCount) {}

    private final int permitCount;
    private final ConcurrentHashMap<K, Usage> usageByKey = new ConcurrentHashMap<>();

    KeyedSemaphore(int permitCount) {
        this.permitCount = permitCount;
    }

    Permit acquirePermit(K key) {
        Semaphore semaphore = usageByKey
                .merge(
                        key,
                        new Usage(new Semaphore(permitCount, true), 1),
                        (usage, _) -> new Usage(usage.semaphore(), usage.threadCount() + 1))
                .semaphore();
        semaphore.acquireUninterruptibly();
        return () -> {
            semaphore.release();
            usageByKey.computeIfPresent(
                    key, (_, usage) -> usage.threadCount() == 1 ? null : new Usage(semaphore, usage.threadCount() - 1));
        };
    }
}
