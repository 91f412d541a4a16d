package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stream with stored records, and a cursor over them. */
public final class StoredStream {
    final StreamId streamId;
    long mapEpoch;
    List<Integer> silentNodeIds = List.of();
    List<Integer> holderNodeIds = List.of();
    final SequenceSet finished = new SequenceSet();

    /** The finished sequences, and the listed ones whose predecessors are all finished or stored (I9). */
    final SequenceSet deliverable = new SequenceSet();

    /** Those that the writer knows to have no key in the replayed partition. */
    final SequenceSet unrelated = new SequenceSet();

    /** Those that any node has reported as evicted, up to the last listing. */
    final SequenceSet evicted = new SequenceSet();

    List<Integer> copysetIds = List.of();

    /** The block that the archive has returned last. */
    RecordArchive.@Nullable Block archivedBlock;

    /** The records from here on were appended after the inventory began. */
    long endSequence = Long.MAX_VALUE;

    long nextSequence = 1;
    /** Whether a missing record may have been acknowledged, so that its successors must be delivered. */
    boolean allowsGaps;

    boolean hasLostPair;
    boolean isClosed;

    /** The nodes with data that answered when the streams were listed. */
    List<Integer> listingNodeIds = List.of();

    /** Those of them that reach the archive's store. */
    List<Integer> archivingNodeIds = List.of();

    StoredStream(StreamId streamId) {
        this.streamId = streamId;
    }

    /** Whether {@code nodeId} is the first of {@code candidateIds} in the cyclic order from {@code writerNodeId} on. */
    static boolean isAssignedTo(int nodeId, int writerNodeId, List<Integer> candidateIds) {
        return candidateIds.stream()
                .min(Comparator.comparingLong(listedId -> Integer.toUnsignedLong(listedId - writerNodeId)))
                .equals(Optional.of(nodeId));
    }

    /** An evicted record is finished, or has no input. */
    void addEvicted(List<Long> deltas) {
        SequenceSet added = SequenceSet.fromDeltas(deltas);
        evicted.addAll(added);
        deliverable.addAll(added);
    }

    /** Whether the archive may have a record from {@code sequence} on, although no node lists one. */
    boolean mayHaveArchivedFrom(long sequence) {
        return sequence < endSequence
                && Stream.of(evicted, finished)
                        .anyMatch(set -> !set.isEmpty()
                                && set.getRange(set.getRangeCount() - 1).end() > sequence);
    }

    /** Moves the cursor past {@code window}. */
    public void completeWindow(LogInventory.Window window) {
        nextSequence = window.endSequence();
    }

    /** Whether a checkpoint says that every partition has applied the record. */
    public boolean isFinished(long sequence) {
        return finished.contains(sequence);
    }

    /** Returns the sequences of a window that may have been acknowledged, and are neither stored nor covered. */
    SequenceSet findMissingSequences(
            long startSequence, long windowEnd, boolean isLastWindow, SequenceSet storedOrCovered) {
        SequenceSet missing = finished.copy();
        if (hasLostPair) {
            // Beyond the last known sequence, listGaps reports the stream.
            long knownEnd = storedOrCovered.isEmpty()
                    ? startSequence
                    : storedOrCovered.listRanges().getLast().end();
            missing.addRange(
                    startSequence, !isLastWindow ? windowEnd : endSequence == Long.MAX_VALUE ? knownEnd : endSequence);
        }
        missing.removeRange(0, startSequence);
        missing.removeRange(isLastWindow ? endSequence : windowEnd, Long.MAX_VALUE);
        return SequenceSets.computeDifference(missing, storedOrCovered);
    }

    public StreamId getStreamId() {
        return streamId;
    }
}
