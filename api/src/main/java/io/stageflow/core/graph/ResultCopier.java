package io.stageflow.core.graph;

import io.stageflow.core.util.SequenceSet;
import java.io.Closeable;
import java.io.IOException;

/**
 * Copies results between the {@link DeferredStore}s of two nodes, so that a lost store, a slot move or a split need not
 * process the outputs again. After any exception, the runtime processes them instead.
 *
 * <p>Exports and imports may block, except in {@link Import#addResults}, and run concurrently with those of the store.
 * The runtime calls the methods of one export or import one at a time, and closes it last.
 */
public interface ResultCopier {
    /** The results that a store had for some sequences when the export started. */
    interface Export extends Closeable {
        /** Returns the requested sequences for which this export is complete. It may be empty. */
        SequenceSet getSequences();

        /** Prepares the chunks for {@code targetPartitionId}, without the results of {@code omittedSequences}. */
        void prepareChunks(int targetPartitionId, SequenceSet omittedSequences) throws IOException;

        /** Returns the next chunk, of at most 1 MiB, or an empty one after the last. */
        byte[] readChunk() throws IOException;
    }

    /** Receives one export. Closing it before {@link #addResults} leaves the store unchanged. */
    interface Import extends Closeable {
        /** Takes the next chunk. After the final, empty one it throws unless the store can use the results. */
        void writeChunk(byte[] chunk) throws IOException;

        /** Like {@link DeferredStore#addResults}, except that some of {@code sequences} may be stored twice. */
        void addResults(int partitionId, SequenceSet sequences) throws IOException;
    }

    /**
     * Starts an export of the covered {@code sequences}, or of as many of them as suit one transfer. It should prefer
     * the lowest.
     */
    Export startExport(int partitionId, SequenceSet sequences) throws IOException;

    Import startImport() throws IOException;

    /** Returns the fewest outputs, at least 1, that are cheaper to copy than to process. Runs on the event loop. */
    default int getMinOutputCount() {
        return DeferredBatch.MAX_OUTPUT_COUNT;
    }
}
