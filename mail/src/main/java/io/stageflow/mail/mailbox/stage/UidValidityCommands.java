package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;

/** Applies the commands that raise a UIDVALIDITY. */
final class UidValidityCommands {

    private UidValidityCommands() {}

    static void applyRenumbering(KeyedState state, FolderWriter writer, MailboxCommand command) {
        if (!CommandConditions.isInEffect(state)) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        FolderState.Builder folder = writer.folder;
        if (command.hasPrepareUidBase() && folder.getNextUidBase() == 0) {
            folder.setNextUidBase(command.getPrepareUidBase());
        } else if (command.hasCommitUidBase() && command.getCommitUidBase() == folder.getNextUidBase()) {
            folder.setUidBase(folder.getNextUidBase()).clearNextUidBase();
            writer.assignUidValidity(writer.getUidValidity(), 0);
        }
    }

    static void applyFloor(KeyedState state, FolderWriter writer, long floor) {
        if (!CommandConditions.isInEffect(state)) {
            throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        if (writer.getUidValidity() <= floor) {
            writer.assignUidValidity(floor, 0);
        }
    }
}
