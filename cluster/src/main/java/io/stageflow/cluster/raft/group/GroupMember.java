package io.stageflow.cluster.raft.group;

import com.google.protobuf.UnsafeByteOperations;
import io.microraft.Ordered;
import io.microraft.QueryPolicy;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.exception.RaftException;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.transport.Transport;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.cluster.raft.group.MicroRaftCodec.EntryContent;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.LeaderTime;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.TermStart;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.raft.wal.GroupState;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's participation in the Raft protocol: one MicroRaft node, started from the committed entries and the log
 * after them. The {@link Replica} discards it and starts another whenever it changes either from outside. Owned by the
 * event loop.
 */
public final class GroupMember {

    private final RaftContext context;
    private final int groupId;
    private final GroupLog log;
    private final GroupState state;
    private final VoteRestriction restriction;
    private final MicroRaftScheduler scheduler;
    private final MicroRaftNode node;
    private final Elections elections;
    private final ApplyQueue applyQueue;
    private @Nullable Leadership leadership;
    private @Nullable RuntimeException stopCause;
    private boolean isRunning;
    private int pendingRequestCount;

    public GroupMember(RaftContext context, int groupId, GroupLog log, GroupState state, VoteRestriction restriction) {
        this.context = context;
        this.groupId = groupId;
        this.log = log;
        this.state = state;
        this.restriction = restriction;
        List<RaftEntry> entries = log.listUncommittedEntries();
        this.scheduler = new MicroRaftScheduler(context.environment.getEventLoop());
        this.applyQueue = new ApplyQueue(
                context, groupId, log, state, step -> callGuarded(() -> step.get()), this::onEntryStored);
        Callbacks callbacks = new Callbacks();
        this.node = new MicroRaftNode(RaftNode.newBuilder()
                .setGroupId(groupId)
                .setRestoredState(MicroRaftCodec.createRestoredState(
                        context.nodeId, log.getCurrentTerm(), log.getCommittedState(), entries))
                .setConfig(MicroRaftScheduler.createConfig(entries.size()))
                .setExecutor(scheduler)
                .setClock(scheduler.withZone(ZoneOffset.UTC))
                .setRandom(Random.from(context.environment.getRandom()))
                .setTransport(callbacks)
                .setStore(new MicroRaftStore(log::raiseTerm, appended -> runGuarded(() -> appendEntries(appended))))
                .setStateMachine(callbacks)
                .build());
        this.elections = new Elections(context, log, state, restriction, node, () -> isRunning);
    }

    /** Starts as a follower. The preferred leader campaigns first, but after a live leader's next heartbeat. */
    public void start(boolean isPreferredLeader) {
        node.api.start().join();
        isRunning = true;
        elections.startTimeout(isPreferredLeader);
    }

    /**
     * Answers the committed requests and fails the other pending ones. The member sends and stores nothing afterwards.
     */
    public void stop() {
        isRunning = false;
        applyQueue.stop();
        node.api.terminate().join();
    }

    /** Returns the failure of the key-value store or the incompatibility that stopped this member, if any. */
    public @Nullable RuntimeException getStopCause() {
        return stopCause;
    }

    public @Nullable Integer getLeaderId() {
        return isRunning ? node.getLeaderId() : null;
    }

    /** Returns the leader's state, or null if this member does not lead. */
    public @Nullable Leadership getLeadership() {
        if (!node.isLeader() || !isRunning) {
            leadership = null;
        } else if (leadership == null || !leadership.isCurrent()) {
            leadership = new Leadership(context, groupId, log, state, node);
        }
        return leadership;
    }

    /** Returns the query that the state machine wants to run instead of {@code command}. Only a leader has one. */
    public byte @Nullable [] findAlternativeQuery(byte[] command) {
        return getLeadership() == null ? null : callGuarded(() -> state.findAlternativeQuery(command));
    }

    /** Completes with null if the caller should try again, here or at another leader. */
    public CompletableFuture<byte @Nullable []> replicate(byte[] operation, @Nullable LeaderTime deadline) {
        Leadership leader = getLeadership();
        if (leader == null || applyQueue.hasBacklog() || !leader.admitOperation(operation.length, deadline)) {
            return CompletableFuture.completedFuture(null);
        }
        RaftEntry content = RaftEntry.newBuilder()
                .setOperation(UnsafeByteOperations.unsafeWrap(operation))
                .build();
        return awaitResult(node.api.replicate(new EntryContent(content)))
                .whenComplete((_, _) -> leader.releaseCapacity(operation.length));
    }

