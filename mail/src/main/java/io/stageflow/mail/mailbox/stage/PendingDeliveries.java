package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.PendingDelivery;
import io.stageflow.mail.proto.StoredMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * How version 1 of the stage stores deliveries. Unlike {@link Deliveries}, each is moved to an entry under its UID
 * before any other change of the mailbox.
 */
final class PendingDeliveries {

    private static final byte[] CURSOR_KEY = MailboxLayout.PENDING.createKey(0, 0);

    private PendingDeliveries() {}

    static void addDelivery(KeyedState state, FolderEntry folder, StoredMessage message) {
        PendingDelivery delivery = PendingDelivery.newBuilder()
                .setFolderId(folder.getFolderId())
                .setMessage(message)
                .setReplayCount(state.getReplayCount())
                .build();
        state.put(MailboxLayout.PENDING.createKey(0, message.getSequence()), delivery.toByteArray());
        if (Deliveries.isCheckpoint(message, Deliveries.CHECKPOINT_INTERVAL)) {
            applyDeliveries(state);
        }
    }

    static void applyDeliveries(KeyedState state) {
        for (PendingDelivery delivery : readDeliveries(state)) {
            long sequence = delivery.getMessage().getSequence();
            applyDelivery(state, delivery);
            state.delete(MailboxLayout.PENDING.createKey(0, sequence));
            state.put(
                    CURSOR_KEY,
                    ByteBuffer.allocate(Long.BYTES).putLong(sequence).array());
        }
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

    private static void applyDelivery(KeyedState state, PendingDelivery delivery) {
        FolderWriter writer = new FolderWriter(
                new DeliveryState(state, state, delivery.getReplayCount(), /* stageVersion= */ 1),
                delivery.getFolderId(),
                MailboxReply.Status.NO_SUCH_FOLDER,
                delivery.getMessage().getReceivedEpochSeconds());
        writer.addMessage(delivery.getMessage());
        writer.saveFolder();
    }
}
