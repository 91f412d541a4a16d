package io.stageflow.mail.sort;

import java.nio.ByteBuffer;

/** What threading needs of a message. Message ids and the base subject are 64-bit hashes. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record ThreadLinks(long messageId, long[] references, long subject, boolean isReplyOrForward) {
    static final long NO_HASH = 0;

    static ThreadLinks parseLinks(ByteBuffer bytes) {
        long messageId = bytes.getLong();
        long subject = bytes.getLong();
        boolean isReplyOrForward = bytes.get() != 0;
        long[] references = new long[bytes.remaining() / Long.BYTES];
        bytes.asLongBuffer().get(references);
        return new ThreadLinks(messageId, references, subject, isReplyOrForward);
    }

    byte[] toByteArray() {
        ByteBuffer bytes = ByteBuffer.allocate((2 + references.length) * Long.BYTES + 1)
                .putLong(messageId)
                .putLong(subject)
                .put((byte) (isReplyOrForward ? 1 : 0));
        bytes.asLongBuffer().put(references);
        return bytes.array();
    }
}
