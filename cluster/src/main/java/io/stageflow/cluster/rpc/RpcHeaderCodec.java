package io.stageflow.cluster.rpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.rpc.proto.RpcHeader;
import java.io.IOException;

/** Encodes and decodes an {@link RpcHeader} without a copy of the message inside it. */
final class RpcHeaderCodec {
    private RpcHeaderCodec() {}

    static byte[] encodeHeader(int methodId, long requestId, MessageLite message) {
        // As in the generated code, a field of 0 is omitted.
        int idsSizeBytes =
                (methodId == 0 ? 0 : CodedOutputStream.computeUInt32Size(RpcHeader.METHOD_ID_FIELD_NUMBER, methodId))
                        + (requestId == 0
                                ? 0
                                : CodedOutputStream.computeFixed64Size(RpcHeader.REQUEST_ID_FIELD_NUMBER, requestId));
        byte[] header =
                new byte[idsSizeBytes + CodedOutputStream.computeMessageSize(RpcHeader.MESSAGE_FIELD_NUMBER, message)];
        CodedOutputStream output = CodedOutputStream.newInstance(header);
        try {
            if (methodId != 0) {
                output.writeUInt32(RpcHeader.METHOD_ID_FIELD_NUMBER, methodId);
            }
            if (requestId != 0) {
                output.writeFixed64(RpcHeader.REQUEST_ID_FIELD_NUMBER, requestId);
            }
            output.writeMessage(RpcHeader.MESSAGE_FIELD_NUMBER, message);
        } catch (IOException impossible) {
            throw new AssertionError(impossible);
        }
        return header;
    }

    /** The result's message refers to {@code header}. */
    static RpcHeader decodeHeader(byte[] header) throws InvalidProtocolBufferException {
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(header).newCodedInput();
        input.enableAliasing(true);
        return RpcHeader.parser().parseFrom(input);
    }
}
