package io.stageflow.cluster.raft.group;

import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Passes on the two things that MicroRaft changes and the {@link GroupLog} stores. Nothing here waits for the disk:
 * {@link GroupMember} holds back each message until what it promises is durable.
 *
 * <p>The members and the snapshot are in the {@link AppliedState}, and the entry that replaces a suffix implies the
 * truncation.
 */
record MicroRaftStore(IntConsumer termConsumer, Consumer<List<LogEntry>> entryConsumer) implements RaftStore {
    @Override
    public void persistAndFlushTerm(RaftTermPersistentState termState) {
        termConsumer.accept(termState.getTerm());
    }

    @Override
    public void persistLogEntries(List<LogEntry> entries) {
        entryConsumer.accept(entries);
    }

    @Override
    public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState endpointState) {}

    @Override
    public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

    @Override
    public void persistSnapshotChunk(SnapshotChunk chunk) {}

    @Override
    public void truncateLogEntriesFrom(long index) {}

    @Override
    public void truncateLogEntriesUntil(long index) {}

    @Override
    public void deleteSnapshotChunks(long index, int chunkCount) {}

    @Override
    public void flush() {}
}
