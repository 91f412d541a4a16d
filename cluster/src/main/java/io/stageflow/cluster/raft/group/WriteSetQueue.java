package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.EntryWrites;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The writes of a leader's entries on their way to one follower's state, in index order. Any may be dropped, because
 * the follower can execute the entry. Owned by the event loop.
 */
final class WriteSetQueue {
    private static final int ENTRY_OVERHEAD_BYTES = 128;

    private final RaftContext context;
    private final ArrayDeque<EntryWrites> writeSets = new ArrayDeque<>();
    private long sizeBytes;

    WriteSetQueue(RaftContext context) {
        this.context = context;
    }

    /** Ignores {@code writes} if the queue is full, or has those of the same or a later entry. */
    void addWrites(EntryWrites writes) {
        if (sizeBytes + computeSizeBytes(writes) <= context.getGroupBudgetBytes()
                && (writeSets.isEmpty() || getIndex(writeSets.getLast()) < getIndex(writes))) {
            writeSets.add(writes);
            sizeBytes += computeSizeBytes(writes);
        }
    }

    /** Returns {@link Long#MAX_VALUE} if the queue is empty. */
    long getFirstIndex() {
        return writeSets.isEmpty() ? Long.MAX_VALUE : getIndex(writeSets.getFirst());
    }

    EntryWrites removeFirst() {
        sizeBytes -= computeSizeBytes(writeSets.getFirst());
        return writeSets.removeFirst();
    }

    /** Removes the writes up to {@code index}, and returns those of that entry. */
    @Nullable
    EntryWrites removeThrough(long index) {
        while (getFirstIndex() < index) {
            removeFirst();
        }
        return getFirstIndex() == index ? removeFirst() : null;
    }

    private static long getIndex(EntryWrites writes) {
        return writes.getPosition().getIndex();
    }

    private static long computeSizeBytes(EntryWrites writes) {
        return (long) ENTRY_OVERHEAD_BYTES + writes.getSerializedSize();
    }
}
