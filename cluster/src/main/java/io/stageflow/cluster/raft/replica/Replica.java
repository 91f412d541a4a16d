package io.stageflow.cluster.raft.replica;

import io.stageflow.cluster.raft.GroupStateMachine;
import io.stageflow.cluster.raft.IncompatibleCodeException;
import io.stageflow.cluster.raft.ReplicaStatus;
import io.stageflow.cluster.raft.group.GroupMember;
import io.stageflow.cluster.raft.group.Leadership;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.group.VoteRestriction;
import io.stageflow.cluster.raft.proto.AppendEntries;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.LossSuspicion;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.ReplicaReport;
import io.stageflow.cluster.raft.proto.StateChecksum;
import io.stageflow.cluster.raft.proto.TermStart;
import io.stageflow.cluster.raft.proto.WalRecord;
import io.stageflow.cluster.raft.recovery.ChecksumComparison;
import io.stageflow.cluster.raft.recovery.ProbeDecision;
import io.stageflow.cluster.raft.recovery.RecoveryProbe;
import io.stageflow.cluster.raft.recovery.StateReceiver;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.raft.wal.GroupState;
import io.stageflow.cluster.raft.wal.WriteAheadLog;
import io.stageflow.core.scheduler.Clock;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One group's log, state and life cycle on this node. Owned by the event loop.
 *
 * <p>A replica starts with a {@link RecoveryProbe}, and runs a {@link GroupMember} from then on. It restarts the member
 * after a state transfer, and probes again when it has no leader and elections alone may not bring one.
 */
final class Replica {
    private static final int REPROBE_INTERVAL_TICKS = 20;
    private static final long BACKLOG_NANOS_PER_TICK = 5_000_000;
    private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

    final GroupLog log;
    final GroupState state;
    private final RaftContext context;
    private final int groupId;
    private final GroupStateMachine stateMachine;
    private final ChecksumComparison checksums;
    private VoteRestriction restriction = VoteRestriction.forbidAll();
    private @Nullable RecoveryProbe probe;
    private @Nullable GroupMember member;
    private @Nullable StateReceiver receiver;
    private @Nullable String incompatibility;
    private boolean isRestarting;
    private boolean isRemoved;
    private boolean areMembersUnflushed;
    private boolean hasRecoveredMembers;
    /** A transfer leaves a partial copy or the old state behind, also in an earlier process. */
    private boolean isUnusedGenerationDirty = true;

    private int leaderlessTicks;

    Replica(RaftContext context, int groupId, WriteAheadLog wal, GroupStateMachine stateMachine) {
        this.context = context;
        this.groupId = groupId;
        this.stateMachine = stateMachine;
        this.state = new GroupState(groupId, context.environment.getKeyValueStore(), stateMachine);
        this.log = new GroupLog(groupId, wal, state);
        this.checksums = new ChecksumComparison(groupId, state);
        this.probe = new RecoveryProbe(context, groupId);
    }

    @Nullable
    GroupMember getMember() {
        return member;
    }

    @Nullable
    Leadership getLeadership() {
        return member == null ? null : member.getLeadership();
    }

    @Nullable
    Integer getLeaderId() {
        return member == null ? null : member.getLeaderId();
    }

    /** Whether the group has left this node and the replica's state is deleted. */
    boolean isRemoved() {
        return isRemoved;
    }

    /** Whether the state is complete, and is not being replaced or deleted. */
    boolean canSendState() {
        return state.getApplied().hasMembers() && !isRestarting;
    }

    /** Whether the state includes all that the other members had when this replica probed them. */
    boolean isCaughtUp() {
        return restriction.allowsVoteFor(state.getPosition());
    }

    /** Whether the state is caught up, and not known to differ from those of both other members. */
    boolean canAnswerClients() {
        return isCaughtUp() && checksums.isStateTrusted();
    }

