package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.OverlayTransaction;
import org.jspecify.annotations.Nullable;

/** A mailbox with other entries, replay count and version. A delivery has emitted its output already. */
record DeliveryState(KeyedView mailbox, KeyValueTransaction entries, long replayCount, int stageVersion)
        implements KeyedState {
    /** Returns a state whose changes do not reach {@code mailbox}. */
    static KeyedState createOverlay(KeyedView mailbox) {
        return new DeliveryState(
                mailbox, new OverlayTransaction(mailbox), mailbox.getReplayCount(), mailbox.getStageVersion());
    }

    @Override
    public String getKey() {
        return mailbox.getKey();
    }

    @Override
    public long getLossNumber() {
        return mailbox.getLossNumber();
    }

    @Override
    public long getLossEpochSeconds() {
        return mailbox.getLossEpochSeconds();
    }

    @Override
    public long getLossGeneration() {
        return mailbox.getLossGeneration();
    }

    @Override
    public long getReplayCount() {
        return replayCount;
    }

    @Override
    public int getStageVersion() {
        return stageVersion;
    }

    @Override
    public byte @Nullable [] get(byte[] entryKey) {
        return entries.get(entryKey);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
        entries.scan(startKey, endKey, visitor);
    }

    @Override
    public void put(byte[] entryKey, byte[] value) {
        entries.put(entryKey, value);
    }

    @Override
    public void delete(byte[] entryKey) {
        entries.delete(entryKey);
    }

    @Override
    public long emitOutput(byte[] value, BodyReference body) {
        throw new UnsupportedOperationException("a pending delivery emits no output");
    }

    @Override
    public void releaseBody(BodyReference body) {
        throw new UnsupportedOperationException("a pending delivery releases no body");
    }
}
