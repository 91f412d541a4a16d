package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.RecordLocation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/**
 * The stored progress of the {@link CopySweeper}. Its loss repeats work, or delays one sweep. Owned by the event loop.
 */
final class SweepMarks {
    private static final byte[] SWEEP_TIME_KEY = {RecordLocation.INDEX_PREFIX, 0x10};
    private static final byte[] CHECKED_EPOCH_PREFIX = {RecordLocation.INDEX_PREFIX, 0x11};

    private final NodeEnvironment environment;
    private long sweepMillis;

    SweepMarks(NodeEnvironment environment) {
        this.environment = environment;
        environment
                .getMetrics()
                .registerGauge(
                        "log_copy_sweep_age_seconds",
                        "Time since the start of the last complete sweep for unreferenced copies",
                        () -> sweepMillis == 0 ? 0 : (double) getAge().toSeconds());
    }

    boolean isSweepDue(Duration interval) {
        if (sweepMillis == 0) {
            long storedMillis = readNumber(SWEEP_TIME_KEY);
            recordSweep(
                    storedMillis != 0
                            ? storedMillis
                            : environment.getEventLoop().getEpochMillis());
        }
        return getAge().abs().compareTo(interval) >= 0;
    }

    void recordSweep(long startMillis) {
        writeNumber(SWEEP_TIME_KEY, startMillis);
        sweepMillis = startMillis;
    }

    /** Returns the epoch up to which the writer's streams have no orphan chunk. */
    long readCheckedEpoch(int writerNodeId) {
        return readNumber(createEpochKey(writerNodeId));
    }

    void recordCheckedEpoch(int writerNodeId, long epoch) {
        writeNumber(createEpochKey(writerNodeId), epoch);
    }

    private Duration getAge() {
        return Duration.ofMillis(environment.getEventLoop().getEpochMillis() - sweepMillis);
    }

    private static byte[] createEpochKey(int writerNodeId) {
        return ByteBuffer.allocate(CHECKED_EPOCH_PREFIX.length + Integer.BYTES)
                .put(CHECKED_EPOCH_PREFIX)
                .putInt(writerNodeId)
                .array();
    }

    private long readNumber(byte[] key) {
        byte[] value = environment.getKeyValueStore().get(key);
        return value == null ? 0 : ByteBuffer.wrap(value).getLong();
    }

    private void writeNumber(byte[] key, long number) {
        environment
                .getKeyValueStore()
                .write(List.of(new KeyValueStore.Mutation(
                        key, ByteBuffer.allocate(Long.BYTES).putLong(number).array())));
    }
}