    /** Whether the replica awaits nothing but the next heartbeat or request. */
    boolean isQuiescent() {
        return getLeaderId() != null
                && receiver == null
                && canAnswerClients()
                && state.getIndex() == log.getLastIndex()
                && !isDemoted()
                && context.membership.getMap().getGroupCopyset(groupId).move() == null;
    }

    void replayRecord(WalRecord record, long walPosition) {
        log.replayRecord(record, walPosition);
        isRemoved = record.getIsDeletion();
    }

    /** Deletes the state again if the replay rebuilt that of a deleted replica. */
    void endReplay() {
        log.alignWithState();
        isRemoved &= (groupId >= context.membership.getMap().getPartitionCount()
                        || !context.getCopysetNodeIds(groupId).contains(context.nodeId))
                && context.highWaterMarks.getMark(groupId).getIndex() == 0;
        if (isRemoved) {
            state.deleteAll();
        } else {
            // The previous process may have acknowledged entries after it last stored the mark.
            context.highWaterMarks.raiseMark(groupId, log.getLastPosition());
        }
    }

    void handleMessage(int senderId, GroupMessage message) {
        if (member == null) {
            return;
        }
        if (message.hasChecksum() && message.getTerm() == log.getCurrentTerm()) {
            checksums.compareChecksum(senderId, message.getChecksum());
        }
        if (message.hasIsInMinority() && message.getTerm() >= log.getCurrentTerm()) {
            checksums.acceptMinorityVerdict(message.getIsInMinority());
            if (checksums.needsRebuild()) {
                // The log cannot undo applied entries, so none may be applied after the last chunk.
                stopMember();
                startStateTransfer(senderId);
                return;
            }
        }
        if (message.hasElectionTrigger() && !checksums.isStateTrusted()) {
            return;
        }
        AppendEntries append = message.getAppend();
        if (!append.getIsLogStart() || message.getTerm() < log.getCurrentTerm() || includes(append.getPrevious())) {
            member.handleMessage(senderId, message);
            return;
        }
        // Without its flow sequence, the rejection shows that this member is alive but causes no immediate retry.
        member.handleMessage(
                senderId,
                message.toBuilder()
                        .setAppend(append.toBuilder().clearFlowSequence())
                        .build());
        startStateTransfer(senderId);
    }

    private void startStateTransfer(int sourceId) {
        if (receiver == null) {
            receiver = new StateReceiver(context, groupId, state, sourceId);
            receiver.start();
        }
    }

    void onDisconnect(int nodeId) {
        if (member != null && Objects.equals(getLeaderId(), nodeId)) {
            member.expireLeader();
        }
    }

    /** Returns this group's part of the next heartbeat to {@code partnerId}, if it has one. */
    @Nullable
    GroupMessage createHeartbeat(int partnerId) {
        GroupMessage heartbeat = createRoleHeartbeat(partnerId);
        StateChecksum checksum = heartbeat == null ? null : state.getChecksum();
        if (heartbeat == null || checksum == null) {
            return heartbeat;
        }
        GroupMessage.Builder builder = heartbeat.toBuilder().setChecksum(checksum);
        if (heartbeat.hasAppend()) {
            checksums.findMinorityVerdict(partnerId).ifPresent(builder::setIsInMinority);
        }
        return builder.build();
    }

    /** Returns the members with which this replica exchanges heartbeats: its followers, or its leader. */
    List<Integer> listPeerIds() {
        Leadership leadership = getLeadership();
        return leadership != null ? leadership.listFollowerIds() : listLeaderId();
    }

    private List<Integer> listLeaderId() {
        Integer leaderId = getLeaderId();
        return leaderId == null ? List.of() : List.of(leaderId);
    }

    private @Nullable GroupMessage createRoleHeartbeat(int partnerId) {
        Leadership leadership = getLeadership();
        if (leadership != null) {
            return leadership.createHeartbeat(partnerId);
        }
        return Objects.equals(getLeaderId(), partnerId)
                ? GroupMessage.newBuilder()
                        .setGroupId(groupId)
                        .setTerm(log.getCurrentTerm())
                        .setIsFollowing(true)
                        .build()
                : null;
    }

