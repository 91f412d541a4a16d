package io.stageflow.cluster.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.raft.proto.GroupMembers;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 leads. Each digit is a node id, members are {@code VOTERS/LEARNERS}, and {@code !} marks a demotion. */
class MemberChangesTest {
    private record Followers(String absentIds, String laggingIds) implements MemberChanges.Followers {
        @Override
        public boolean isReplicating(int followerId) {
            return !parseIds(absentIds).contains(followerId);
        }

        @Override
        public boolean isCaughtUp(int followerId) {
            return isReplicating(followerId) && !parseIds(laggingIds).contains(followerId);
        }

        @Override
        public boolean isCurrent(int followerId) {
            return isCaughtUp(followerId);
        }

        @Override
        public boolean isAbsent(int followerId, int partnerId) {
            return !isReplicating(followerId);
        }

        @Override
        public int getSilentTicks(int followerId) {
            return isReplicating(followerId) ? 0 : 100;
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource(useHeadersInDisplayName = true, textBlock = """
            name,                                     members, copyset, target, absent, lagging, expected
            healthy,                                  123/,    123,     ,       '',     '',      123/
            lagging voter,                            123/,    123,     ,       '',     3,       123/
            absent voter,                             123/,    123,     ,       3,      '',      12/3!
            absent voter and lagging partner,         123/,    123,     ,       3,      2,       123/
            two absent voters,                        123/,    123,     ,       23,     '',      123/
            still absent,                             12/3!,   123,     ,       3,      '',      12/3!
            marker at the return,                     12/3!,   123,     ,       '',     '',      12/3
            marker for a slow member,                 12/3!,   123,     ,       '',     3,       12/3
            no marker without the partner,            12/3!,   123,     ,       2,      '',      12/3!
            promotion after the marker,               12/3,    123,     ,       '',     '',      123/
            absent again after the marker,            12/3,    123,     ,       3,      '',      12/3!
            replacement keeps the demotion,           12/3!,   124,     4,      3,      4,       12/4!
            target catches up before the marker,      12/4!,   124,     4,      3,      4,       12/4!
            marker for a target,                      12/4!,   124,     4,      3,      '',      12/4
            target joins three voters,                123/4,   124,     4,      '',     '',      1234/
            source leaves four voters,                1234/,   124,     4,      '',     '',      124/
            absent source,                            123/4,   124,     4,      3,      4,       12/4!
            live source stays for an absent target,   123/4,   124,     4,      4,      '',      123/4
            live source leaves for an absent member,  134/2,   124,     4,      2,      '',      14/2!
            """)
    void plansOneStep(
            String name,
            String members,
            String memberIds,
            Integer targetId,
            String absentIds,
            String laggingIds,
            String expected) {
        Copyset copyset = new Copyset(
                0, parseIds(memberIds), targetId == null ? null : new Copyset.Move(List.of(3), targetId, 1));
        MemberChanges changes =
                new MemberChanges(parseMembers(members), copyset, 1, new Followers(absentIds, laggingIds));

        assertThat(changes.planNextMembers()).as(name).isEqualTo(parseMembers(expected));
    }

    private static GroupMembers parseMembers(String text) {
        String[] parts = text.split("/", -1);
        return GroupMembers.newBuilder()
                .addAllVoterIds(parseIds(parts[0]))
                .addAllLearnerIds(parseIds(parts[1]))
                .setIsDemotion(text.endsWith("!"))
                .build();
    }

    private static List<Integer> parseIds(String text) {
        return text.chars()
                .filter(Character::isDigit)
                .mapToObj(Character::getNumericValue)
                .toList();
    }
}
