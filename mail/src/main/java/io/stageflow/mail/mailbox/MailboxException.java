package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.MailboxReply;

/** A command or query was rejected, and changed nothing. */
public final class MailboxException extends RuntimeException {
    private final MailboxReply.Status status;

    public MailboxException(MailboxReply.Status status) {
        super("status=" + status, null, false, false);
        this.status = status;
    }

    /** Returns this rejection as a command reports it whose target is the folder. */
    public MailboxException describeAsTarget() {
        return status == MailboxReply.Status.NO_SUCH_FOLDER || status == MailboxReply.Status.FOLDER_RENAMED
                ? new MailboxException(MailboxReply.Status.NO_SUCH_TARGET)
                : this;
    }

    public MailboxReply.Status getStatus() {
        return status;
    }
}
