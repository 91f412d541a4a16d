package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.graph.OverlayTransaction;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.PendingDelivery;
import io.stageflow.mail.proto.StoredMessage;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries of a mailbox that are stored, but not yet written into their folders.
 *
 * <p>Most deliveries go to a mailbox whose state is on disk only, so a delivery does not read it. Its UID is fixed all
 * the same: the pending deliveries are applied in sequence order before any other change of the mailbox, and a query
 * applies them to an overlay. Both give the state that immediate application would have given.
 */
final class PendingDeliveries {
    /** One delivery in this many applies the pending ones, so a mailbox has over 2,000 with probability 2^-45. */
    private static final int MEAN_PENDING_COUNT = 64;

    private static final byte[] CURSOR_KEY = MailboxLayout.PENDING.createKey(0, 0);

    private PendingDeliveries() {}

    static void addDelivery(KeyedState state, FolderEntry folder, StoredMessage message) {
        PendingDelivery delivery = PendingDelivery.newBuilder()
                .setFolderId(folder.getFolderId())
                .setMessage(message)
                .setReplayCount(state.getReplayCount())
                .setStageVersionOffset(state.getStageVersion() - 1)
                .build();
        state.put(MailboxLayout.PENDING.createKey(0, message.getSequence()), delivery.toByteArray());
        if (HashCommon.murmurHash3(message.getSequence()) % MEAN_PENDING_COUNT == 0) {
            applyDeliveries(state);
        }
    }

    static void applyDeliveries(KeyedState state) {
        for (PendingDelivery delivery : readDeliveries(state)) {
            long sequence = delivery.getMessage().getSequence();
            applyDelivery(state, state, delivery);
            state.delete(MailboxLayout.PENDING.createKey(0, sequence));
            state.put(
                    CURSOR_KEY,
                    ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
        }
    }

    static KeyedView createAppliedView(KeyedView state) {
        OverlayTransaction overlay = new OverlayTransaction(state);
        readDeliveries(state).forEach(delivery -> applyDelivery(state, overlay, delivery));
        return new DeliveryState(state, overlay, state.getReplayCount(), state.getStageVersion());
    }

    /** Starts at the cursor, because a scan would step over the tombstones before it. */
    private static List<PendingDelivery> readDeliveries(KeyedView state) {
        byte[] cursor = state.get(CURSOR_KEY);
        List<PendingDelivery> deliveries = new ArrayList<>();
        MailboxLayout.PENDING.scanEntries(
                state,
                0,
                cursor == null ? 1 : ByteBuffer.wrap(cursor).getLong() + 1,
                Long.MAX_VALUE,
                (_, value) -> deliveries.add(Codec.decodeTrusted(PendingDelivery::parseFrom, value)));
        return deliveries;
    }

    private static void applyDelivery(KeyedView mailbox, KeyValueTransaction entries, PendingDelivery delivery) {
        FolderWriter writer = new FolderWriter(
                new DeliveryState(mailbox, entries, delivery.getReplayCount(), delivery.getStageVersionOffset() + 1),
                delivery.getFolderId(),
                MailboxReply.Status.NO_SUCH_FOLDER,
                delivery.getMessage().getReceivedEpochSeconds());
        writer.addMessage(delivery.getMessage());
        writer.saveFolder();
    }

    /** A mailbox with other entries, replay count and version. A delivery has emitted its output already. */
    private record DeliveryState(KeyedView mailbox, KeyValueTransaction entries, long replayCount, int stageVersion)
            implements KeyedState {
        @Override
        public String getKey() {
            return mailbox.getKey();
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
}
