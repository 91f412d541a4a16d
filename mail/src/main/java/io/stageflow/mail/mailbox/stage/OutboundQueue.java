package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.OutboundMessage;
import io.stageflow.mail.proto.StoredMessage;
import java.util.ArrayList;
import java.util.List;

/**
 * The messages of one key that the smarthost has not accepted, by the time at which they are due. A sender claims some,
 * which postpones them, and deletes them after the smarthost's reply. One that dies leaves them to the next.
 */
record OutboundQueue(KeyedState state, long epochSeconds) {
    static final int FIRST_RETRY_SECONDS = 60;
    static final int MAX_RETRY_SECONDS = 3600;

    private static final int MAX_CLAIMED_COUNT = 32;

    /** A batch must be sent within {@link #FIRST_RETRY_SECONDS}, or another node may send it too. */
    private static final int MAX_CLAIMED_BYTES = 256 * 1024;

    static boolean hasDueMessage(KeyedView state, long epochSeconds) {
        return !listDueMessages(state, epochSeconds, 1).isEmpty();
    }

    void addMessage(OutboundMessage.Builder message) {
        state.put(createKey(message.build()), message.build().toByteArray());
        state.setMark(Filters.OUTBOUND_MARK, true);
    }

    List<OutboundMessage> claimMessages() {
        List<OutboundMessage> claimed = new ArrayList<>();
        long sizeBytes = 0;
        for (OutboundMessage message : listDueMessages(state, epochSeconds, MAX_CLAIMED_COUNT)) {
            sizeBytes +=
                    message.getSerializedSize() + decodeStoredMessage(message).getSizeBytes();
            // A message that ends its connection takes the rest of its batch with it, so retries are claimed alone.
            if (!claimed.isEmpty() && (sizeBytes > MAX_CLAIMED_BYTES || message.getAttemptCount() > 0)) {
                break;
            }
            long delaySeconds =
                    Math.min(MAX_RETRY_SECONDS, FIRST_RETRY_SECONDS << Math.min(16, message.getAttemptCount()));
            OutboundMessage.Builder postponed = message.toBuilder()
                    .setDueEpochSeconds((int) (epochSeconds + delaySeconds))
                    .setAttemptCount(message.getAttemptCount() + 1);
            state.delete(createKey(message));
            addMessage(postponed);
            claimed.add(postponed.build());
        }
        return claimed;
    }

    void completeMessages(FilterCommand.Completion completion) {
        completion.getSentList().forEach(message -> removeMessage(message, /* isRefused= */ false));
        completion.getRefusedList().forEach(message -> removeMessage(message, /* isRefused= */ true));
        updateMark();
    }

    /** Deletes a batch, and returns whether messages remain. */
    boolean eraseMessages() {
        listMessages(state, 0, -1, MAX_CLAIMED_COUNT)
                .forEach(message -> removeMessage(message, /* isRefused= */ false));
        return updateMark();
    }

    private boolean updateMark() {
        boolean hasMessages = !listMessages(state, 0, -1, 1).isEmpty();
        state.setMark(Filters.OUTBOUND_MARK, hasMessages);
        return hasMessages;
    }

    private void removeMessage(OutboundMessage id, boolean isRefused) {
        OutboundMessage message = Codec.decodeTrusted(OutboundMessage::parseFrom, state.get(createKey(id)));
        state.delete(createKey(id));
        if (isRefused && message.getRefusalFolderId() != 0) {
            FolderWriter writer = FolderWriter.openFolder(
                    state, message.getRefusalFolderId(), MailboxReply.Status.NO_SUCH_TARGET, epochSeconds);
            writer.deliverMessage(decodeStoredMessage(message));
            writer.saveFolder();
        } else if (!message.getStoredMessage().isEmpty()) {
            new MessageCopies(state).changeCopyCount(decodeStoredMessage(message), -1);
        }
    }

    /** A message that is due much later was claimed with a wrong clock. */
    private static List<OutboundMessage> listDueMessages(KeyedView state, long epochSeconds, int maxCount) {
        List<OutboundMessage> messages = listMessages(state, 0, (int) (epochSeconds + 1), maxCount);
        return messages.isEmpty()
                ? listMessages(state, (int) (epochSeconds + 2 * MAX_RETRY_SECONDS), -1, maxCount)
                : messages;
    }

    /** The times are unsigned. */
    private static List<OutboundMessage> listMessages(KeyedView state, int startSeconds, int endSeconds, int maxCount) {
        List<OutboundMessage> messages = new ArrayList<>();
        state.scan(
                MailboxLayout.OUTBOUND.createKey(startSeconds, 0),
                MailboxLayout.OUTBOUND.createKey(endSeconds, 0),
                (_, value) -> messages.add(Codec.decodeTrusted(OutboundMessage::parseFrom, value))
                        && messages.size() < maxCount);
        return messages;
    }

    private static StoredMessage decodeStoredMessage(OutboundMessage message) {
        return Codec.decodeTrusted(
                StoredMessage::parseFrom, message.getStoredMessage().toByteArray());
    }

    private static byte[] createKey(OutboundMessage message) {
        return MailboxLayout.OUTBOUND.createKey(message.getDueEpochSeconds(), message.getNumber());
    }
}
