package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.raft.group.FollowerProgress.Contact;
import io.stageflow.cluster.raft.proto.AppendEntries;
import io.stageflow.cluster.raft.proto.AppendResult;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.LeaderTime;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.Witnesses;
import io.stageflow.cluster.raft.wal.GroupLog;
import io.stageflow.cluster.raft.wal.GroupState;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A member's duties during one term as leader. MicroRaft decides when a follower gets a request and what is committed;
 * this class fills the request from the {@link GroupLog}, which reaches much further back than MicroRaft's log. Owned
 * by the event loop.
 */
public final class Leadership {
    final WriteSetSender writeSets;
    private final RaftContext context;
    private final int groupId;
    private final GroupLog log;
    private final MicroRaftNode node;
    private final MicroRaftNode.LeaderTerm term;
    private final FollowerBatching batching;
    private final FollowerProgress followers;
    private final MemberController members;
    private final LeadershipTransfer transfer;
    private final OperationDeadlines deadlines;
    private IntPredicate isDivergent = _ -> false;
    private long uncommittedBytes;

    Leadership(RaftContext context, int groupId, GroupLog log, GroupState state, MicroRaftNode node) {
        this.context = context;
        this.groupId = groupId;
        this.log = log;
        this.node = node;
        this.term = node.getLeaderTerm();
        this.writeSets = new WriteSetSender(context, state);
        this.batching = new FollowerBatching(context, log, node, this::sendWithheldRequests);
        this.followers = new FollowerProgress(context, node, batching);
        this.members = new MemberController(context, groupId, log, state, node, this::isCaughtUp);
        this.transfer = new LeadershipTransfer(context.environment.getEventLoop());
        // The clock of a suspended machine stops, so the deadlines of an earlier term are invalid.
        this.deadlines = new OperationDeadlines(
                context.environment.getEventLoop(), context.membership.getIncarnation() + log.getCurrentTerm());
    }

    public LeaderTime getTime() {
        return deadlines.getTime();
    }

    /** Returns whether the operation may become the next entry, and reserves its capacity if so. */
    boolean admitOperation(int operationSizeBytes, @Nullable LeaderTime deadline) {
        if ((deadline != null && !deadlines.isInFuture(deadline)) || !reserveCapacity(operationSizeBytes)) {
            return false;
        }
        if (deadline != null) {
            deadlines.recordEntry(log.getLastIndex() + 1, deadline, getCommitIndex());
        }
        return true;
    }

    /** Whether an operation may still commit although its caller has reported a failure. No query may precede it. */
    boolean hasExpiredOperation() {
        return deadlines.hasExpiredEntry(getCommitIndex());
    }

    boolean isCurrent() {
        return term.isCurrent();
    }

    private boolean reserveCapacity(int operationSizeBytes) {
        if (transfer.isActive()
                || members.isPromotionWaiting()
                || uncommittedBytes > context.getGroupBudgetBytes()
                || log.getLastIndex() - getCommitIndex() >= GroupLog.MAX_BATCH_ENTRY_COUNT) {
            return false;
        }
        uncommittedBytes += operationSizeBytes;
        batching.recordOperation(operationSizeBytes);
        return true;
    }

    void releaseCapacity(int operationSizeBytes) {
        uncommittedBytes -= operationSizeBytes;
    }

    /**
     * Counts the leader's own copy of its log toward a commit after the next fsync. Followers get the entries
     * meanwhile, and two of them can commit without it.
     */
    void acknowledgeWhenDurable() {
        long index = log.getLastIndex();
        log.runWhenDurable(() -> {
            if (isCurrent()) {
                members.recordDurableIndex(index);
                term.acknowledgeDurableIndex(index);
                continueAfterCommit();
            }
        });
    }

    /** Returns the last index that every follower has. */
    long getReplicatedIndex() {
        return term.getReplicatedIndex();
    }

    public List<Integer> listFollowerIds() {
        return node.listOtherMemberIds();
    }

    /**
     * Returns the heartbeat for {@code followerId}, or null if it is not a member. Waiting writes follow in a request
     * of their own, which shares the socket write and keeps the heartbeat small.
     */
    public @Nullable GroupMessage createHeartbeat(int followerId) {
        if (!term.hasFollower(followerId)) {
            return null;
        }
        long matchIndex = term.getMatchIndex(followerId);
        LogPosition previous =
                matchIndex < log.getBaseIndex() ? LogPosition.getDefaultInstance() : log.getPosition(matchIndex);
        GroupMessage heartbeat =
                createRequest(followerId, AppendEntries.newBuilder().setPrevious(previous));
        if (writeSets.hasWrites(followerId, previous.getIndex())) {
            sendRequest(followerId, AppendEntries.newBuilder().setPrevious(previous));
        }
        return heartbeat;
    }

