package io.stageflow.mail.mailbox.stage;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.proto.StoredMessageOrBuilder;
import io.stageflow.mail.search.IndexOutputs;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The delivered messages of INBOX and Junk.
 *
 * <p>Most deliveries go to a mailbox whose state is on disk only, so a delivery reads nothing. It writes one entry
 * under its output sequence, where the message stays. Its UID is fixed all the same: the stored state of a folder is a
 * checkpoint, and whoever opens the folder counts the later deliveries in sequence order.
 */
final class Deliveries {
    /** One delivery in this many writes a checkpoint, so over 2,000 follow the last one with probability 2^-45. */
    static final int CHECKPOINT_INTERVAL = 64;

    /** Sessions write most checkpoints of INBOX, and each one that a delivery writes reads a cold mailbox. */
    private static final int INBOX_CHECKPOINT_INTERVAL = 4 * CHECKPOINT_INTERVAL;

    private static final int MAX_READ_AHEAD_COUNT = 64;

    private Deliveries() {}

    static FolderEntry selectFolder(Delivery delivery) {
        return delivery.getIsJunk() ? Folders.JUNK : Folders.INBOX;
    }

    static StoredMessage.Builder createMessage(Delivery delivery, BodyReference body, long sequence) {
        return StoredMessage.newBuilder()
                .setSequence(sequence)
                .setBodyReference(ByteString.copyFrom(body.encoded()))
                .setHeaderPrefix(delivery.getHeaderPrefix())
                .addAllAttachmentOffsets(delivery.getAttachmentOffsetsList())
                .setHeaderExcerpt(delivery.getHeaderExcerpt())
                .setSizeBytes(delivery.getHeaderPrefix().size() + delivery.getBodySizeBytes())
                .setReceivedEpochSeconds(delivery.getReceivedEpochMillis() / 1000);
    }

    static void addDelivery(KeyedState state, Delivery delivery, BodyReference body) {
        FolderEntry folder = selectFolder(delivery);
        StoredMessage.Builder message =
                createMessage(delivery, body, state.emitOutput(IndexOutputs.encodeStored(delivery), body));
        if (state.getStageVersion() == 1) {
            PendingDeliveries.addDelivery(
                    state, folder, message.clearHeaderExcerpt().build());
            return;
        }
        state.put(
                MailboxLayout.DELIVERY.createKey(folder.getFolderId(), message.getSequence()),
                message.setReplayCount(state.getReplayCount()).build().toByteArray());
        MailboxChanges.recordDelivery(state, folder.getFolderId(), message);
        if (isCheckpoint(message, folder.equals(Folders.INBOX) ? INBOX_CHECKPOINT_INTERVAL : CHECKPOINT_INTERVAL)) {
            countDeliveries(state, folder.getFolderId());
        }
    }

    static boolean isCheckpoint(StoredMessageOrBuilder message, int meanInterval) {
        return HashCommon.murmurHash3(message.getSequence()) % meanInterval == 0;
    }

    /** Whether a delivery follows {@code checkpoint}. It ignores those that version 1 has left pending. */
    static boolean hasUncountedDelivery(KeyedView state, int folderId, FolderState checkpoint) {
        // The command that follows scans the same range, and the store caches only a range that was read to its end.
        AtomicInteger deliveryCount = new AtomicInteger();
        if (Folders.isPermanent(folderId)) {
            MailboxLayout.DELIVERY.scanEntries(
                    state,
                    folderId,
                    checkpoint.getDeliveries().getLastSequence() + 1,
                    Long.MAX_VALUE,
                    (_, _) -> deliveryCount.incrementAndGet() < MAX_READ_AHEAD_COUNT);
        }
        return deliveryCount.get() > 0;
    }

    /** Makes the stored state of a folder include all its deliveries. */
    static void countDeliveries(KeyedState state, int folderId) {
        if (!Folders.isPermanent(folderId)) {
            return;
        }
        FolderState checkpoint =
                Codec.decodeTrusted(FolderState::parseFrom, state.get(MailboxLayout.FOLDER.createKey(folderId, 0)));
        Map<Long, List<StoredMessage>> messagesByReplayCount = new TreeMap<>();
        // One seek finds the deliveries of INBOX, and shows that version 1 has left none.
        boolean isComplete = !checkpoint.hasDeliveries()
                && folderId == Folders.INBOX.getFolderId()
                && collectDeliveries(state, folderId, MailboxLayout.PENDING.createKey(0, 0), messagesByReplayCount);
        if (!isComplete) {
            if (!checkpoint.hasDeliveries()) {
                PendingDeliveries.applyDeliveries(state);
            }
            byte[] startKey = MailboxLayout.DELIVERY.createKey(
                    folderId, checkpoint.getDeliveries().getLastSequence() + 1);
            collectDeliveries(state, folderId, startKey, messagesByReplayCount);
        }
        messagesByReplayCount.forEach((replayCount, messages) -> {
            FolderWriter writer = new FolderWriter(
                    new DeliveryState(state, state, replayCount, state.getStageVersion()),
                    folderId,
                    MailboxReply.Status.NO_SUCH_FOLDER,
                    messages.getFirst().getReceivedEpochSeconds());
            messages.forEach(writer::countDelivery);
            writer.saveFolder();
        });
    }

    /** Reads up to the folder's last delivery. Returns false at an entry of another kind. */
    private static boolean collectDeliveries(
            KeyedView state, int folderId, byte[] startKey, Map<Long, List<StoredMessage>> messagesByReplayCount) {
        AtomicBoolean hasOnlyDeliveries = new AtomicBoolean(true);
        state.scan(startKey, MailboxLayout.DELIVERY.createKey(folderId, Long.MAX_VALUE), (entryKey, value) -> {
            if (!MailboxLayout.DELIVERY.hasKey(entryKey)) {
                hasOnlyDeliveries.set(false);
                return false;
            }
            StoredMessage message = Codec.decodeTrusted(StoredMessage::parseFrom, value);
            return messagesByReplayCount
                    .computeIfAbsent(message.getReplayCount(), _ -> new ArrayList<>())
                    .add(message);
        });
        return hasOnlyDeliveries.get();
    }
}
