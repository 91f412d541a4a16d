package io.stageflow.cluster.rpc;

import com.google.protobuf.MessageLite;
import java.util.List;

/** A request or response, with payloads that travel outside the encoded message. */
public record Packet<M extends MessageLite>(M message, List<byte[]> attachments) {
    public static <M extends MessageLite> Packet<M> of(M message) {
        return new Packet<>(message, List.of());
    }
}