    void sendEntries(int followerId, long querySequence, long flowSequence) {
        long nextIndex = term.getNextIndex(followerId);
        Contact contact = followers.getContact(followerId);
        if (contact.retransmissionTicks > 0 && context.health.isAvoided(followerId)) {
            // MicroRaft asks again when its backoff ends.
            return;
        }
        if (followers.withholdRequest(followerId)) {
            term.cancelBackoff(followerId);
            return;
        }
        batching.recordRequest(followerId);
        contact.sentQuerySequence = querySequence;
        contact.isCatchingUp = false;
        contact.sentIndex = 0;
        contact.retransmissionTicks = FollowerProgress.SLOW_RETRANSMISSION_TICKS;
        int maxSizeBytes = FollowerProgress.MAX_BATCH_SIZE_BYTES;
        long baseIndex = nextIndex == 1 && prefersStateTransfer(followerId)
                ? Math.max(1, log.getBaseIndex())
                : log.getBaseIndex();
        AppendEntries.Builder request = AppendEntries.newBuilder()
                .setPrevious(log.getPosition(Math.max(nextIndex - 1, baseIndex)))
                .setIsLogStart(nextIndex <= baseIndex)
                .setQuerySequence(querySequence)
                .setFlowSequence(flowSequence);
        if (request.getIsLogStart()
                || nextIndex > log.getLastIndex()
                || contact.hasEntriesInFlight
                || contact.isReading) {
            sendRequest(followerId, request);
        } else if (log.isCached(nextIndex)) {
            sendBatch(followerId, request, log.getCachedBatch(nextIndex, maxSizeBytes));
        } else {
            contact.isReading = true;
            Consumer<List<RaftEntry>> onRead = entries -> {
                contact.isReading = false;
                if (entries.isEmpty()) {
                    log.discardThrough(nextIndex);
                } else if (isCurrent()) {
                    sendBatch(followerId, request, entries);
                }
            };
            Futures.handleResult(
                    context.environment, log.readBatch(nextIndex, maxSizeBytes), onRead, _ -> onRead.accept(List.of()));
        }
    }

    /**
     * Applying a long log would occupy a new member's event loop for seconds. A state transfer is paced, and runs in
     * the background.
     */
    private boolean prefersStateTransfer(int followerId) {
        return getCommitIndex() > GroupLog.MAX_BATCH_ENTRY_COUNT && !node.isVoter(followerId);
    }

    private void sendBatch(int followerId, AppendEntries.Builder request, List<RaftEntry> entries) {
        Contact contact = followers.getContact(followerId);
        contact.hasEntriesInFlight = true;
        contact.sentIndex = entries.getLast().getIndex();
        contact.isCatchingUp = contact.sentIndex < log.getLastIndex();
        sendRequest(followerId, request.addAllEntries(entries));
    }

    /**
     * Returns the healthy voters that each form a majority with this leader, or null if there is none or the voters are
     * changing. See {@link WitnessChecks}.
     */
    public @Nullable Witnesses findWitnesses() {
        if (!isSettled()) {
            return null;
        }
        Witnesses.Builder witnesses = Witnesses.newBuilder().setTerm(log.getCurrentTerm());
        for (int voterId : node.listOtherVoterIds()) {
            if (node.hasMajority(id -> id == voterId)
                    && !context.health.isAvoided(voterId)
                    && !context.isGone(voterId)) {
                witnesses.addNodeIds(voterId);
            }
        }
        return witnesses.getNodeIdsCount() > 0 ? witnesses.build() : null;
    }

    /** MicroRaft confirms queries with its next append request, which a busy follower gets late. */
    void sendQueryChecks() {
        if (!isCurrent() || !term.hasPendingQueries()) {
            return;
        }
        long querySequence = term.getQuerySequence();
        for (int followerId : listFollowerIds()) {
            Contact contact = followers.getContact(followerId);
            if (contact.sentQuerySequence < querySequence && !followers.isSpared(followerId)) {
                contact.sentQuerySequence = querySequence;
                context.sendMessage(
                        followerId, createMessage().setQueryCheck(querySequence).build());
            }
        }
    }

