package io.stageflow.core.graph;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The changes that keyed stages {@linkplain KeyedState#recordChange record}, for consumers outside the graph. A
 * consumer keeps its own cursor, which is valid on every node. It gets each change once, and those of one key in order,
 * unless a page names a {@link Gap}. Thread-safe.
 *
 * <p>No stage waits for a consumer. A partition keeps a change for one to two days, or a quarter to a half of the
 * erasure period if that is less, and it keeps at most {@link #MAX_CHANGE_COUNT}.
 */
public interface ChangeFeed {
    int MAX_CHANGE_COUNT = 1_000_000;

    /** A repetition of a change has the same {@code id}. */
    record Change(String id, String key, byte[] value) {}

    /** Why a consumer has missed changes, and must read the state of its keys again. */
    enum Gap {
        /** Changes were deleted before the consumer read them. */
        EXPIRED,
        /** A partition may have lost changes, even ones that the consumer has read, or the feed was started anew. */
        INVALIDATED
    }

    /**
     * The changes after a cursor. The new {@code cursor} follows them and the {@code gaps}. The changes of unavailable
     * partitions come in later pages.
     */
    record Page(List<Change> changes, String cursor, Set<Gap> gaps, int unavailablePartitionCount) {}

    /** At least one partition records no changes. */
    final class StoppedException extends RuntimeException {
        public StoppedException() {
            super("the change feed is not started");
        }
    }

    /**
     * Makes all partitions record changes, until {@link #stopRecording}. Idempotent, so repeat it after an
     * {@link UnavailableException}, which an unfinished upgrade causes too.
     */
    CompletableFuture<Void> startRecording();

    /** Also deletes the recorded changes. Repeat it after an {@link UnavailableException}. */
    CompletableFuture<Void> stopRecording();

    /** Returns a cursor at the present end. Fails with {@link UnavailableException} or {@link StoppedException}. */
    CompletableFuture<String> createCursor();

    /**
     * Returns the next page, and waits about {@code maxWait} for a change or gap. Fails with {@link StoppedException},
     * or with {@link IllegalArgumentException} for a malformed cursor.
     */
    CompletableFuture<Page> readChanges(String cursor, Duration maxWait);
}
