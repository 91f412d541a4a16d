package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.MailboxReply;

/** A command or query was rejected, and changed nothing. */
public final class MailboxException extends RuntimeException {
    private final MailboxReply.Status status;

    public MailboxException(MailboxReply.Status status) {
        super("status=" + status, null, false, false);
        this.status = status;
    }

    public MailboxReply.Status getStatus() {
        return status;
    }
}
