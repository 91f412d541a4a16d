package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.GroupMembers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/** Plans the membership entries that move a group to its copyset. */
final class MemberChanges {
    private MemberChanges() {}

    /**
     * Returns the members after one step toward {@code copyset}. A new node joins as a learner and becomes a voter when
     * it has caught up, and only then the most silent old voter leaves. The leader never removes itself.
     */
    static GroupMembers planNextMembers(
            GroupMembers members,
            List<Integer> copyset,
            int leaderId,
            Predicate<Integer> isCaughtUp,
            Comparator<Integer> silenceOrder) {
        List<Integer> voters = new ArrayList<>(members.getVoterIdsList());
        if (voters.size() > copyset.size()) {
            voters.stream()
                    .filter(id -> id != leaderId && !copyset.contains(id))
                    .max(silenceOrder)
                    .ifPresent(voters::remove);
        } else {
            members.getLearnerIdsList().stream()
                    .filter(copyset::contains)
                    .filter(isCaughtUp)
                    .findFirst()
                    .ifPresent(voters::add);
        }
        return GroupMembers.newBuilder()
                .addAllVoterIds(voters)
                .addAllLearnerIds(
                        copyset.stream().filter(id -> !voters.contains(id)).toList())
                .build();
    }
}
