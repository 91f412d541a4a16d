package io.stageflow.cluster.rpc;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;

/**
 * A request type between nodes. {@code id} is part of the wire format. Ranges: membership 1-19, message log 20-49, Raft
 * 50-79, graph execution 80-99, deferred stages 100-119, server 120-139, RPC 140. The request of a method with
 * {@code isReadOnly} is repeated if the transport has no capacity for its response. One with {@code isReplaceable} can
 * be served by another node or later, so a starved node refuses it while it is behind. One with {@code isRoutine}
 * leaves an idle node idle.
 */
public record RpcMethod<Q extends MessageLite, R extends MessageLite>(
        int id,
        String name,
        Parser<Q> requestParser,
        Parser<R> responseParser,
        boolean isReadOnly,
        boolean isReplaceable,
        boolean isRoutine) {
    public RpcMethod(int id, String name, Parser<Q> requestParser, Parser<R> responseParser) {
        this(id, name, requestParser, responseParser, /* isReadOnly= */ false);
    }

    public RpcMethod(int id, String name, Parser<Q> requestParser, Parser<R> responseParser, boolean isReadOnly) {
        this(
                id,
                name,
                requestParser,
                responseParser,
                isReadOnly,
                /* isReplaceable= */ false,
                /* isRoutine= */ isReadOnly);
    }

    public RpcMethod<Q, R> asReplaceable() {
        return new RpcMethod<>(
                id, name, requestParser, responseParser, isReadOnly, /* isReplaceable= */ true, isRoutine);
    }

    public RpcMethod<Q, R> asRoutine() {
        return new RpcMethod<>(
                id, name, requestParser, responseParser, isReadOnly, isReplaceable, /* isRoutine= */ true);
    }
}
