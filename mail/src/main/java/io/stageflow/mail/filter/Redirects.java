package io.stageflow.mail.filter;

import com.google.protobuf.ByteString;
import io.stageflow.mail.mime.DecodedMessage;
import io.stageflow.mail.proto.FilterInput;
import io.stageflow.mail.proto.OutboundMessage;

/** Creates forwarded messages, and recognizes those that return (RFC 5228 4.2). */
final class Redirects {
    /** Dovecot writes the same field, so loops that include its servers end too. */
    private static final String FIELD_NAME = "X-Sieve-Redirected-From";

    /** Below Postfix's limit of 50, at which the smarthost would refuse the message. */
    private static final int MAX_HOP_COUNT = 40;

    private Redirects() {}

    static OutboundMessage createRedirect(FilterInput input, String address) {
        return OutboundMessage.newBuilder()
                .setReversePath(input.getReversePath())
                .setRecipient(address)
                .setAddedHeader(ByteString.copyFromUtf8(FIELD_NAME + ": " + input.getRecipient() + "\r\n"))
                .build();
    }

    static boolean isInLoop(FilterInput input, DecodedMessage message) {
        return message.listRawValues("received").size() > MAX_HOP_COUNT
                || message.listRawValues(FIELD_NAME).stream().anyMatch(input.getRecipient()::equalsIgnoreCase);
    }
}
