package io.stageflow.cluster.log;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.util.SequenceSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The message log's operations for takeover and sealing. Owned by the event loop. Every operation is idempotent, may
 * run on several nodes at once, and fails with {@link io.stageflow.core.graph.UnavailableException}.
 */
public interface StreamRecovery {
    /**
     * A stream that is not closed, and that this node wrote or may hold records of.
     *
     * @param holderNodeIds the current members of the stream's copysets, in ascending order
     * @param isSuperseded whether it must be sealed: its writer no longer appends to it or was removed, or it is fenced
     * @param isUnconfirmed whether the writer's last heartbeat named no stream or an earlier one. Either the writer has
     *     restarted, or that heartbeat is stale, so the stream needs a takeover but must not be fenced
     */
    record OpenStream(StreamId streamId, List<Integer> holderNodeIds, boolean isSuperseded, boolean isUnconfirmed) {}

    /** An unfinished record with an input, without its body. */
    interface FoundRecord {
        MessageId getMessageId();

        long getPredecessorSequence();

        /** Reads the record, and copies it to a live pair unless it is known to be durable on two machines (I4). */
        CompletableFuture<RecoveredRecord> recover();
    }

    /** A record that is durable on two machines at {@code reference}. */
    record RecoveredRecord(RecordContent content, BodyReference reference) {}

    /**
     * The result of a scan.
     *
     * @param checkpoint the union of the checkpoints of the members that answered
     * @param records the distinct records outside {@code checkpoint} that those members hold, in sequence order
     * @param hasIndexGap whether a read error may hide further records on one of those members
     */
    record StreamScan(SequenceSet checkpoint, List<FoundRecord> records, boolean hasIndexGap) {}

    List<OpenStream> listOpenStreams();

    /** Lists the unfinished records on the members that answer promptly. The writer may continue to append. */
    CompletableFuture<StreamScan> scanStream(StreamId streamId);

    /**
     * Durably fences two members of each of the stream's copysets and lists what those same members hold (I10). The
     * result includes every unfinished record that was or will be acknowledged, unless it reports an index gap.
     */
    CompletableFuture<StreamScan> fenceAndScanStream(StreamId streamId);

    /**
     * Closes a fenced stream whose deliverable records are all applied. Returns the floors that this node can announce.
     * A floor above an unordered epoch says that the stream directly below it is closed. Any other says that every
     * stream of the node with a lower epoch is closed or never acknowledged a record.
     */
    CompletableFuture<List<StreamId>> closeStream(StreamId streamId);
}
