package io.stageflow.cluster.deferred;

import java.time.Duration;
import java.util.ArrayDeque;

/** The last output sequence of one partition over the last 30 minutes, which gives outputs an approximate age. */
final class OutputHistory {
    private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    private static final int MAX_SAMPLE_COUNT = 1800;

    private record Sample(long timeNanos, long lastSequence) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();

    private long lastSequence;
    private long lossGeneration;

    /**
     * Records that {@code sequence} exists, according to the local replica or the leader. {@code sequenceGeneration} is
     * -1 without a replica.
     */
    void recordSequence(long nowNanos, long sequence, long sequenceGeneration) {
        if (sequenceGeneration >= 0 && sequenceGeneration != lossGeneration) {
            lossGeneration = sequenceGeneration;
            lastSequence = sequence;
            samples.removeIf(sample -> sample.lastSequence() > sequence);
        }
        lastSequence = Math.max(lastSequence, sequence);
        if (samples.isEmpty() || nowNanos - samples.getLast().timeNanos() >= SAMPLE_INTERVAL_NANOS) {
            samples.add(new Sample(nowNanos, lastSequence));
            if (samples.size() > MAX_SAMPLE_COUNT) {
                samples.remove();
            }
        }
    }

    /** Returns the last sequence that precedes this history. */
    long getOldestSequence() {
        return samples.isEmpty() ? 0 : samples.getFirst().lastSequence();
    }

    /**
     * Returns the last sequence of the newest sample that has at least {@code ageNanos}, or else the oldest sequence.
     */
    long findSequenceAtAge(long nowNanos, long ageNanos) {
        for (Sample sample : samples.reversed()) {
            if (nowNanos - sample.timeNanos() >= ageNanos) {
                return sample.lastSequence();
            }
        }
        return getOldestSequence();
    }

    long getAgeNanos(long nowNanos, long sequence) {
        long ageNanos = 0;
        for (Sample sample : samples.reversed()) {
            if (sample.lastSequence() < sequence) {
                break;
            }
            ageNanos = nowNanos - sample.timeNanos();
        }
        return ageNanos;
    }
}
