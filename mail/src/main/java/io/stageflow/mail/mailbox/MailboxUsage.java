package io.stageflow.mail.mailbox;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.QuotaReservations;
import io.stageflow.mail.proto.QuotaReservations.Reservation;
import java.util.ArrayList;
import java.util.List;

/**
 * The size of a mailbox, and its quota. An appended message is accepted before it reaches the mailbox, which can then
 * no longer refuse it. APPEND therefore reserves its size and its keywords first.
 */
final class MailboxUsage {
    private static final byte[] RESERVATIONS_KEY = MailboxLayout.QUOTA_RESERVATIONS.createKey(0, 0);

    /** Frees the reservation of an APPEND that failed. */
    private static final long RESERVATION_SECONDS = 2 * MessageUploads.TIMEOUT.toSeconds();

    private MailboxUsage() {}

    static FolderState.Builder sumFolders(KeyedView mailbox) {
        KeyedState state = DeliveryState.createOverlay(mailbox);
        Deliveries.countDeliveries(state, Folders.INBOX.getFolderId());
        Deliveries.countDeliveries(state, Folders.JUNK.getFolderId());
        FolderState.Builder total = FolderState.newBuilder();
        state.scan(MailboxLayout.FOLDER.createKey(0, 0), MailboxLayout.FOLDER.createKey(-1, 1), (_, value) -> {
            FolderState folder = Codec.decodeTrusted(FolderState::parseFrom, value);
            total.setMessageCount(total.getMessageCount() + folder.getMessageCount())
                    .setSizeBytes(total.getSizeBytes() + folder.getSizeBytes());
            return true;
        });
        return total;
    }

    /** Rejects {@code command} if {@code additionalBytes} exceed its quota. */
    static void checkQuota(KeyedView state, MailboxCommand command, long additionalBytes) {
        if (command.getQuotaBytes() == 0) {
            return;
        }
        long reservedBytes = readReservations(state, command.getEpochSeconds()).stream()
                .mapToLong(Reservation::getSizeBytes)
                .sum();
        long freeBytes = command.getQuotaBytes() - sumFolders(state).getSizeBytes();
        if (additionalBytes + reservedBytes > freeBytes) {
            throw new MailboxException(
                    additionalBytes > freeBytes ? MailboxReply.Status.OVER_QUOTA : MailboxReply.Status.QUOTA_RESERVED);
        }
    }

    static void addReservation(KeyedState state, MailboxCommand command, long keywordMask) {
        checkQuota(state, command, command.getReservation().getSizeBytes());
        List<Reservation> reservations = readReservations(state, command.getEpochSeconds());
        reservations.add(command.getReservation().toBuilder()
                .setEpochSeconds(command.getEpochSeconds())
                .setFolderId(command.getFolderId())
                .setKeywordMask(keywordMask)
                .build());
        writeReservations(state, reservations);
    }

    static void releaseReservation(KeyedState state, MailboxCommand upload) {
        long appendId = upload.getAppend().getMessage().getAppendId();
        List<Reservation> reservations = readReservations(state, upload.getEpochSeconds());
        if (reservations.removeIf(reservation -> reservation.getAppendId() == appendId)) {
            writeReservations(state, reservations);
        }
    }

    static long readReservedKeywordMask(KeyedView state, int folderId, long epochSeconds) {
        return readReservations(state, epochSeconds).stream()
                .filter(reservation -> reservation.getFolderId() == folderId)
                .mapToLong(Reservation::getKeywordMask)
                .reduce(0, (left, right) -> left | right);
    }

    /** Returns the reservations that have not expired at {@code epochSeconds}. */
    private static List<Reservation> readReservations(KeyedView state, long epochSeconds) {
        QuotaReservations stored = Codec.decodeTrusted(QuotaReservations::parseFrom, state.get(RESERVATIONS_KEY));
        List<Reservation> reservations = new ArrayList<>(stored.getReservationsList());
        reservations.removeIf(
                reservation -> Math.abs(epochSeconds - reservation.getEpochSeconds()) > RESERVATION_SECONDS);
        return reservations;
    }

    private static void writeReservations(KeyedState state, List<Reservation> reservations) {
        if (reservations.isEmpty()) {
            state.delete(RESERVATIONS_KEY);
        } else {
            state.put(
                    RESERVATIONS_KEY,
                    QuotaReservations.newBuilder()
                            .addAllReservations(reservations)
                            .build()
                            .toByteArray());
        }
    }
}
