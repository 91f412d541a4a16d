package io.stageflow.mail.mime;

import com.google.protobuf.ByteString;

/** The start of the header prefix of a message that was delivered without a verdict. */
public final class FallbackVerdict {
    public static final String STATUS_LINE = "X-Spam-Status: Unknown, scoring failed\r\n";

    private static final ByteString STATUS_BYTES = ByteString.copyFromUtf8(STATUS_LINE);

    private FallbackVerdict() {}

    public static boolean isFallback(ByteString headerPrefix) {
        return headerPrefix.startsWith(STATUS_BYTES);
    }
}
