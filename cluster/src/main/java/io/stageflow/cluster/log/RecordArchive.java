package io.stageflow.cluster.log;

import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.core.util.SequenceSet;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A second tier that holds old records by message id, whatever their pair. Owned by the event loop. */
public interface RecordArchive {
    /** What the nodes have said about a record that they did not return. */
    enum NodeAnswer {
        UNKNOWN,
        /** They have no copy, so a catalog that has lost commits must not decide alone. */
        ABSENT,
        /** It was archived, so a catalog without it is outdated. */
        EVICTED
    }

    /** What the archive knows of a stored record without reading it. The header has only keys and chunks. */
    record Summary(boolean hasInput, RecordHeader header, RecordReleases releases) {}

    /**
     * The archive's part of the sequences {@code [startSequence, endSequence)} of a stream.
     *
     * @param abandoned the evicted sequences that an operator has given up
     */
    record Block(
            long startSequence,
            long endSequence,
            Map<Long, Summary> records,
            SequenceSet erased,
            SequenceSet abandoned) {}

    /** Whether this process has found the cluster's store at its address, and no other one since. */
    boolean hasStore();

    /**
     * Returns the record, {@code MISSING} if it was not archived or was given up, {@code RECLAIMED} if it was erased,
     * or {@code UNREADABLE} if its objects are missing or damaged. Fails with
     * {@link io.stageflow.core.graph.UnavailableException} while the archive does not answer.
     */
    CompletableFuture<ReadResult> readRecord(MessageId messageId, NodeAnswer answer);

    /** Reads the index of the block that contains {@code messageId}. {@code hasEvicted} concerns any of its records. */
    CompletableFuture<Block> readBlock(MessageId messageId, boolean hasEvicted);

    /**
     * Records a release that the record's holders have been sent. One with {@code is_released} needs no holder.
     * Idempotent. It never awaits the object store.
     */
    CompletableFuture<Void> addRelease(MessageId messageId, RecordReleases releases);
}