    /**
     * Completes with null if the caller should try again, here or at another leader. Without {@code confirmsTerm}, the
     * result is valid only once one of {@link Leadership#findWitnesses} has confirmed the term.
     */
    public CompletableFuture<byte @Nullable []> runQuery(byte[] query, boolean confirmsTerm) {
        Leadership leader = getLeadership();
        if (leader == null || applyQueue.hasBacklog() || !node.canRunQuery() || leader.hasExpiredOperation()) {
            return CompletableFuture.completedFuture(null);
        }
        if (!confirmsTerm) {
            return applyQueue.addQuery(query);
        }
        CompletableFuture<byte @Nullable []> result =
                awaitResult(node.api.query(query, QueryPolicy.LINEARIZABLE, Optional.empty(), Optional.empty()));
        leader.sendQueryChecks();
        return result;
    }

    /** MicroRaft's result is the future of the {@link ApplyQueue}, or null if this member has failed. */
    private CompletableFuture<byte @Nullable []> awaitResult(
            CompletableFuture<Ordered<CompletableFuture<byte @Nullable []>>> committed) {
        pendingRequestCount++;
        return committed.handle(this::unwrapResult).thenCompose(applied -> applied);
    }

    private CompletableFuture<byte @Nullable []> unwrapResult(
            @Nullable Ordered<CompletableFuture<byte @Nullable []>> result, @Nullable Throwable failure) {
        pendingRequestCount--;
        if (failure != null && !(failure instanceof RaftException && failure.getCause() == null)) {
            context.environment.halt(failure);
        }
        return result == null || result.getResult() == null
                ? CompletableFuture.<byte @Nullable []>completedFuture(null)
                : result.getResult();
    }

    public void handleMessage(int senderId, GroupMessage message) {
        if (!isRunning || !elections.admitMessage(senderId, message)) {
            return;
        }
        applyQueue.addLeaderWrites(message.getAppend().getAppliedWritesList());
        Leadership leader = getLeadership();
        if (message.hasQueryCheck()) {
            context.sendMessage(
                    senderId,
                    message.toBuilder()
                            .setQueryConfirmation(message.getQueryCheck())
                            .build());
        } else if (!message.hasAppendResult() && !message.hasIsFollowing() && !message.hasQueryConfirmation()) {
            node.api.handle(MicroRaftCodec.decodeMessage(senderId, message));
        } else if (leader != null) {
            leader.handleResponse(senderId, message);
        }
        if (message.hasAppend() && message.getTerm() == log.getCurrentTerm()) {
            elections.resetTimeout();
        }
        releaseMemory();
    }

    /** Advances the timeouts. With {@code mustNotLead}, the member neither leads nor campaigns. */
    public void onTick(boolean mustNotLead) {
        applyQueue.onTick(node.isLeader());
        Leadership leader = getLeadership();
        if (leader != null) {
            elections.resetTimeout();
            if (mustNotLead || !leader.hasQuorum()) {
                node.becomeFollower(log.getCurrentTerm());
            } else {
                leader.onTick();
            }
        } else {
            elections.onTick(mustNotLead);
        }
        if (getLeaderId() != null && log.getCommittedPosition().getTerm() == log.getCurrentTerm()) {
            restriction.clearLossSuspicion();
        }
        releaseMemory();
    }

    /** Campaigns without waiting for the timeout. If the leader is alive, the other members refuse the pre-vote. */
    public void expireLeader() {
        scheduler.skipHeartbeatTimeout();
        node.becomeFollower(log.getCurrentTerm());
        elections.expireTimeout();
    }

    private void releaseMemory() {
        Leadership leader = getLeadership();
        long replicatedIndex = leader != null ? leader.getReplicatedIndex() : Long.MAX_VALUE;
        log.releaseMemory(replicatedIndex, context.getGroupBudgetBytes(), applyQueue.isLagAllowed());
    }

