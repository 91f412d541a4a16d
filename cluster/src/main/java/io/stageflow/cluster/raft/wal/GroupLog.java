package io.stageflow.cluster.raft.wal;

import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.StateChecksum;
import io.stageflow.cluster.raft.proto.WalRecord;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * One group's part of the {@link WriteAheadLog}: its current term, and the entries after {@code baseIndex}. A suffix
 * that includes all uncommitted entries is cached; of older entries only the position stays in memory. The committed
 * entries that are not applied yet are the <em>backlog</em>. Owned by the event loop.
 */
public final class GroupLog {
    /** Raft's order of logs by their last entry. */
    public static final Comparator<LogPosition> RECENCY_ORDER =
            Comparator.comparingInt(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

    public static final int MAX_BATCH_ENTRY_COUNT = 256;

    private static final int IDLE_CHECKSUM_DELAY_TICKS = 5;
    private static final int READ_AHEAD_BYTES = 64 << 10;

    private final int groupId;
    private final WriteAheadLog wal;
    private final GroupState state;
    private final LongArrayList walPositions = new LongArrayList();
    private final NavigableMap<Long, Integer> termsByFirstIndex = new TreeMap<>();
    private final Long2ObjectOpenHashMap<RaftEntry> cache = new Long2ObjectOpenHashMap<>();
    /** The membership entries that are not applied yet, cached or not. */
    private final NavigableMap<Long, GroupMembers> membersByIndex = new TreeMap<>();
    /** Consecutive entries of the backlog that were read back. */
    private final ArrayDeque<RaftEntry> readAheadEntries = new ArrayDeque<>();

    private long cacheSizeBytes;
    private long commitIndex;
    private long baseIndex;
    private int currentTerm;
    private long lastWalPosition = -1;
    /** The applied index when the last record was written. */
    private long checksumIndex;

    private int idleTicks;

    public GroupLog(int groupId, WriteAheadLog wal, GroupState state) {
        this.groupId = groupId;
        this.wal = wal;
        this.state = state;
        resetTo(state.getPosition());
    }

    public static LogPosition createPosition(int term, long index) {
        return LogPosition.newBuilder().setTerm(term).setIndex(index).build();
    }

    public int getCurrentTerm() {
        return currentTerm;
    }

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return baseIndex + walPositions.size();
    }

    /** Returns the position of an index in {@code [baseIndex, lastIndex]}. */
    public LogPosition getPosition(long index) {
        return createPosition(getTerm(index), index);
    }

    public LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    public boolean contains(LogPosition position) {
        long index = position.getIndex();
        return index >= baseIndex && index <= getLastIndex() && getTerm(index) == position.getTerm();
    }

    public boolean isCached(long index) {
        return cache.containsKey(index);
    }

    private RaftEntry getCachedEntry(long index) {
        return Objects.requireNonNull(cache.get(index));
    }

    /** Returns an entry that is not applied yet. Blocks to read an evicted one, so callers ask in ascending order. */
    public RaftEntry loadEntry(long index) {
        if (isCached(index)) {
            return getCachedEntry(index);
        }
        if (readAheadEntries.isEmpty() || readAheadEntries.element().getIndex() != index) {
            readAheadEntries.clear();
            readAheadEntries.addAll(wal.loadEntries(listEvictedPositions(index), READ_AHEAD_BYTES));
        }
        return readAheadEntries.remove();
    }

    /** Returns the last index that this replica knows to be committed. */
    public long getCommitIndex() {
        return Math.max(commitIndex, state.getIndex());
    }

    public LogPosition getCommittedPosition() {
        return commitIndex > state.getIndex() ? getPosition(commitIndex) : state.getPosition();
    }

