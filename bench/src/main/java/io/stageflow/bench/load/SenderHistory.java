package io.stageflow.bench.load;

import io.stageflow.bench.mix.MessageMix;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The legitimate senders whose mail the cluster has accepted in this run. Thread-safe. */
public final class SenderHistory {
    /** A more recent acceptance is not history yet: the nodes need time to score the mail and share the verdict. */
    private static final Duration MIN_AGE = Duration.ofSeconds(10);

    private final Map<Integer, Long> firstAcceptanceNanosByAddress = new ConcurrentHashMap<>();

    void recordAcceptance(MessageMix.Sender sender) {
        firstAcceptanceNanosByAddress.computeIfAbsent(sender.address(), _ -> System.nanoTime());
    }

    boolean hasGoodHistory(MessageMix.Sender sender) {
        Long acceptanceNanos = sender.isSpam() ? null : firstAcceptanceNanosByAddress.get(sender.address());
        return acceptanceNanos != null && System.nanoTime() - acceptanceNanos > MIN_AGE.toNanos();
    }
}