    private @Nullable CompletableFuture<byte @Nullable []> commitEntry(long index) {
        return applyQueue.commitEntry(index, pendingRequestCount > 0 || node.isLeader());
    }

    private void onEntryStored(GroupState.PreparedEntry entry) {
        Leadership leader = getLeadership();
        if (leader != null) {
            leader.writeSets.onEntryApplied(entry);
        }
    }

    private void appendEntries(List<LogEntry> entries) {
        entries.forEach(entry -> log.appendEntry(MicroRaftCodec.encodeEntry(entry)));
        Leadership leader = getLeadership();
        if (leader != null) {
            leader.acknowledgeWhenDurable();
        }
    }

    private void sendMessage(int targetId, RaftMessage message) {
        switch (message) {
            case AppendEntriesRequest request ->
                sendEntries(targetId, request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber());
            case InstallSnapshotRequest request ->
                sendEntries(targetId, request.getQuerySequenceNumber(), request.getFlowControlSequenceNumber());
            case AppendEntriesSuccessResponse response when response.getFlowControlSequenceNumber() == 0 -> {}
            default -> sendWhenDurable(targetId, MicroRaftCodec.encodeMessage(message));
        }
    }

    /**
     * A request without a flow sequence only carries the commit index, which the next request or heartbeat also does.
     */
    private void sendEntries(int followerId, long querySequence, long flowSequence) {
        Leadership leader = getLeadership();
        if (flowSequence != 0 && leader != null) {
            leader.sendEntries(followerId, querySequence, flowSequence);
        }
    }

    private void sendWhenDurable(int targetId, GroupMessage.Builder message) {
        elections.prepareMessage(message);
        if (message.hasAppendResult()) {
            boolean isLogShorter =
                    log.getLastIndex() + 1 < message.getAppendResult().getIndex();
            message.getAppendResultBuilder()
                    .setRetryIndex((isLogShorter ? log.getLastIndex() : node.getCommitIndex()) + 1);
        }
        if (message.getAppendResult().getIsSuccess()) {
            // The leader may commit these entries without this member ever learning of it.
            LogPosition lastPosition = log.getLastPosition();
            log.runWhenDurable(() -> context.highWaterMarks.raiseMark(groupId, lastPosition));
        }
        log.runWhenDurable(() -> context.sendMessage(targetId, message.build()));
    }

    /** MicroRaft logs and ignores an exception from a callback, which would let the replica diverge. */
    private <T> @Nullable T callGuarded(Supplier<@Nullable T> callback) {
        try {
            return stopCause == null ? callback.get() : null;
        } catch (UncheckedIOException | IncompatibleCodeException failure) {
            stopCause = failure;
            isRunning = false;
        } catch (RuntimeException | Error defect) {
            isRunning = false;
            context.environment.halt(defect);
        }
        return null;
    }

    private void runGuarded(Runnable callback) {
        callGuarded(() -> {
            callback.run();
            return null;
        });
    }

    /** Snapshots are empty, because the state is already in the key-value store. */
    private final class Callbacks implements Transport, MicroRaftNode.CommitAwareStateMachine {
        @Override
        public void send(RaftEndpoint target, RaftMessage message) {
            if (isRunning) {
                runGuarded(() -> sendMessage(MicroRaftCodec.getNodeId(target), message));
            }
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }

        @Override
        public @Nullable Object runOperation(long index, Object operation) {
            return callGuarded(
                    () -> operation instanceof byte[] query ? applyQueue.addQuery(query) : commitEntry(index));
        }

        @Override
        public void onInternalCommit(long index) {
            var _ = callGuarded(() -> commitEntry(index));
        }

        @Override
        public Object getNewTermOperation() {
            return new EntryContent(RaftEntry.newBuilder()
                    .setTermStart(TermStart.newBuilder()
                            .setOperation(state.createTermOperation())
                            .setFollowsPossibleLoss(restriction.getLossSuspicion() != LossSuspicion.NO_LOSS)
                            .setHasLostMajority(restriction.getLossSuspicion() == LossSuspicion.EVIDENT_LOSS))
                    .build());
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {}

        @Override
        public void installSnapshot(long index, List<Object> chunks) {}
    }
}
