package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.raft.proto.GroupMembers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Plans the next membership entry of a group, as a pure function. The leader never removes itself.
 *
 * <p>A new node joins as a learner and becomes a voter when it has caught up. Only then the most silent old voter
 * leaves.
 *
 * <p>While a member is absent, the other two commit a <b>demotion</b>, after which every commit and election needs
 * both. Either can then restart without the absent member (I11). Before any voter is added, the same two commit a
 * <b>marker</b>: the same members, but no demotion. A promotion takes effect when it is appended, so it can commit
 * without one of the two, and that one would otherwise still vouch for the demotion.
 */
record MemberChanges(GroupMembers members, Copyset copyset, int leaderId, Followers followers) {
    /** The leader's view of the other members. */
    interface Followers {
        /** Whether the follower acknowledges entries, however far it lags. */
        boolean isReplicating(int followerId);

        /** Whether the follower acknowledges entries, and is close to the end of the log. */
        boolean isCaughtUp(int followerId);

        /** Whether the follower acknowledges entries, and both it and the leader have synced every committed one. */
        boolean isCurrent(int followerId);

        /** Whether the leader and {@code partnerId} should do without the follower's vote. */
        boolean isAbsent(int followerId, int partnerId);

        int getSilentTicks(int followerId);
    }

    /** Returns {@code members} if nothing is to be changed. */
    GroupMembers planNextMembers() {
        List<Integer> voterIds = new ArrayList<>(members.getVoterIdsList());
        if (voterIds.size() > copyset.nodeIds().size()) {
            listOtherVoterIds().stream()
                    .filter(id -> !copyset.nodeIds().contains(id))
                    .max(Comparator.comparingInt(followers::getSilentTicks))
                    .ifPresent(voterIds::remove);
            return createMembers(voterIds, /* isDemotion= */ false);
        }
        Optional<Integer> promotedId =
                members.getLearnerIdsList().stream().filter(this::canPromote).findFirst();
        if (members.getIsDemotion()) {
            // A marker that cannot commit would make the other voter await the learner at its restart.
            boolean isMarkerDue =
                    promotedId.isPresent() && listOtherVoterIds().stream().allMatch(followers::isCurrent);
            return createMembers(voterIds, /* isDemotion= */ !isMarkerDue);
        }
        Optional<Integer> partnerId =
                listOtherVoterIds().stream().filter(this::canDemoteWith).findFirst();
        if (partnerId.isPresent()) {
            voterIds.retainAll(List.of(leaderId, partnerId.get()));
            return createMembers(voterIds, /* isDemotion= */ true);
        }
        promotedId.ifPresent(voterIds::add);
        return createMembers(voterIds, /* isDemotion= */ false);
    }

    /** A slow member may never come close to the end of the log, and two of three voters beat two of two. */
    private boolean canPromote(int learnerId) {
        boolean isReturning = members.getVoterIdsCount() == 2 && !copyset.isMoveTarget(learnerId);
        return copyset.nodeIds().contains(learnerId)
                && (isReturning ? followers.isReplicating(learnerId) : followers.isCaughtUp(learnerId));
    }

    /**
     * The third voter and the third member differ while a slot moves. A live source keeps its vote for an absent
     * target, but not for another absent member: that move could not end.
     */
    private boolean canDemoteWith(int partnerId) {
        List<Integer> pairIds = List.of(leaderId, partnerId);
        if (!copyset.nodeIds().containsAll(pairIds) || !followers.isCurrent(partnerId)) {
            return false;
        }
        int memberId = findThirdId(copyset.nodeIds(), pairIds).orElseThrow();
        int voterId = findThirdId(members.getVoterIdsList(), pairIds).orElse(memberId);
        return followers.isAbsent(voterId, partnerId)
                || (!copyset.isMoveTarget(memberId) && followers.isAbsent(memberId, partnerId));
    }

    private static Optional<Integer> findThirdId(List<Integer> nodeIds, List<Integer> pairIds) {
        return nodeIds.stream().filter(id -> !pairIds.contains(id)).findFirst();
    }

    private List<Integer> listOtherVoterIds() {
        return members.getVoterIdsList().stream().filter(id -> id != leaderId).toList();
    }

    private GroupMembers createMembers(List<Integer> voterIds, boolean isDemotion) {
        return GroupMembers.newBuilder()
                .addAllVoterIds(voterIds)
                .addAllLearnerIds(copyset.nodeIds().stream()
                        .filter(id -> !voterIds.contains(id))
                        .toList())
                .setIsDemotion(isDemotion)
                .build();
    }
}