    public void raiseCommitIndex(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Returns the position and the members that the state will have once the backlog is applied. */
    public AppliedState getCommittedState() {
        if (commitIndex <= state.getIndex()) {
            return state.getApplied();
        }
        AppliedState.Builder committed =
                state.getApplied().toBuilder().setIndex(commitIndex).setTerm(getTerm(commitIndex));
        Map.Entry<Long, GroupMembers> change = membersByIndex.floorEntry(commitIndex);
        if (change != null && change.getKey() > state.getIndex()) {
            committed.setMembers(change.getValue()).setMembersIndex(change.getKey());
        }
        return committed.build();
    }

    /** Returns the position in the write-ahead log from which a start needs records that no checkpoint repeats. */
    public long getFirstNeededWalPosition() {
        return hasEvictedBacklog() ? walPositions.getLong(getOffset(state.getIndex() + 1)) : Long.MAX_VALUE;
    }

    /** Forgets all unapplied entries if their segments may not stay any longer, as a rollback of the disk would. */
    public void discardExpiredBacklog() {
        if (hasEvictedBacklog() && !wal.canRetainBacklog()) {
            resetTo(state.getPosition());
        }
    }

    public boolean hasEvictedBacklog() {
        return state.getIndex() >= baseIndex && state.getIndex() + 1 < getFirstCachedIndex();
    }

    public long getMemoryBytes() {
        return cacheSizeBytes + getPositionBytes();
    }

    public List<RaftEntry> listUncommittedEntries() {
        return listEntries(getCommitIndex() + 1, getLastIndex());
    }

    /** Returns a view that loads the backlog as it is traversed. */
    public List<RaftEntry> listUnappliedEntries() {
        return listEntries(state.getIndex() + 1, getLastIndex());
    }

    private List<RaftEntry> listEntries(long firstIndex, long lastIndex) {
        return new AbstractList<>() {
            @Override
            public RaftEntry get(int offset) {
                return loadEntry(firstIndex + offset);
            }

            @Override
            public int size() {
                return (int) Math.max(0, lastIndex - firstIndex + 1);
            }
        };
    }

    /** Returns one request's worth of cached entries. */
    public List<RaftEntry> getCachedBatch(long firstIndex, int maxSizeBytes) {
        List<RaftEntry> entries = new ArrayList<>();
        int sizeBytes = 0;
        for (long index = firstIndex;
                index <= getLastIndex() && entries.size() < MAX_BATCH_ENTRY_COUNT && sizeBytes < maxSizeBytes;
                index++) {
            entries.add(getCachedEntry(index));
            sizeBytes += entries.getLast().getSerializedSize();
        }
        return entries;
    }

    /** Reads one request's worth of evicted entries. The result is empty if the first one is unreadable. */
    public CompletableFuture<List<RaftEntry>> readBatch(long firstIndex, int maxSizeBytes) {
        return wal.readEntries(listEvictedPositions(firstIndex), maxSizeBytes);
    }

    private long[] listEvictedPositions(long firstIndex) {
        long[] positions = new long[(int) Math.min(MAX_BATCH_ENTRY_COUNT, getFirstCachedIndex() - firstIndex)];
        walPositions.getElements(getOffset(firstIndex), positions, 0, positions.length);
        return positions;
    }

    public void raiseTerm(int term) {
        if (term > currentTerm) {
            currentTerm = term;
            lastWalPosition = wal.appendRecord(createRecord().build());
        }
    }

    /** Appends {@code entry}, replacing any entries from its index on. */
    public void appendEntry(RaftEntry entry) {
        addEntry(entry, writeEntry(entry));
    }

    /** Runs {@code task} when the current term and all entries appended so far are durable. */
    public void runWhenDurable(Runnable task) {
        wal.runWhenDurable(lastWalPosition, task);
    }

    /** Records the checksum after the last entries of a group that has become idle, which no later entry carries. */
    public void onTick() {
        if (state.getApplied().hasChecksum()
                && state.getIndex() != checksumIndex
                && ++idleTicks >= IDLE_CHECKSUM_DELAY_TICKS) {
            wal.appendUnawaitedRecord(createRecord().build());
        }
    }

    /** Records that the replica is deleted. The log appends nothing afterwards. */
    public void appendDeletion() {
        wal.appendRecord(createRecord().setIsDeletion(true).build());
        currentTerm = 0;
    }

    public void appendCheckpoint() {
        if (currentTerm > 0) {
            lastWalPosition = wal.appendRecord(createRecord().build());
            for (RaftEntry entry : listEntries(Math.max(state.getIndex() + 1, getFirstCachedIndex()), getLastIndex())) {
                walPositions.set(getOffset(entry.getIndex()), writeEntry(entry));
            }
        }
    }

    /**
     * Restores a stored record, and applies the entries that it proves committed. Records may be missing because of
     * damage. An entry is therefore accepted only behind its predecessor, so the log stays a part of some leader's log.
     */
    public void replayRecord(WalRecord record, long walPosition) {
        currentTerm = Math.max(currentTerm, record.getCurrentTerm());
        replayToChecksum(record.getChecksum());
        if (!record.hasEntry()) {
            return;
        }
        RaftEntry entry = record.getEntry();
        LogPosition previous = createPosition(record.getPreviousTerm(), entry.getIndex() - 1);
        if (!contains(previous)) {
            if (previous.getIndex() > state.getIndex()) {
                return;
            }
            resetTo(previous);
        }
        if (contains(createPosition(entry.getTerm(), entry.getIndex()))) {
            walPositions.set(getOffset(entry.getIndex()), walPosition);
        } else {
            addEntry(entry, walPosition);
        }
        while (state.getIndex() < Math.min(record.getCommitIndex(), entry.getIndex())) {
            state.applyEntry(loadEntry(state.getIndex() + 1));
        }
        raiseCommitIndex(Math.min(record.getLaggingCommitIndex(), entry.getIndex()));
        // A short backlog stays cached, so that checkpoints repeat it and no old segment is needed.
        boolean evictsBacklog = hasEvictedBacklog() || cacheSizeBytes > READ_AHEAD_BYTES;
        while (!cache.isEmpty() && getFirstCachedIndex() <= (evictsBacklog ? getCommitIndex() : state.getIndex())) {
            evictEntry(getFirstCachedIndex());
        }
    }

    private void replayToChecksum(StateChecksum checksum) {
        long lastIndex = checksum.getPosition().getIndex();
        if (lastIndex > state.getIndex() && contains(checksum.getPosition()) && contains(state.getPosition())) {
            state.replayEntries(listEntries(state.getIndex() + 1, lastIndex), checksum.getValue());
        }
    }

    /**
     * Discards the entries unless they continue the applied state, which replay or a state transfer may have passed.
     */
    public void alignWithState() {
        if (!contains(state.getPosition())) {
            resetTo(state.getPosition());
        }
        currentTerm = Math.max(currentTerm, state.getPosition().getTerm());
    }

    /**
     * Evicts durable entries that are at most {@code replicatedIndex} or exceed {@code budgetBytes}: the applied ones,
     * and with {@code evictsBacklog} all committed ones, from then on until the backlog is applied.
     */
    public void releaseMemory(long replicatedIndex, long budgetBytes, boolean evictsBacklog) {
        long lastIndex = evictsBacklog || hasEvictedBacklog() ? getCommitIndex() : state.getIndex();
        for (long index = getFirstCachedIndex();
                index <= lastIndex
                        && (index <= replicatedIndex || cacheSizeBytes > budgetBytes)
                        && wal.isDurable(walPositions.getLong(getOffset(index)));
                index++) {
            evictEntry(index);
        }
        while (!membersByIndex.isEmpty() && membersByIndex.firstKey() <= state.getIndex()) {
            membersByIndex.pollFirstEntry();
        }
    }

    public long getPositionBytes() {
        return (long) walPositions.size() * Long.BYTES;
    }

    public void discardOldestPositions() {
        discardThrough(baseIndex + walPositions.size() / 8);
    }

    public void discardBeforeWalPosition(long firstWalPosition) {
        int count = 0;
        while (count < walPositions.size() && walPositions.getLong(count) < firstWalPosition) {
            count++;
        }
        discardThrough(baseIndex + count);
    }

    /** Forgets the applied, evicted entries up to {@code index}. A follower that needs them gets a state transfer. */
    public void discardThrough(long index) {
        long newBaseIndex = Math.min(Math.min(index, state.getIndex()), getFirstCachedIndex() - 1);
        if (newBaseIndex > baseIndex) {
            termsByFirstIndex.put(newBaseIndex, getTerm(newBaseIndex));
            termsByFirstIndex.headMap(newBaseIndex).clear();
            walPositions.removeElements(0, (int) (newBaseIndex - baseIndex));
            walPositions.trim(2 * walPositions.size());
            baseIndex = newBaseIndex;
        }
    }

    private long writeEntry(RaftEntry entry) {
        lastWalPosition = wal.appendRecord(createRecord()
                .setEntry(entry)
                .setPreviousTerm(getTerm(entry.getIndex() - 1))
                .setCommitIndex(state.getIndex())
                .setLaggingCommitIndex(commitIndex > state.getIndex() ? commitIndex : 0)
                .build());
        return lastWalPosition;
    }

    private WalRecord.Builder createRecord() {
        WalRecord.Builder record = WalRecord.newBuilder().setGroupId(groupId).setCurrentTerm(currentTerm);
        StateChecksum checksum = state.getChecksum();
        checksumIndex = state.getIndex();
        idleTicks = 0;
        return checksum == null ? record : record.setChecksum(checksum);
    }

    private void addEntry(RaftEntry entry, long walPosition) {
        for (long index = getLastIndex(); index >= entry.getIndex(); index--) {
            commitIndex = Math.min(commitIndex, index - 1);
            readAheadEntries.clear();
            membersByIndex.remove(index);
            evictEntry(index);
            termsByFirstIndex.remove(index);
            walPositions.removeLong(getOffset(index));
        }
        if (getTerm(entry.getIndex() - 1) != entry.getTerm()) {
            termsByFirstIndex.put(entry.getIndex(), entry.getTerm());
        }
        if (entry.hasMembers()) {
            membersByIndex.put(entry.getIndex(), entry.getMembers());
        }
        walPositions.add(walPosition);
        cache.put(entry.getIndex(), entry);
        cacheSizeBytes += entry.getSerializedSize();
    }

    private void evictEntry(long index) {
        RaftEntry entry = cache.remove(index);
        if (entry != null) {
            cacheSizeBytes -= entry.getSerializedSize();
        }
    }

    private void resetTo(LogPosition base) {
        baseIndex = base.getIndex();
        walPositions.clear();
        commitIndex = 0;
        membersByIndex.clear();
        readAheadEntries.clear();
        cache.clear();
        cacheSizeBytes = 0;
        termsByFirstIndex.clear();
        termsByFirstIndex.put(baseIndex, base.getTerm());
    }

    private long getFirstCachedIndex() {
        return getLastIndex() - cache.size() + 1;
    }

    private int getTerm(long index) {
        return Objects.requireNonNull(termsByFirstIndex.floorEntry(index)).getValue();
    }

    private int getOffset(long index) {
        return (int) (index - baseIndex - 1);
    }
}
