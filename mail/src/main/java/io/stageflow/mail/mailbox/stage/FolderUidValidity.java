package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.time.Instant;

/**
 * The UIDVALIDITY of one folder during one call of the stage. It changes only {@code folder}, which the caller saves.
 * {@code epochSeconds} is the time of the command or delivery.
 */
final class FolderUidValidity {
    /** Each reuse of a name adds 1 to its value, so lost commands may have run this far ahead of the clock. */
    static final long MAX_LOST_LEAD_SECONDS = 3600;

    /** Precedes the first release that records the time of a loss. */
    private static final long START_EPOCH_SECONDS =
            Instant.parse("2027-01-01T00:00:00Z").getEpochSecond();

    /** Leaves room within 32 bits for the loss number. */
    private static final long MAX_TIMED_UID_VALIDITY = 0xffffffffL - (1 << 26);

    private static final long MAX_UID_VALIDITY = 0xffffffffL;

    /** A greater UIDVALIDITY would leave no room for loss generations. */
    private static final long MAX_ADOPTED_UID_VALIDITY = MAX_UID_VALIDITY - (1 << 27);

    private final KeyedView state;
    private final int folderId;
    private final FolderState.Builder folder;

    /** Raises the value in {@code folder} if the partition has had a loss since it was stored. */
    FolderUidValidity(KeyedView state, int folderId, FolderState.Builder folder) {
        this.state = state;
        this.folderId = folderId;
        this.folder = folder;
        applyLossTime();
    }

    long getValue() {
        return folderId + state.getLossNumber() + folder.getUidValidityOffset();
    }

    /**
     * Assigns a value above {@code previousValue}: {@code proposedValue} if possible, and otherwise the time, which
     * also exceeds the values of an earlier cluster or account.
     */
    void assignValue(long previousValue, long proposedValue, long epochSeconds) {
        long value = canAdoptValue(previousValue, proposedValue)
                ? proposedValue
                : Math.max(previousValue % MAX_UID_VALIDITY + 1, getClockValue(epochSeconds));
        setValue(value, epochSeconds);
    }

    void setValue(long value, long epochSeconds) {
        folder.setUidValidityOffset(folder.getUidValidityOffset() + value - getValue());
        if (CommandConditions.isInEffect(state)) {
            folder.setUidValidityLeadSeconds(Math.max(0, value - getClockValue(epochSeconds)));
        }
    }

    /** Precedes a message that must not have its UID under the UIDVALIDITY of the import's source. */
    void replaceSourceValue(long epochSeconds) {
        if (getValue() == folder.getSourceUidValidity()) {
            if (state.getStageVersion() == 1) {
                setValue(getValue() + 1, epochSeconds);
            } else {
                assignValue(getValue(), 0, epochSeconds);
            }
        }
    }

    void applyRenumbering(MailboxCommand command) {
        requireVersion3();
        if (command.hasPrepareUidBase() && folder.getNextUidBase() == 0) {
            folder.setNextUidBase(command.getPrepareUidBase());
        } else if (command.hasCommitUidBase() && command.getCommitUidBase() == folder.getNextUidBase()) {
            folder.setUidBase(folder.getNextUidBase()).clearNextUidBase();
            assignValue(getValue(), 0, command.getEpochSeconds());
        }
    }

    void applyFloor(MailboxCommand command) {
        requireVersion3();
        if (getValue() <= command.getUidValidityFloor()) {
            assignValue(command.getUidValidityFloor(), 0, command.getEpochSeconds());
        }
    }

    static boolean canAdoptValue(long previousValue, long proposedValue) {
        return proposedValue > previousValue && proposedValue <= MAX_ADOPTED_UID_VALIDITY;
    }

    /** {@code value} was {@code leadSeconds} ahead of the clock when it was stored. */
    static long raiseWithLead(long value, long lossSeconds, long leadSeconds) {
        return Math.max(value, Math.min(lossSeconds + leadSeconds, MAX_TIMED_UID_VALIDITY));
    }

    /**
     * For values from before stage version 3. Returns {@code lossSeconds} if {@code value} is far enough behind it, and
     * otherwise more than both. The result increases with each minute of {@code lossSeconds} before {@code value}, and
     * with every two seconds after it.
     */
    static long raiseWithoutLead(long value, long lossSeconds) {
        long minuteCount = Math.max(0, lossSeconds - START_EPOCH_SECONDS) / 60;
        return Math.max(lossSeconds, value + Math.max(0, lossSeconds - value) / 2 + minuteCount);
    }

    private void requireVersion3() {
        if (!CommandConditions.isInEffect(state)) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
    }

    private long getClockValue(long epochSeconds) {
        return Math.max(epochSeconds, state.getLossEpochSeconds()) + state.getLossNumber();
    }

    /**
     * Raises the UIDVALIDITY to that of a folder created at the last loss. It then exceeds the values of the lost
     * operations, even if those include another loss. Restores of one copy have the same state, so only the time can
     * separate them.
     */
    private void applyLossTime() {
        long lossSeconds = state.getLossEpochSeconds();
        if (lossSeconds == folder.getLossEpochSeconds()) {
            return;
        }
        // Lost commands may have deleted the folder and reused its name.
        long minValue = lossSeconds + (Folders.isPermanent(folderId) ? 0 : MAX_LOST_LEAD_SECONDS);
        long value = folderId + folder.getUidValidityOffset();
        if (folder.hasUidValidityLeadSeconds()) {
            value = raiseWithLead(value, minValue, folder.getUidValidityLeadSeconds());
        } else {
            if (!folder.hasUidValidityBeforeLosses()) {
                folder.setUidValidityBeforeLosses(value);
            }
            value = Math.max(value, raiseWithoutLead(folder.getUidValidityBeforeLosses(), minValue));
        }
        folder.setUidValidityOffset(value - folderId).setLossEpochSeconds(lossSeconds);
    }
}
