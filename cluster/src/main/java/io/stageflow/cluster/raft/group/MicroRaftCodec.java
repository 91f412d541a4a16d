package io.stageflow.cluster.raft.group;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.stageflow.cluster.raft.proto.AppendEntries;
import io.stageflow.cluster.raft.proto.AppendResult;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.Candidacy;
import io.stageflow.cluster.raft.proto.GroupMembers;
import io.stageflow.cluster.raft.proto.GroupMessage;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.Vote;
import io.stageflow.cluster.raft.wal.GroupLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between MicroRaft's model objects and the messages of {@code raft.proto}. */
final class MicroRaftCodec {
    private static final RaftModelFactory FACTORY = MicroRaftNode.MODEL_FACTORY;

    /** A member's id is its node id. */
    record Endpoint(int nodeId) implements RaftEndpoint {
        @Override
        public Object getId() {
            return nodeId;
        }
    }

    /**
     * Carries an entry's content through MicroRaft to the {@link GroupLog}. It is empty afterwards, because MicroRaft
     * bounds its own log by count and not by bytes.
     */
    static final class EntryContent {
        private @Nullable RaftEntry entry;

        EntryContent(RaftEntry entry) {
            this.entry = entry;
        }

        RaftEntry takeEntry() {
            RaftEntry result = Objects.requireNonNull(entry);
            entry = null;
            return result;
        }
    }

    /**
     * Carries a membership entry through MicroRaft, which reads the endpoint and mode only to terminate a member that
     * applies its own removal. A member that was added again would terminate on that old entry, so no change is
     * presented as a removal.
     */
    private record MembersContent(RaftEntry entry, RaftGroupMembersView view) implements UpdateRaftGroupMembersOp {
        @Override
        public Collection<RaftEndpoint> getMembers() {
            return view.getMembers();
        }

        @Override
        public Collection<RaftEndpoint> getVotingMembers() {
            return view.getVotingMembers();
        }

        @Override
        public RaftEndpoint getEndpoint() {
            return getMembers().iterator().next();
        }

        @Override
        public MembershipChangeMode getMode() {
            return MembershipChangeMode.ADD_LEARNER;
        }
    }

    private MicroRaftCodec() {}

