package io.stageflow.core.graph;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One admitted request whose body is being received. Futures complete on the node's event loop. */
public interface Upload<I> {
    /** The {@code onApplied} of a request for whose application no client waits. Only such a request lingers. */
    Runnable NOT_AWAITED = () -> {};

    /**
     * Copies the remaining bytes of {@code bytes} to the body. The returned future is usually complete already;
     * otherwise the caller stops reading from its client until it is. If it fails, the caller aborts and may refuse the
     * request.
     */
    CompletableFuture<Void> writeBody(ByteBuffer bytes);

    /**
     * Ends the body, and runs the stateless stage {@code stageName} on it before the request is stored. Returns the
     * stage's output or its fallback, after which the caller commits or aborts. It may refuse the request (I3).
     *
     * <p>The call goes to the fastest node, and admission counts it like an accepted request. It waits while the stage
     * is unavailable, so the caller sets a timeout and then aborts. The output follows no edge: to keep it, put it into
     * the committed input. An upload has at most one such call.
     */
    default <S, O> CompletableFuture<O> screenRequest(String stageName, S input) {
        throw new UnsupportedOperationException("this source runs no stage before a commit");
    }

    /**
     * Stores the request on two machines and runs it through the graph, once for each distinct key. The future returns
     * the request id, and the caller then acknowledges. If it fails, the request may still be applied: the caller must
     * not report a refusal, and closes the connection instead (I3). Only after {@link RequestNotStoredException} may it
     * refuse the request first.
     */
    default CompletableFuture<String> commit(List<String> keys, I input) {
        return commit(keys, input, NOT_AWAITED);
    }

    /**
     * Commits, and calls {@code onApplied} on the event loop once every key has applied the request, so that queries
     * see it.
     */
    CompletableFuture<String> commit(List<String> keys, I input, Runnable onApplied);

    /**
     * Commits a request with one key, and returns its outcome once it is applied. If that takes about 10 seconds, the
     * outcome says only that the request is stored; with an idempotency key that is still unchecked, the future fails
     * with {@link OutcomeUnknownException}. Any other failure means the same as one of {@link #commit}.
     */
    default CompletableFuture<RequestOutcome> commitTracked(String key, I input, TrackingOptions options) {
        throw new UnsupportedOperationException("this source keeps no outcomes");
    }

    /** Discards the request. Has no effect after a commit or an abort. */
    void abort();
}
