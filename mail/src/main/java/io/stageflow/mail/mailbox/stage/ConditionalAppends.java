package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.RefusedAppend;

/**
 * Checks the quota and the keywords of an APPEND when its message reaches the mailbox. An upload has no reply, so the
 * folder records its refusals for the session.
 *
 * <p>A replayed message may have been confirmed, and is never refused. The replay count of the message cannot rule out
 * a replay, because a partition that has lost its state counts again. That of a command can: a replay applies none.
 */
final class ConditionalAppends {
    private static final int MAX_RETAINED_REFUSAL_COUNT = 32;

    private ConditionalAppends() {}

    static void recordPreparation(KeyedState state, FolderState.Builder folder, MailboxCommand command) {
        if (isConditional(state, command)) {
            folder.setAppendReplayCount(state.getReplayCount());
        }
    }

    /** Records and throws the refusal of {@code command}, if its message exceeds the quota or the keyword limit. */
    static void checkAppend(KeyedState state, MailboxCommand command) {
        if (!isConditional(state, command)) {
            return;
        }
        FolderWriter unsavedWriter = openFolder(state, command);
        if (!unsavedWriter.folder.hasAppendReplayCount()
                || unsavedWriter.folder.getAppendReplayCount() != state.getReplayCount()) {
            return;
        }
        MailboxCommand.Append append = command.getAppend();
        try {
            MailboxUsage.checkQuota(state, command, append.getMessage().getSizeBytes());
            unsavedWriter.defineKeywords(append.getFlags().getKeywordsList());
        } catch (MailboxException rejection) {
            FolderWriter writer = openFolder(state, command);
            if (writer.folder.getRefusedAppendsCount() == MAX_RETAINED_REFUSAL_COUNT) {
                writer.folder.removeRefusedAppends(0);
            }
            writer.folder
                    .setRefusedAppendCount(writer.folder.getRefusedAppendCount() + 1)
                    .addRefusedAppends(RefusedAppend.newBuilder()
                            .setAppendId(append.getMessage().getAppendId())
                            .setStatus(rejection.getStatus()));
            writer.saveFolder();
            throw rejection;
        }
    }

    private static boolean isConditional(KeyedState state, MailboxCommand command) {
        return command.getIsConditionalAppend() && CommandConditions.isInEffect(state);
    }

    private static FolderWriter openFolder(KeyedState state, MailboxCommand command) {
        return FolderWriter.openFolder(
                state, command.getFolderId(), MailboxReply.Status.NO_SUCH_TARGET, command.getEpochSeconds());
    }
}
