package io.stageflow.cluster.log;

import io.stageflow.cluster.log.proto.RecordReleases;
import java.util.concurrent.CompletableFuture;

/** A second tier that holds old records by message id, whatever their pair. Owned by the event loop. */
public interface RecordArchive {
    /**
     * Returns the record, {@code MISSING} if it was not archived, {@code RECLAIMED} if it was erased, or
     * {@code UNREADABLE} if its objects are missing or damaged. Fails with
     * {@link io.stageflow.core.graph.UnavailableException} while the archive does not answer.
     */
    CompletableFuture<ReadResult> readRecord(MessageId messageId);

    /** Records a release that the record's holders have been sent. Idempotent. It never awaits the object store. */
    CompletableFuture<Void> addRelease(MessageId messageId, RecordReleases releases);
}