    ReplicaReport createReport() {
        return ReplicaReport.newBuilder()
                .setMapEpoch(context.membership.getMap().epoch())
                .setTerm(log.getCurrentTerm())
                .setLast(log.getLastPosition())
                .setApplied(areMembersUnflushed ? AppliedState.getDefaultInstance() : log.getCommittedState())
                .setCode(state.describeCode())
                .addAllVoterIds(listLatestVoterIds())
                .setPendingMembersIndex(findPendingMembersIndex())
                .setHighWaterMark(context.highWaterMarks.getMark(groupId))
                .setCommittedMark(context.highWaterMarks.getCommittedMark(groupId))
                .setHasRecoveredMembers(hasRecoveredMembers)
                .setIsLogComplete(isLogComplete())
                .build();
    }

    private boolean isLogComplete() {
        return restriction.allowsVoteFor(log.getLastPosition())
                && restriction.getLossSuspicion() == LossSuspicion.NO_LOSS;
    }

    ReplicaStatus getStatus() {
        ReplicaStatus.Phase phase;
        List<Integer> awaitedNodeIds = List.of();
        if (member == null) {
            phase = ReplicaStatus.Phase.PROBING;
            awaitedNodeIds = probe == null ? List.of() : probe.listAwaitedNodeIds();
        } else if (getLeaderId() == null) {
            phase = ReplicaStatus.Phase.WITHOUT_LEADER;
            awaitedNodeIds = listLatestVoterIds().stream()
                    .filter(id -> context.membership.isSuspected(id) && !context.isGone(id))
                    .toList();
        } else if (!isCaughtUp() || receiver != null || isDemoted()) {
            phase = ReplicaStatus.Phase.CATCHING_UP;
        } else {
            phase = getLeadership() == null ? ReplicaStatus.Phase.FOLLOWER : ReplicaStatus.Phase.LEADER;
        }
        return new ReplicaStatus(
                groupId,
                phase,
                log.getCurrentTerm(),
                state.getIndex(),
                state.getApplied().getMembers().getVoterIdsList(),
                awaitedNodeIds,
                checksums.retainDivergentPeers(listPeerIds()),
                incompatibility);
    }

    /** Until its promotion, this replica cannot replace either voter. */
    private boolean isDemoted() {
        List<Integer> voterIds = state.getApplied().getMembers().getVoterIdsList();
        return voterIds.size() == 2 && !voterIds.contains(context.nodeId);
    }

    void onTick(boolean isLogFailing) {
        Leadership leadership = getLeadership();
        checksums.onTick(leadership == null ? List.of() : leadership.listFollowerIds());
        if (leadership != null) {
            leadership.setChecksumResults(checksums::isDivergent, checksums::getMatchedIndex);
        }
        try {
            if (member != null) {
                RuntimeException failure = member.getStopCause();
                if (failure != null) {
                    throw failure;
                }
                member.onTick(isLogFailing || !checksums.isStateTrusted());
                log.onTick();
            } else if (!isRestarting && !isLogFailing) {
                reduceBacklog();
            }
            if (!isRestarting) {
                context.highWaterMarks.raiseCommittedMark(groupId, log.getCommittedPosition());
                advanceProbe();
                advanceStateTransfer();
                if (!isLogFailing) {
                    deleteUnusedGeneration();
                }
            }
        } catch (UncheckedIOException failure) {
            stopAfterStorageFailure(failure);
        } catch (IncompatibleCodeException failure) {
            suspendReplica(failure);
        }
        if (receiver != null) {
            receiver.onTick();
        }
    }

    /** Keeps a replica that awaits other members, or that is suspended, from retaining the write-ahead log forever. */
    private void reduceBacklog() {
        if (incompatibility != null) {
            log.discardExpiredBacklog();
            return;
        }
        Clock clock = context.environment.getEventLoop();
        long endNanos = clock.getNanoTime() + BACKLOG_NANOS_PER_TICK;
        while (log.hasEvictedBacklog() && clock.getNanoTime() - endNanos < 0) {
            state.applyEntry(log.loadEntry(state.getIndex() + 1));
        }
    }

