package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.StoredMessage;

/** The system flags of RFC 3501 that are stored. The masks are part of the stored format. */
public enum SystemFlag {
    SEEN("\\Seen", 1),
    ANSWERED("\\Answered", 2),
    FLAGGED("\\Flagged", 4),
    DELETED("\\Deleted", 8),
    DRAFT("\\Draft", 16);

    public final String imapName;
    public final int mask;

    SystemFlag(String imapName, int mask) {
        this.imapName = imapName;
        this.mask = mask;
    }

    public boolean isSetOn(StoredMessage message) {
        return (message.getFlagMask() & mask) != 0;
    }
}
