package io.stageflow.mail.mailbox.client;

import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.RefusedAppend;
import java.io.IOException;
import java.util.Optional;

/** An upload has no reply, so the folder records its refusals of APPEND commands for the session. */
public final class AppendRefusals {

    private AppendRefusals() {}

    /**
     * Returns the status with which the folder has refused {@code appendId} between the two replies, or nothing if it
     * has stored the message. Throws if that is no longer known.
     */
    public static Optional<MailboxReply.Status> findRefusal(
            MailboxReply earlierReply, MailboxReply laterReply, long appendId) throws IOException {
        FolderState folder = laterReply.getState();
        for (RefusedAppend refusal : folder.getRefusedAppendsList()) {
            if (refusal.getAppendId() == appendId) {
                return Optional.of(refusal.getStatus());
            }
        }
        long newRefusalCount =
                folder.getRefusedAppendCount() - earlierReply.getState().getRefusedAppendCount();
        if (newRefusalCount > folder.getRefusedAppendsCount()
                || laterReply.getReplayCount() != earlierReply.getReplayCount()) {
            throw new IOException("The folder may have refused the message");
        }
        return Optional.empty();
    }
}
