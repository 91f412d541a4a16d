package io.stageflow.mail.smtp;

import io.stageflow.core.graph.OverloadReason;

/** The replies with a fixed text. Enhanced status codes follow RFC 3463. */
enum Reply {
    READY_FOR_TLS("220 2.0.0 Ready to start TLS"),
    CLOSING("221 2.0.0 Closing connection"),
    OK("250 2.0.0 OK"),
    SENDER_OK("250 2.1.0 OK"),
    RECIPIENT_OK("250 2.1.5 OK"),
    HELP("214 2.0.0 See RFC 5321"),
    CANNOT_VERIFY("252 2.0.0 Addresses are verified at RCPT"),
    START_DATA("354 End data with <CR><LF>.<CR><LF>"),
    CONNECTION_REFUSED("421 4.3.2 Server is busy, try again later"),
    CONNECTION_SHED("421 4.3.2 Too busy for this connection, try again later"),
    SHUTTING_DOWN("421 4.3.2 Server is shutting down, try again later"),
    TIMEOUT("421 4.4.2 Timeout: the connection is idle or too slow"),
    TOO_MANY_COMMANDS("421 4.7.0 Too many commands without a message"),
    OVERLOADED("451 4.3.2 Server is busy, try again later"),
    NOT_READY("451 4.3.2 Storage is not reachable, try again later"),
    SCANNER_UNAVAILABLE("451 4.7.1 Content scanner is unavailable, try again later"),
    CONTENT_DEFERRED("451 4.7.1 Deferred by the content filter, try again later"),
    DIRECTORY_UNAVAILABLE("451 4.4.3 User directory is unavailable, try again later"),
    MAILBOX_UNAVAILABLE("451 4.2.0 Mailbox is temporarily unavailable, try again later"),
    STORAGE_FULL("452 4.3.1 Insufficient storage, try again later"),
    MAILBOX_FLOODED("452 4.2.1 Mailbox is receiving too much mail, try again later"),
    OVER_QUOTA("452 4.2.2 Mailbox is over its quota"),
    TOO_MANY_RECIPIENTS("452 4.5.3 Too many recipients"),
    UNKNOWN_COMMAND("500 5.5.2 Command not recognized"),
    LINE_TOO_LONG("500 5.5.2 Command line is too long"),
    MISSING_HOSTNAME("501 5.5.4 Syntax: EHLO hostname"),
    MAIL_SYNTAX("501 5.5.4 Syntax: MAIL FROM:<address>"),
    RCPT_SYNTAX("501 5.5.4 Syntax: RCPT TO:<address>"),
    BDAT_SYNTAX("501 5.5.4 Syntax: BDAT size [LAST]"),
    UNEXPECTED_ARGUMENT("501 5.5.4 This command takes no argument"),
    INVALID_SIZE("501 5.5.4 SIZE must be a decimal number"),
    INVALID_BODY_TYPE("501 5.5.4 BODY must be 7BIT or 8BITMIME"),
    INVALID_SENDER("501 5.1.7 Sender address is malformed or too long"),
    INVALID_RECIPIENT("501 5.1.3 Recipient address is malformed or too long"),
    INVALID_ATTRIBUTE("501 5.5.4 Syntax: XCLIENT or XFORWARD, and NAME=value for attributes of the EHLO reply"),
    NOT_IMPLEMENTED("502 5.5.1 Command not implemented"),
    NEED_HELO("503 5.5.1 Send EHLO or HELO first"),
    NEED_MAIL("503 5.5.1 Send MAIL first"),
    NEED_RECIPIENT("503 5.5.1 No valid recipients"),
    TRANSACTION_OPEN("503 5.5.1 A mail transaction is in progress"),
    CHUNKS_STARTED("503 5.5.1 Only BDAT or RSET may follow BDAT"),
    TLS_ACTIVE("503 5.5.1 TLS is already active"),
    UNKNOWN_RECIPIENT("550 5.1.1 No such mailbox here, and relaying is not permitted"),
    CONTENT_REJECTED("550 5.7.1 Rejected as spam, or by the policy of the sender's domain"),
    NOT_A_RELAY("550 5.7.0 Only a trusted relay may send this command"),
    MESSAGE_TOO_LARGE("552 5.3.4 Message size exceeds the SIZE limit"),
    NO_VALID_RECIPIENTS("554 5.5.1 No valid recipients"),
    SENDER_BLOCKED("554 5.7.1 Client address is blocked"),
    LMTP_FORBIDDEN("554 5.7.1 Only a trusted relay may use LMTP"),
    UNKNOWN_PARAMETER("555 5.5.4 Unsupported MAIL or RCPT parameter");

    private final String line;

    Reply(String text) {
        line = text + "\r\n";
    }

    /** Returns the reply with its CRLF. */
    String getLine() {
        return line;
    }

    boolean isTemporaryRefusal() {
        return line.charAt(0) == '4';
    }

    static Reply fromOverloadReason(OverloadReason reason) {
        return switch (reason) {
            case NOT_READY -> NOT_READY;
            case WINDOW_FULL, MEMORY_FULL -> OVERLOADED;
            case STORAGE_FULL -> STORAGE_FULL;
            case STAGE_UNAVAILABLE -> SCANNER_UNAVAILABLE;
            case PARTITION_BEHIND -> MAILBOX_UNAVAILABLE;
            case KEY_FLOODED -> MAILBOX_FLOODED;
        };
    }
}