    static int getNodeId(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).nodeId();
    }

    static RaftEntry encodeEntry(LogEntry entry) {
        RaftEntry content = entry.getOperation() instanceof MembersContent change
                ? change.entry()
                : ((EntryContent) entry.getOperation()).takeEntry();
        return content.getIndex() != 0
                ? content
                : content.toBuilder()
                        .setIndex(entry.getIndex())
                        .setTerm(entry.getTerm())
                        .build();
    }

    static Object decodeOperation(RaftEntry entry) {
        return entry.hasMembers()
                ? new MembersContent(entry, decodeMembers(entry.getMembers(), 0))
                : new EntryContent(entry);
    }

    /**
     * Returns the state from which a member starts: an empty snapshot that stands for {@code applied}, and the entries
     * after it. The member counts as having voted in {@code term}, so votes need not be stored.
     */
    static RestoredRaftState createRestoredState(int nodeId, int term, AppliedState applied, List<RaftEntry> entries) {
        Endpoint self = new Endpoint(nodeId);
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(self)
                        .setVoting(applied.getMembers().getVoterIdsList().contains(nodeId))
                        .build(),
                decodeMembers(applied.getMembers(), 0),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(term)
                        .setVotedFor(self)
                        .build(),
                FACTORY.createSnapshotEntryBuilder()
                        .setIndex(applied.getIndex())
                        .setTerm(applied.getTerm())
                        .setSnapshotChunks(List.of())
                        .setGroupMembersView(decodeMembers(applied.getMembers(), applied.getMembersIndex()))
                        .build(),
                decodeEntries(entries));
    }

    /** Encodes a message of a follower or a candidate. {@link Leadership} builds those of a leader. */
    static GroupMessage.Builder encodeMessage(RaftMessage message) {
        GroupMessage.Builder result = GroupMessage.newBuilder()
                .setGroupId((Integer) message.getGroupId())
                .setTerm(message.getTerm());
        return switch (message) {
            case AppendEntriesSuccessResponse response ->
                result.setAppendResult(AppendResult.newBuilder()
                        .setIsSuccess(true)
                        .setIndex(response.getLastLogIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
            case AppendEntriesFailureResponse response ->
                result.setAppendResult(AppendResult.newBuilder()
                        .setIndex(response.getExpectedNextIndex())
                        .setQuerySequence(response.getQuerySequenceNumber())
                        .setFlowSequence(response.getFlowControlSequenceNumber()));
            case PreVoteRequest request ->
                result.setPreVoteRequest(GroupLog.createPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> result.setPreVote(Vote.newBuilder().setIsGranted(response.isGranted()));
            case VoteRequest request ->
                result.setVoteRequest(Candidacy.newBuilder()
                        .setLast(GroupLog.createPosition(request.getLastLogTerm(), request.getLastLogIndex()))
                        .setIsSticky(request.isSticky()));
            case VoteResponse response -> result.setVote(Vote.newBuilder().setIsGranted(response.isGranted()));
            default -> throw new IllegalArgumentException("Cannot encode message=" + message);
        };
    }

    static RaftMessage decodeMessage(int senderId, GroupMessage message) {
        Endpoint sender = new Endpoint(senderId);
        Integer groupId = message.getGroupId();
        int term = message.getTerm();
        AppendEntries append = message.getAppend();
        AppendResult result = message.getAppendResult();
        Candidacy candidacy = message.getVoteRequest();
        return switch (message.getContentCase()) {
            case APPEND ->
                FACTORY.createAppendEntriesRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setPreviousLogTerm(append.getPrevious().getTerm())
                        .setPreviousLogIndex(append.getPrevious().getIndex())
                        .setLogEntries(decodeEntries(append.getEntriesList()))
                        .setCommitIndex(append.getCommitIndex())
                        .setQuerySequenceNumber(append.getQuerySequence())
                        .setFlowControlSequenceNumber(append.getFlowSequence())
                        .build();
            case APPEND_RESULT ->
                result.getIsSuccess()
                        ? FACTORY.createAppendEntriesSuccessResponseBuilder()
                                .setGroupId(groupId)
                                .setSender(sender)
                                .setTerm(term)
                                .setLastLogIndex(result.getIndex())
                                .setQuerySequenceNumber(result.getQuerySequence())
                                .setFlowControlSequenceNumber(result.getFlowSequence())
                                .build()
                        : FACTORY.createAppendEntriesFailureResponseBuilder()
                                .setGroupId(groupId)
                                .setSender(sender)
                                .setTerm(term)
                                .setExpectedNextIndex(result.getIndex())
                                .setQuerySequenceNumber(result.getQuerySequence())
                                .setFlowControlSequenceNumber(result.getFlowSequence())
                                .build();
            case PRE_VOTE_REQUEST ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(message.getPreVoteRequest().getTerm())
                        .setLastLogIndex(message.getPreVoteRequest().getIndex())
                        .build();
            case PRE_VOTE ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(message.getPreVote().getIsGranted())
                        .build();
            case VOTE_REQUEST ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(candidacy.getLast().getTerm())
                        .setLastLogIndex(candidacy.getLast().getIndex())
                        .setSticky(candidacy.getIsSticky())
                        .build();
            case VOTE ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setGranted(message.getVote().getIsGranted())
                        .build();
            case ELECTION_TRIGGER ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(groupId)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(message.getElectionTrigger().getTerm())
                        .setLastLogIndex(message.getElectionTrigger().getIndex())
                        .build();
            case IS_FOLLOWING, QUERY_CHECK, QUERY_CONFIRMATION, CONTENT_NOT_SET ->
                throw new IllegalArgumentException("Cannot decode content=" + message.getContentCase());
        };
    }

    private static List<LogEntry> decodeEntries(List<RaftEntry> entries) {
        List<LogEntry> result = new ArrayList<>(entries.size());
        for (RaftEntry entry : entries) {
            result.add(FACTORY.createLogEntryBuilder()
                    .setIndex(entry.getIndex())
                    .setTerm(entry.getTerm())
                    .setOperation(decodeOperation(entry))
                    .build());
        }
        return result;
    }

    private static RaftGroupMembersView decodeMembers(GroupMembers members, long index) {
        Stream<Integer> memberIds =
                Stream.concat(members.getVoterIdsList().stream(), members.getLearnerIdsList().stream());
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(memberIds.<RaftEndpoint>map(Endpoint::new).toList())
                .setVotingMembers(members.getVoterIdsList().stream()
                        .<RaftEndpoint>map(Endpoint::new)
                        .toList())
                .build();
    }
}