    void handleResponse(int followerId, GroupMessage message) {
        if (message.getTerm() > log.getCurrentTerm()) {
            node.becomeFollower(message.getTerm());
        } else if (term.hasFollower(followerId) && message.getTerm() == log.getCurrentTerm()) {
            members.recordResponse(followerId, message, followers.awaitsBatch(followerId));
            if (message.hasAppendResult()) {
                handleResult(followerId, message);
                sendQueryChecks();
            } else if (message.hasQueryConfirmation()) {
                term.confirmQueries(followerId, message.getQueryConfirmation());
                sendQueryChecks();
            } else if (getCommitIndex() == log.getLastIndex() || followers.awaitsBatch(followerId)) {
                // Heartbeats keep only an idle leader: one whose entries do not commit steps down.
                followers.getContact(followerId).silentTicks = 0;
            } else if (context.health.isSlow(followerId) && !context.health.isLocalNodeSlow()) {
                // Another leader would wait for the same follower.
                followers.capSilence(followerId);
            }
        }
    }

    private void handleResult(int followerId, GroupMessage message) {
        Contact contact = followers.getContact(followerId);
        contact.silentTicks = 0;
        AppendResult result = message.getAppendResult();
        // The answer to an earlier request must not start a second series of requests to a slow follower.
        if (!context.health.isAvoided(followerId) || !result.getIsSuccess() || result.getIndex() >= contact.sentIndex) {
            contact.hasEntriesInFlight = false;
            contact.retransmissionTicks = 0;
            if (context.health.isAvoided(followerId)) {
                // MicroRaft may be waiting for the answer to a retransmission that was not sent.
                term.cancelBackoff(followerId);
            }
        }
        if (result.getIsSuccess()) {
            // After a state transfer, the follower has applied entries that this leader never sent to it.
            long appliedIndex = Math.min(result.getRetryIndex() - 1, getCommitIndex());
            node.api.handle(MicroRaftCodec.decodeMessage(
                    followerId,
                    appliedIndex <= result.getIndex()
                            ? message
                            : message.toBuilder()
                                    .setAppendResult(result.toBuilder().setIndex(appliedIndex))
                                    .build()));
        } else {
            // MicroRaft would step back one entry per round trip, and never below the match index, which a follower
            // with an old disk needs.
            if (result.getIndex() == term.getNextIndex(followerId)
                    && result.getRetryIndex() < term.getNextIndex(followerId)) {
                term.rewindFollower(followerId, result.getRetryIndex());
            }
            node.api.handle(MicroRaftCodec.decodeMessage(
                    followerId,
                    message.toBuilder()
                            .setAppendResult(result.toBuilder().clearIndex())
                            .build()));
        }
        if (isCurrent()) {
            if (term.getMatchIndex(followerId) > term.getReplicatedIndex()) {
                batching.recordFirstAcknowledgment(followerId);
            }
            if (term.getMatchIndex(followerId) < log.getLastIndex()) {
                term.sendEntries(followerId);
            }
            continueAfterCommit();
        }
    }

    /** Whether a majority of the voters has answered recently. */
    boolean hasQuorum() {
        return followers.hasQuorum(transfer.isActive());
    }

    void onTick() {
        followers.onTick();
        List<Integer> followerIds = listFollowerIds();
        boolean isSettled = isSettled() && !transfer.isActive();
        batching.onTick(followerIds, isSettled);
        writeSets.onTick(followerIds, isSettled, batching::isBatched);
        members.onTick();
        sendWithheldRequests();
        sendQueryChecks();
        if (transfer.isActive()) {
            transfer.onTick();
        } else {
            changeMembers();
        }
    }

    /** Sends those that need not wait any longer. */
    private void sendWithheldRequests() {
        for (int followerId : isCurrent() ? listFollowerIds() : List.<Integer>of()) {
            if (followers.getContact(followerId).withheldSecond != null) {
                term.sendEntries(followerId);
            }
        }
    }

    /**
     * A follower for which {@code isDivergent} holds has another state, and is no target of a transfer. See
     * {@link WriteSetSender#matchedIndexes} for the other argument.
     */
    public void setChecksumResults(IntPredicate isDivergent, IntToLongFunction matchedIndexes) {
        writeSets.matchedIndexes = matchedIndexes;
        this.isDivergent = isDivergent;
    }

