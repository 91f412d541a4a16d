package io.stageflow.cluster.log;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.scheduler.Priority;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The replicated log of request bodies, as seen from one node. Owned by the event loop, except for {@link #openBody}
 * and the bodies that it returns.
 */
public interface MessageLog extends BodyReader {
    /**
     * An append in progress. {@code durable} completes after fsync on both members of a pair (I2). Late appends are
     * hedged and retried without limit; {@code durable} fails only when the stream has been fenced: with
     * {@link io.stageflow.core.graph.RequestNotStoredException} if the record was sent to no node.
     */
    record Append(MessageId messageId, CompletableFuture<BodyReference> durable) {}

    /**
     * Returns the stream that the next append uses, or null while none is open. It changes after a fence and after a
     * change of this node's copysets.
     */
    @Nullable
    StreamId getCurrentStream();

    /**
     * Returns the id under which partitions deduplicate this node's commands: that of the current stream or, on a node
     * without a slot, one without records. Returns null while a node with slots starts or replaces a fenced stream.
     */
    @Nullable
    StreamId getCommandStreamId();

    /** Returns why no pair can take appends now ({@code NOT_READY} or {@code STORAGE_FULL}), or null if one can. */
    @Nullable
    OverloadReason checkWritable();

    /** Appends a record to the current stream, which must exist. Appends are batched. */
    Append append(RecordContent content);

    /** Sends the appended records without waiting for more. */
    void endLinger();

    /** Stores one full chunk of a large body on a pair. Fails while no stream is open. */
    CompletableFuture<BodyReference> appendChunk(byte[] chunk);

    /** Reclaims the chunks of an aborted upload, which no record lists. */
    void discardChunks(List<BodyReference> chunks);

    /** Reads the record of {@code reference}. Thread-safe. */
    CompletableFuture<RecordContent> readContent(BodyReference reference, Priority priority);

    /** Returns {@code content}, such that a summary of its body travels with the deliveries of {@code reference}. */
    RecordContent requestSummary(RecordContent content, BodyReference reference);

    /** Returns the body of {@code content} without reading its tail again. */
    Body createBody(RecordContent content, Priority priority);

    /**
     * Adds a record to its stream's checkpoint, because it and all its predecessors are applied (I9). The writer and
     * takeovers both call this. The log finishes chunks and records without an input by itself.
     */
    void markFinished(MessageId messageId);

    /** Whether the local disk has space only for the delivery of accepted requests, so that other writes must wait. */
    default boolean isDiskExhausted() {
        return false;
    }

    /** Whether this node knows that the record is finished, through its own work or through a takeover. */
    boolean isFinished(MessageId messageId);

    /** Unlike {@link #isFinished}, false for a record without which its stream was closed. */
    boolean isCheckpointed(MessageId messageId);

    /**
     * Reports that all partitions have applied this node's delivery of a record with the reference {@code delivered}.
     * Unless it {@code mayBeDuplicate}, nothing can come to refer to the record's other copies, and the log discards
     * those that it knows.
     */
    void markApplied(MessageId messageId, BodyReference delivered, boolean mayBeDuplicate);

    /** Whether a chunk of {@code content} is lost or reclaimed, so that no stage can read the body. */
    CompletableFuture<Boolean> hasUnreadableChunk(RecordContent content);

    /**
     * Records that {@code key} no longer refers to {@code reference} (I5). Idempotent; the caller retries until it
     * succeeds.
     */
    CompletableFuture<Void> releaseBody(BodyReference reference, String key);
}
