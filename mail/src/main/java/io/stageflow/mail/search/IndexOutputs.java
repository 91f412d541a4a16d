package io.stageflow.mail.search;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.IndexOutput;

/** The values that the mailbox stage passes to {@code KeyedState.emitOutput} for the index stage. */
public final class IndexOutputs {
    private IndexOutputs() {}

    /** Encodes the output of a newly stored message. The output's sequence identifies the message in search results. */
    public static byte[] encodeStored(Delivery delivery) {
        return IndexOutput.newBuilder()
                .setHeaderPrefix(delivery.getHeaderPrefix())
                .setBodySizeBytes(delivery.getBodySizeBytes())
                .setFinalAttachmentNumber(delivery.getFinalAttachmentNumber())
                .addAllAttachmentOffsets(delivery.getAttachmentOffsetsList())
                .build()
                .toByteArray();
    }

    /** Encodes the output that frees the index space of message {@code sequence}, once no folder refers to it. */
    public static byte[] encodeExpunged(long sequence) {
        return IndexOutput.newBuilder().setExpungedSequence(sequence).build().toByteArray();
    }

    /** Returns what indexing {@code message} needs of its output. */
    static KeyedOutput createOutput(String mailbox, MailSearch.Candidate message) {
        byte[] value = IndexOutput.newBuilder()
                .setHeaderPrefix(UnsafeByteOperations.unsafeWrap(message.headerPrefix()))
                .addAllAttachmentOffsets(message.attachmentOffsets())
                .build()
                .toByteArray();
        return new KeyedOutput(message.sequence(), mailbox, value, message.body());
    }

    static IndexOutput decodeOutput(KeyedOutput output) {
        try {
            return IndexOutput.parseFrom(output.value());
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalArgumentException("sequence=" + output.sequence() + " is not an IndexOutput", exception);
        }
    }
}
