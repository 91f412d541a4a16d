package io.stageflow.cluster.raft.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.cluster.raft.GroupTransaction;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.EntryWrites;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.StateChecksum;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.OverlayTransaction;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's state machine in the node's {@link KeyValueStore}. Owned by the event loop, except where a method says
 * otherwise.
 *
 * <p>A key is the group id (4 bytes), a generation (0 or 1) and the entry key. A state transfer fills the unused
 * generation, and one write of the {@link AppliedState} switches to it.
 */
public final class GroupState {
    private static final int DESCRIPTOR_TAG = 2;
    private static final byte[] EMPTY_RESULT = new byte[0];
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupState.class);

    /** Receives each entry's writes, with entry keys. */
    public interface ChangeListener {
        void onEntryApplied(long index, OverlayTransaction writes);
    }

    /** An executed entry whose writes are not stored yet. {@code mutations} holds them, and the new descriptor. */
    public record PreparedEntry(
            GroupTransaction transaction,
            AppliedState applied,
            List<KeyValueStore.Mutation> mutations,
            byte[] result,
            boolean isCopied) {
        /** Returns what a follower needs to skip the execution, or null if the state machine does not allow that. */
        public @Nullable EntryWrites encodeWrites() {
            ByteString effects = applied.hasChecksum() ? transaction.encodeEffects() : null;
            return effects == null
                    ? null
                    : EntryWrites.newBuilder()
                            .setPosition(GroupLog.createPosition(applied.getTerm(), applied.getIndex()))
                            .setWrites(UnsafeByteOperations.unsafeWrap(WriteSetCodec.encodeWrites(transaction)))
                            .setChecksum(applied.getChecksum())
                            .setEffects(effects)
                            .build();
        }
    }

    public final List<ChangeListener> changeListeners = new ArrayList<>();

    private final int groupId;
    private final KeyValueStore store;
    private final GroupStateMachine stateMachine;
    private AppliedState applied;
    private PrefixedReader reader;
    private List<ByteString> memberCodes = List.of();
    private boolean hasChangedResults;

    public GroupState(int groupId, KeyValueStore store, GroupStateMachine stateMachine) {
        this.groupId = groupId;
        this.store = store;
        this.stateMachine = stateMachine;
        applied = Codec.decodeTrusted(AppliedState::parseFrom, store.get(createPrefix(DESCRIPTOR_TAG)));
        reader = createReader(store, applied.getGeneration());
        stateMachine.checkState(groupId, reader);
    }

    public AppliedState getApplied() {
        return applied;
    }

    public long getIndex() {
        return applied.getIndex();
    }

    public LogPosition getPosition() {
        return GroupLog.createPosition(applied.getTerm(), applied.getIndex());
    }

    public KeyValueReader getReader() {
        return reader;
    }

    /** Thread-safe. */
    public PrefixedReader createReader(KeyValueReader source, int generation) {
        return new PrefixedReader(source, createPrefix(generation));
    }

    public boolean isStateMachineThreadSafe() {
        return stateMachine.isThreadSafe();
    }

    /** As thread-safe as the state machine. */
    public byte[] runQuery(KeyValueReader source, byte[] query) {
        return stateMachine.runQuery(groupId, source, query);
    }

    public byte @Nullable [] findAlternativeQuery(byte[] operation) {
        return stateMachine.findAlternativeQuery(groupId, reader, operation);
    }

    public ByteString createTermOperation() {
        return ByteString.copyFrom(stateMachine.createTermOperation(memberCodes));
    }

    public ByteString describeCode() {
        return stateMachine.describeCode();
    }

    public void setMemberCodes(List<ByteString> memberCodes) {
        this.memberCodes = memberCodes;
    }

    /** Returns null until the group has started its checksum. */
    public @Nullable StateChecksum getChecksum() {
        return applied.hasChecksum()
                ? StateChecksum.newBuilder()
                        .setPosition(getPosition())
                        .setValue(applied.getChecksum())
                        .build()
                : null;
    }

    /** Applies the next committed entry and returns its result. */
    public byte[] applyEntry(RaftEntry entry) {
        return storeEntry(prepareEntry(entry, /* leaderWrites= */ null));
    }

    /** Prepares the next committed entry on the current state. */
    public PreparedEntry prepareEntry(RaftEntry entry, @Nullable EntryWrites leaderWrites) {
        return prepareEntry(entry, leaderWrites, reader, applied);
    }

    /**
     * Executes {@code entry} on {@code source}, whose descriptor is {@code previous}. If it can adopt
     * {@code leaderWrites} instead, the result is empty. As thread-safe as the state machine.
     */
    PreparedEntry prepareEntry(
            RaftEntry entry, @Nullable EntryWrites leaderWrites, KeyValueReader source, AppliedState previous) {
        AppliedState.Builder descriptor = previous.toBuilder();
        GroupTransaction transaction = new GroupTransaction(source);
        boolean isCopied = leaderWrites != null && adoptWrites(entry, leaderWrites, transaction, descriptor);
        byte[] result = isCopied ? EMPTY_RESULT : executeEntry(entry, transaction, descriptor);
        AppliedState next = descriptor.build();
        return new PreparedEntry(transaction, next, listMutations(transaction, next), result, isCopied);
    }

    /**
     * Changes nothing and returns false unless {@code leaderWrites} are of the same entry, and follow the same writes
     * as this replica has. The leader sends only those that the third member has computed too.
     */
    private boolean adoptWrites(
            RaftEntry entry, EntryWrites leaderWrites, GroupTransaction transaction, AppliedState.Builder descriptor) {
        byte[] writes = leaderWrites.getWrites().toByteArray();
        if (!entry.hasOperation()
                || leaderWrites.getPosition().getTerm() != entry.getTerm()
                || !descriptor.hasChecksum()
                || WriteSetCodec.extendChecksum(descriptor.getChecksum(), writes) != leaderWrites.getChecksum()
                || !stateMachine.adoptEffects(transaction, leaderWrites.getEffects())) {
            return false;
        }
        WriteSetCodec.decodeWrites(ByteBuffer.wrap(writes), transaction);
        descriptor.setIndex(entry.getIndex()).setTerm(entry.getTerm()).setChecksum(leaderWrites.getChecksum());
        return true;
    }

    /** Applies the next committed entry, which was executed on the current state, and returns its result. */
    public byte[] storeEntry(PreparedEntry entry) {
        checkNextIndex(entry.applied().getIndex(), applied.getIndex());
        commitWrites(entry.transaction(), entry.mutations(), entry.applied());
        return entry.result();
    }

    /**
     * Applies the next {@code entries} again after a start. Before anything is written, it compares the result with
     * {@code expectedChecksum}, which the previous process recorded after the last of them.
     */
    void replayEntries(List<RaftEntry> entries, int expectedChecksum) {
        AppliedState.Builder next = applied.toBuilder();
        GroupTransaction allWrites = new GroupTransaction(reader);
        for (RaftEntry entry : entries) {
            GroupTransaction transaction = new GroupTransaction(allWrites);
            executeEntry(entry, transaction, next);
            transaction.mergeInto(allWrites);
        }
        if (next.getChecksum() != expectedChecksum && !hasChangedResults) {
            stateMachine.checkChangedResults(groupId, reader);
            hasChangedResults = true;
            LOGGER.error(
                    "The entries of groupId={} up to index={} gave other results than before this start",
                    groupId,
                    next.getIndex());
        }
        commitWrites(allWrites, listMutations(allWrites, next.build()), next.build());
    }

    private void checkNextIndex(long index, long appliedIndex) {
        if (index != appliedIndex + 1) {
            throw new IllegalStateException(
                    "index=%d does not follow appliedIndex=%d in groupId=%d".formatted(index, appliedIndex, groupId));
        }
    }

    /** Writes the changes of {@code entry} to the empty {@code transaction}, and advances {@code descriptor}. */
    private byte[] executeEntry(RaftEntry entry, GroupTransaction transaction, AppliedState.Builder descriptor) {
        checkNextIndex(entry.getIndex(), descriptor.getIndex());
        descriptor.setIndex(entry.getIndex()).setTerm(entry.getTerm());
        byte[] result = EMPTY_RESULT;
        if (entry.hasOperation()) {
            result = stateMachine.applyOperation(
                    groupId, transaction, entry.getOperation().toByteArray());
        } else if (entry.hasMembers()) {
            descriptor.setMembers(entry.getMembers()).setMembersIndex(entry.getIndex());
        } else if (entry.getTermStart().getFollowsPossibleLoss()) {
            stateMachine.applyPossibleLoss(
                    groupId, transaction, entry.getTermStart().getHasLostMajority());
        }
        ByteString termOperation = entry.getTermStart().getOperation();
        if (!termOperation.isEmpty()) {
            stateMachine.applyOperation(groupId, transaction, termOperation.toByteArray());
        }
        if (descriptor.hasChecksum() || !termOperation.isEmpty()) {
            descriptor.setChecksum(
                    WriteSetCodec.extendChecksum(descriptor.getChecksum(), WriteSetCodec.encodeWrites(transaction)));
        }
        return result;
    }

    private List<KeyValueStore.Mutation> listMutations(OverlayTransaction transaction, AppliedState next) {
        PrefixedReader target = createReader(store, next.getGeneration());
        List<KeyValueStore.Mutation> mutations = new ArrayList<>();
        transaction.visitWrites(
                (key, value) -> mutations.add(new KeyValueStore.Mutation(target.addPrefix(key), value)));
        mutations.add(encodeDescriptor(next));
        return mutations;
    }

    private KeyValueStore.Mutation encodeDescriptor(AppliedState descriptor) {
        return new KeyValueStore.Mutation(createPrefix(DESCRIPTOR_TAG), descriptor.toByteArray());
    }

    private void commitWrites(GroupTransaction transaction, List<KeyValueStore.Mutation> mutations, AppliedState next) {
        writeBatch(mutations, next);
        changeListeners.forEach(listener -> listener.onEntryApplied(next.getIndex(), transaction));
        transaction.runEffects();
    }

    /** Replaces the descriptor. If {@code next} names the other generation, the caller deletes the old one. */
    public void replaceApplied(AppliedState next) {
        int oldGeneration = applied.getGeneration();
        stateMachine.checkState(groupId, createReader(store, next.getGeneration()));
        writeBatch(List.of(encodeDescriptor(next)), next);
        if (next.getGeneration() != oldGeneration) {
            reader = createReader(store, next.getGeneration());
        }
    }

    /**
     * Skips an empty generation, because a range deletion empties the store's cache and slows its reads. Thread-safe.
     */
    public void deleteGeneration(int generation) {
        AtomicBoolean hasEntries = new AtomicBoolean();
        store.scan(createPrefix(generation), createPrefix(generation + 1), (_, _) -> {
            hasEntries.set(true);
            return false;
        });
        if (hasEntries.get()) {
            store.deleteRange(createPrefix(generation), createPrefix(generation + 1));
        }
    }

    /** Stores the entries of {@code chunk} in the unused {@code generation}. Thread-safe. */
    public void writeChunk(int generation, StateChunk chunk) {
        PrefixedReader target = createReader(store, generation);
        store.write(chunk.getDeletedKeysList().stream()
                .map(key -> new KeyValueStore.Mutation(target.addPrefix(key.toByteArray()), null))
                .toList());
        store.write(IntStream.range(0, chunk.getKeysCount())
                .mapToObj(index -> new KeyValueStore.Mutation(
                        target.addPrefix(chunk.getKeys(index).toByteArray()),
                        chunk.getValues(index).toByteArray()))
                .toList());
    }

    /** Deletes both generations and the descriptor atomically. The object is not used afterwards. */
    public void deleteAll() {
        store.deleteRange(createPrefix(0), createPrefix(DESCRIPTOR_TAG + 1));
    }

    private void writeBatch(List<KeyValueStore.Mutation> mutations, AppliedState next) {
        store.write(mutations);
        applied = next;
    }

    private byte[] createPrefix(int tag) {
        return ByteBuffer.allocate(Integer.BYTES + 1)
                .putInt(groupId)
                .put((byte) tag)
                .array();
    }
}