    /** Whether {@code followerId} is a live voter that could take over without a long catch-up. */
    boolean canTransferTo(int followerId) {
        return transfer.canStart()
                && isSettled()
                && node.isVoter(followerId)
                && isCaughtUp(followerId)
                && !isDivergent.test(followerId);
    }

    /** Refuses operations for a short time, and tells {@code followerId} to campaign once it has the whole log. */
    void transferTo(int followerId) {
        transfer.startAttempt(followerId);
        batching.pause();
        sendWithheldRequests();
        continueTransfer();
    }

    /** Whether {@code followerId} is a voter whose missing entries are known, and fit one request. */
    boolean canAbdicateTo(int followerId) {
        if (!term.hasFollower(followerId) || !node.isVoter(followerId) || isDivergent.test(followerId)) {
            return false;
        }
        long matchIndex = term.getMatchIndex(followerId);
        return matchIndex > 0
                && (matchIndex == log.getLastIndex()
                        || (log.isCached(matchIndex + 1)
                                && listMissingEntries(followerId).getLast().getIndex() == log.getLastIndex()));
    }

    /**
     * Sends the followers their missing entries, asks {@code targetId} to campaign, and steps down. Unlike a transfer,
     * this waits for no answer, which a starved node would read late. The pending requests fail.
     */
    void abdicateTo(int targetId) {
        // The target may have lost its CPU at the same time. The other follower must then be able to win.
        for (int followerId : listFollowerIds()) {
            if (canAbdicateTo(followerId)) {
                sendRequest(
                        followerId,
                        AppendEntries.newBuilder()
                                .setPrevious(log.getPosition(term.getMatchIndex(followerId)))
                                .addAllEntries(listMissingEntries(followerId)));
            }
        }
        sendElectionTrigger(targetId);
        node.becomeFollower(log.getCurrentTerm());
    }

    private List<RaftEntry> listMissingEntries(int followerId) {
        return log.getCachedBatch(term.getMatchIndex(followerId) + 1, FollowerProgress.MAX_BATCH_SIZE_BYTES);
    }

    private void sendElectionTrigger(int followerId) {
        context.sendMessage(
                followerId,
                createMessage().setElectionTrigger(log.getLastPosition()).build());
    }

    private void continueTransfer() {
        Integer transferTargetId = transfer.getTargetId();
        if (transferTargetId == null || getCommitIndex() < log.getLastIndex()) {
            return;
        }
        if (term.hasFollower(transferTargetId) && term.getMatchIndex(transferTargetId) == log.getLastIndex()) {
            // A follower that has timed out ignores the trigger until it hears from its leader again.
            context.sendMessage(transferTargetId, Objects.requireNonNull(createHeartbeat(transferTargetId)));
            sendElectionTrigger(transferTargetId);
            transfer.onElectionTriggered(context.health.isLocalNodeSlow());
        }
    }

    private void changeMembers() {
        if (isSettled() && members.changeMembers()) {
            followers.retainContacts(listFollowerIds());
        }
    }

    /** Resumes what waits for the whole log to commit. */
    private void continueAfterCommit() {
        batching.onCommit();
        continueTransfer();
        if (members.isPromotionWaiting() && !transfer.isActive()) {
            changeMembers();
        }
    }

    /** Whether this term has committed an entry and no membership change is pending. */
    private boolean isSettled() {
        return log.getPosition(getCommitIndex()).getTerm() == log.getCurrentTerm()
                && node.api.getEffectiveMembers().getLogIndex() <= getCommitIndex();
    }

    private boolean isCaughtUp(int followerId) {
        return term.hasFollower(followerId)
                && term.getMatchIndex(followerId) > Math.max(0, getCommitIndex() - GroupLog.MAX_BATCH_ENTRY_COUNT)
                && followers.isLive(followerId);
    }

    private long getCommitIndex() {
        return node.getCommitIndex();
    }

    private void sendRequest(int followerId, AppendEntries.Builder request) {
        writeSets.attachWrites(followerId, request.getPrevious().getIndex() + request.getEntriesCount(), request);
        context.sendMessage(followerId, createRequest(followerId, request));
    }

    private GroupMessage createRequest(int followerId, AppendEntries.Builder request) {
        return createMessage()
                .setAppend(request.setCommitIndex(writeSets.limitCommitIndex(followerId, getCommitIndex())))
                .build();
    }

    private GroupMessage.Builder createMessage() {
        return GroupMessage.newBuilder().setGroupId(groupId).setTerm(log.getCurrentTerm());
    }
}
