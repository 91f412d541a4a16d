package io.stageflow.mail.smtp;

import org.jspecify.annotations.Nullable;

/** A parsed command line. Its strings contain no control characters. */
sealed interface Command {
    /** HELO, EHLO or LHLO. */
    record Hello(String name, boolean isExtended, boolean isLmtp) implements Command {}

    /** XCLIENT: a proxy passes on its client's session. {@code attributes} is null after a syntax error. */
    record ClientOverride(@Nullable ClientAttributes attributes) implements Command {}

    /** XFORWARD: a relay names the client of its next message. {@code attributes} is null after a syntax error. */
    record ForwardedClient(@Nullable ClientAttributes attributes) implements Command {}

    /**
     * {@code reversePath} is empty for the null sender, and {@code declaredSizeBytes} is 0 without a SIZE parameter.
     */
    record Mail(String reversePath, long declaredSizeBytes, boolean isUtf8) implements Command {}

    record Recipient(String address) implements Command {}

    /** BDAT (RFC 3030). */
    record Chunk(long sizeBytes, boolean isLast) implements Command {}

    /** A line whose reply does not depend on the session, such as NOOP or a syntax error. */
    record Answered(Reply reply) implements Command {}

    /** The commands without an argument. */
    enum Keyword implements Command {
        DATA,
        RSET,
        STARTTLS,
        QUIT
    }
}
