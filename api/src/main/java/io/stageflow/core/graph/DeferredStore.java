package io.stageflow.core.graph;

import io.stageflow.core.util.SequenceSet;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of a {@link DeferredStage} on one node, with their coverage: the output sequences whose results it holds.
 *
 * <p>While a partition splits, two partitions have results for the same key and sequence, and each removes only its
 * own.
 *
 * <p>The content is recomputable, so a crash may lose anything after the last {@link #commit}, provided that results
 * and coverage are lost together. {@link #runQuery} and {@link #commit} may run concurrently with any method; the
 * runtime calls the other methods one at a time.
 */
public interface DeferredStore extends Closeable {
    /** The result of one output. */
    record Result(long sequence, String key, byte[] value) {}

    /** Makes the result of the output {@code sequence} of {@code key} obsolete. */
    record Retraction(long sequence, String key) {}

    /** A partition between two losses, after each of which its output sequences may be reassigned. */
    record Partition(int partitionId, long lossGeneration) {}

    /**
     * The answer to a query, which is complete for the sequences in {@code coverage}. The runtime sets
     * {@code partition}.
     */
    record Answer(
            SequenceSet coverage, byte[] value, @Nullable Partition partition) {
        public Answer(SequenceSet coverage, byte[] value) {
            this(coverage, value, null);
        }

        /** Returns an answer that covers nothing. */
        public static Answer createEmpty() {
            return new Answer(new SequenceSet(), new byte[0]);
        }
    }

    /** Returns a copy of the coverage, by partition id. */
    Map<Integer, SequenceSet> getCoverage();

    /**
     * Adds {@code sequences} to the coverage, with the {@code results} that belong to them; a retraction has none.
     * Ignores results that are already covered. Runs on a shared worker.
     */
    void addResults(int partitionId, SequenceSet.Range sequences, List<Result> results) throws IOException;

    /**
     * Adds those {@code results} that belong to {@code sequences}, without changing the coverage. A later
     * {@link #addResults} covers these sequences, and may omit their results. Returns false if it adds nothing. Runs on
     * a shared worker.
     */
    default boolean addEarlyResults(int partitionId, SequenceSet sequences, List<Result> results) {
        return false;
    }

    /**
     * Frees the space of retracted results, and ignores those that it does not hold. Answers may still include them.
     * Runs on a shared worker.
     */
    void removeResults(int partitionId, List<Retraction> retractions) throws IOException;

    /**
     * Returns the last value of {@link #setRetractionCursor}, or {@code Long.MAX_VALUE} if the partition has none. Runs
     * on the event loop, at any time.
     */
    long getRetractionCursor(int partitionId);

    /**
     * Records that no output before {@code sequence} retracts a stored result. It is committed and removed with the
     * coverage.
     */
    void setRetractionCursor(int partitionId, long sequence);

    /** Deletes the results and the coverage of a partition. May block. */
    void removePartition(int partitionId) throws IOException;

    /** Whether buffered results need a {@link #commit} before the periodic one. Runs on the event loop, at any time. */
    boolean isCommitNeeded();

    /** Makes the results and their coverage durable. May block. */
    void commit() throws IOException;

    /** Returns null if lost results must be computed again. Runs on the event loop, at any time. */
    default @Nullable ResultCopier getCopier() {
        return null;
    }

    /** Answers a query of {@link DeferredClient#runQuery} from the results of {@code key}. May block. */
    Answer runQuery(int partitionId, String key, byte[] query) throws IOException;

    /** May leave out the outputs {@code answered}, which the answer of another member covers. */
    default Answer runQuery(int partitionId, String key, byte[] query, SequenceSet answered) throws IOException {
        return runQuery(partitionId, key, query);
    }
}
