package io.stageflow.mail.mime;

/** Receives the content of one message in document order. Arrays and fields are valid only during the call. */
public interface MimeHandler {
    /** Receives each header field of the message, of its parts and of attached messages. */
    default void onHeader(HeaderField field) {}

    /** Follows the empty line of the message's own header, if content follows it. That line is CRLF or LF. */
    default void startBody(boolean followsCarriageReturn) {}

    /** Precedes the header fields of an attached message. {@code fileName} may be empty. */
    default void onAttachedMessage(String fileName) {}

    /** Starts a leaf part. A preamble or epilogue that is not blank is a plain text part. */
    default void startPart(MimePart part) {}

    /** Receives a chunk of the current part, without its transfer encoding. */
    default void onContent(byte[] bytes, int offset, int length) {}

    /** Receives a chunk of the visible text of a text part. A word may span chunks; a surrogate pair does not. */
    default void onText(char[] text, int offset, int length) {}

    /** Reports inline HTML markup between two letters or digits. Whether it separates them depends on style sheets. */
    default void onInlineBoundary() {}

    /** Receives the target of a link or image in an HTML part. It may precede the text before it. */
    default void onLink(String url) {}

    default void endPart() {}

    /** Whether the extraction may omit links and the content of parts that are not text. */
    default boolean usesOnlyText() {
        return false;
    }

    /** Whether the extraction may stop, because the handler ignores the rest of the message. */
    default boolean isFinished() {
        return false;
    }
}