    /** The replica then only answers probes, and notices when the group leaves this node. */
    private void suspendReplica(IncompatibleCodeException cause) {
        incompatibility = cause.getMessage();
        LOGGER.error("The replica of groupId={} is suspended: {}", groupId, incompatibility);
        stopMember();
        endStateTransfer();
        probe = null;
        restriction = VoteRestriction.forbidAll();
    }

    private void advanceProbe() {
        if (getLeaderId() != null) {
            leaderlessTicks = 0;
            probe = null;
        } else if (probe == null) {
            boolean isRebuilding = receiver != null && checksums.needsRebuild();
            if (!isRebuilding && ++leaderlessTicks % REPROBE_INTERVAL_TICKS == 0 && needsProbe()) {
                probe = new RecoveryProbe(context, groupId);
            }
        } else if (probe.advance(createReport()) instanceof RecoveryProbe.Decided(ProbeDecision decision)) {
            if (!(decision instanceof ProbeDecision.Resume outcome)) {
                deleteReplica();
            } else if (outcome.bestPosition().getIndex() > 0 || stateMachine.canCreateGroup()) {
                resumeReplica(outcome);
            }
        }
    }

    private boolean needsProbe() {
        return member == null
                || !restriction.allowsVoteFor(log.getLastPosition())
                || !context.getCopysetNodeIds(groupId).contains(context.nodeId)
                || RaftContext.isMajorityGone(context.membership.getMap(), listLatestVoterIds());
    }

    private void deleteReplica() {
        LOGGER.info("Deleting the replica of groupId={}, which has moved to other nodes", groupId);
        probe = null;
        stopMember();
        endStateTransfer();
        isRestarting = true;
        restriction = VoteRestriction.forbidAll();
        context.highWaterMarks.removeMark(groupId);
        context.runInBackground(
                state::deleteAll,
                () -> {
                    log.appendDeletion();
                    isRemoved = true;
                },
                this::stopAfterStorageFailure);
    }

    private void resumeReplica(ProbeDecision.Resume outcome) {
        probe = null;
        stopMember();
        if (incompatibility != null) {
            return;
        }
        state.setMemberCodes(outcome.memberCodes());
        restriction = new VoteRestriction(outcome.bestPosition(), restriction.getLossSuspicion());
        restriction.raiseLossSuspicion(outcome.lossSuspicion());
        context.highWaterMarks.raiseMark(groupId, outcome.bestPosition());
        context.highWaterMarks.raiseCommittedMark(groupId, outcome.bestAppliedPosition());
        log.raiseTerm(outcome.highestTerm());
        if (!state.getApplied().hasMembers()) {
            state.replaceApplied(state.getApplied().toBuilder()
                    .setMembers(outcome.initialMembers())
                    .build());
            areMembersUnflushed = true;
            hasRecoveredMembers = outcome.bestPosition().getIndex() > 0;
        } else if (outcome.isChosenSurvivor() && !context.isGone(context.nodeId)) {
            replaceVoters(outcome.survivingVoterIds());
        }
        if (log.getLastIndex() == 0 && outcome.isInitialMemberMissing()) {
            flushStore(() -> probe = new RecoveryProbe(context, groupId));
        } else {
            restartMember();
        }
    }

    /** Commits the whole log by the operator's decision. The group then grows back into its copyset. */
    private void replaceVoters(List<Integer> voterIds) {
        LossSuspicion suspicion = restriction.getLossSuspicion();
        LOGGER.warn(
                "The majority of groupId={} is lost; it resumes from this replica at index={} with voterIds={} and {}",
                groupId,
                log.getLastIndex(),
                voterIds,
                suspicion);
        endStateTransfer();
        log.raiseTerm(log.getCurrentTerm() + 1);
        RaftEntry.Builder entry = RaftEntry.newBuilder().setTerm(log.getCurrentTerm());
        log.appendEntry(entry.setIndex(log.getLastIndex() + 1)
                .setTermStart(TermStart.newBuilder()
                        .setFollowsPossibleLoss(suspicion != LossSuspicion.NO_LOSS)
                        .setHasLostMajority(suspicion == LossSuspicion.EVIDENT_LOSS))
                .build());
        log.appendEntry(entry.setIndex(log.getLastIndex() + 1)
                .setMembers(GroupMembers.newBuilder().addAllVoterIds(voterIds))
                .build());
        log.listUnappliedEntries().forEach(state::applyEntry);
        restriction.clearLossSuspicion();
    }

    private void advanceStateTransfer() {
        AppliedState copy = receiver == null ? null : receiver.getCopiedState();
        if (receiver != null && receiver.isCancelled()) {
            endStateTransfer();
        } else if (copy != null && !isRestarting) {
            if (checksums.needsRebuild() && copy.getIndex() >= state.getIndex()) {
                installCopy(copy);
                checksums.reportRebuild();
            } else if (!includes(GroupLog.createPosition(copy.getTerm(), copy.getIndex()))) {
                installCopy(copy);
            }
            endStateTransfer();
        }
    }

    /** Without a running member, the next probe flushes the store and starts one. */
    private void installCopy(AppliedState copy) {
        boolean hasMember = member != null;
        stopMember();
        state.replaceApplied(copy);
        log.alignWithState();
        if (hasMember) {
            restartMember();
        }
    }

    private void endStateTransfer() {
        if (receiver != null) {
            receiver.cancel();
            receiver = null;
            isUnusedGenerationDirty = true;
        }
    }

    /** The writes of a later transfer follow the deletion, because they run on the same thread. */
    private void deleteUnusedGeneration() {
        if (isUnusedGenerationDirty && receiver == null) {
            isUnusedGenerationDirty = false;
            int generation = 1 - state.getApplied().getGeneration();
            context.runInBackground(
                    () -> state.deleteGeneration(generation), () -> {}, _ -> isUnusedGenerationDirty = true);
        }
    }

    /** Flushes the store first: the log cannot reproduce a change that was made outside it. */
    private void restartMember() {
        flushStore(() -> {
            member = new GroupMember(context, groupId, log, state, restriction);
            member.start(context.leaderPlacement.getPreferredLeaderId(groupId) == context.nodeId);
        });
    }

    private void flushStore(Runnable onFlushed) {
        isRestarting = true;
        context.runInBackground(
                context.environment.getKeyValueStore()::flush,
                () -> {
                    isRestarting = false;
                    areMembersUnflushed = false;
                    onFlushed.run();
                },
                this::stopAfterStorageFailure);
    }

    private void stopMember() {
        GroupMember runningMember = member;
        if (runningMember != null) {
            member = null;
            runningMember.stop();
        }
    }

    /** A state transfer continues. The next probe starts the member again from the last entry that it applied. */
    private void stopAfterStorageFailure(Throwable failure) {
        LOGGER.error("The replica of groupId={} pauses because its store failed: {}", groupId, failure.toString());
        stopMember();
        log.alignWithState();
        probe = null;
        isRestarting = false;
    }

    private boolean includes(LogPosition committedPosition) {
        return committedPosition.getIndex() <= state.getIndex() || log.contains(committedPosition);
    }

    private long findPendingMembersIndex() {
        return log.listUncommittedEntries().stream()
                .filter(entry -> entry.hasMembers() && !entry.getMembers().getIsDemotion())
                .mapToLong(RaftEntry::getIndex)
                .max()
                .orElse(0);
    }

    private List<Integer> listLatestVoterIds() {
        return log.listUncommittedEntries().reversed().stream()
                .filter(RaftEntry::hasMembers)
                .map(RaftEntry::getMembers)
                .findFirst()
                .orElse(log.getCommittedState().getMembers())
                .getVoterIdsList();
    }
}
