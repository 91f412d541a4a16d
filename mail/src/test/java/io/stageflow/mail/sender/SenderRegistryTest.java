package io.stageflow.mail.sender;

import static io.stageflow.mail.net.IpRange.parseRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.SenderGossip;
import io.stageflow.mail.proto.SenderRule.Action;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SenderRegistryTest {
    private Instant now = Instant.parse("2027-01-01T00:00:00Z");
    private final List<SenderRegistry> nodes = Stream.generate(() -> new SenderRegistry(List.of(), () -> now))
            .limit(4)
            .toList();
    private final SenderRegistry first = nodes.getFirst();
    private final SenderRegistry last = nodes.getLast();

    @Test
    void followsRecentVerdictsAndForgets() {
        recordVerdicts("192.0.2.1", false, 10_000);
        assertThat(classifySender(first, "192.0.2.1")).isEqualTo(SenderClass.GOOD);
        recordVerdicts("192.0.2.1", true, 10);
        assertThat(classifySender(first, "192.0.2.1")).isEqualTo(SenderClass.UNKNOWN);
        recordVerdicts("192.0.2.1", true, 40);
        assertThat(classifySender(first, "192.0.2.1")).isEqualTo(SenderClass.SPAM);
        now = now.plus(Duration.ofDays(12));
        assertThat(classifySender(first, "192.0.2.1")).isEqualTo(SenderClass.UNKNOWN);
    }

    @Test
    void usesTheNetworkOnlyForAnAddressWithoutHistory() {
        recordVerdicts("192.0.2.1", true, 20);
        recordVerdicts("192.0.2.2", false, 3);
        recordVerdicts("2001:db8:0:1::1", true, 20);
        assertThat(Stream.of("192.0.2.2", "192.0.2.3", "192.0.3.1", "2001:db8:0:2::1", "2001:db8:1::1")
                        .map(address -> classifySender(first, address)))
                .containsExactly(
                        SenderClass.GOOD, SenderClass.SPAM, SenderClass.UNKNOWN, SenderClass.SPAM, SenderClass.UNKNOWN);
    }

    @Test
    void staysBoundedAndKeepsGoodHistoriesInAStorm() {
        recordVerdicts("192.0.2.1", false, 3);
        for (long index = 1; index <= 400_000; index++) {
            first.recordVerdict(new IpRange((index / 2) << 18, 0, 64), true);
        }
        for (int index = 0; index < 3 * SenderRules.MAX_RULE_COUNT; index++) {
            first.getRules().setRule(new IpRange(-1, ~index, 128), Action.BLOCK, now.toEpochMilli());
            if (index < 2 * SenderRules.MAX_RULE_COUNT) {
                first.getRules().setRule(new IpRange(-1, ~index, 128), Action.NONE, now.toEpochMilli());
            }
        }
        assertThatThrownBy(() -> first.getRules().setRule(parseRange("::2"), Action.BLOCK, 1))
                .hasMessageContaining("limit");
        // The capacities for addresses and networks of spam, and the good address.
        assertThat(first.getHistoryCount()).isLessThanOrEqualTo(2 * 49_000 + 1);
        byte[] gossip = first.createGossip();
        assertThat(gossip.length).isLessThan(64 * 1024);
        last.mergeGossip(gossip);
        assertThat(classifySender(last, "192.0.2.1")).isEqualTo(SenderClass.GOOD);
    }

    @Test
    void spreadsHistoriesBeyondPartnersWithoutCountingThemTwice() {
        recordVerdicts("192.0.2.1", true, 3);
        runGossip();
        assertThat(nodes)
                .allSatisfy(node -> assertThat(
                                node.describeSender(parseRange("192.0.2.1")).spamCount())
                        .isEqualTo(3));
        assertThat(nodes).allSatisfy(node -> assertThat(node.createGossip()).isEmpty());
    }

    @Test
    void spreadsRulesAndAppliesTheNarrowest() {
        first.getRules().setRule(parseRange("192.0.2.9/24"), Action.BLOCK, 1000);
        first.getRules().setRule(parseRange("192.0.2.1"), Action.ALLOW, 1000);
        runGossip();
        assertThat(last.getRules().listEntries())
                .map(entry -> entry.range().toString())
                .containsExactly("192.0.2.1", "192.0.2.0/24");
        assertThat(classifySender(last, "192.0.2.1")).isEqualTo(SenderClass.TRUSTED);
        assertThat(classifySender(last, "192.0.2.2")).isEqualTo(SenderClass.BLOCKED);
        last.getRules().setRule(parseRange("192.0.2.0/24"), Action.NONE, 5); // This node's clock is behind.
        runGossip();
        assertThat(classifySender(first, "192.0.2.2")).isEqualTo(SenderClass.UNKNOWN);
    }

    @Test
    void needsSeveralHamVerdictsForTheGoodClass() {
        recordVerdicts("192.0.2.1", false, 2);
        assertThat(classifySender(first, "192.0.2.1")).isEqualTo(SenderClass.PROBATIONARY);
        recordVerdicts("192.0.2.1", false, 1);
        assertThat(classifySender(first, "192.0.2.1")).isEqualTo(SenderClass.GOOD);
    }

    @Test
    void recognizesARetryOnAnyNodeAfterAStormOfOtherRefusals() {
        first.countAttempt(SenderKeys.createKey(parseRange("192.0.2.1")), false);
        runGossip();
        now = now.plusSeconds(30);
        LongStream.rangeClosed(1, 300_000).forEach(key -> last.countAttempt(key, false));
        now = now.plusSeconds(30);
        assertThat(classifySender(last, "192.0.2.1")).isEqualTo(SenderClass.PROBATIONARY);
        assertThat(classifySender(last, "192.0.3.1")).isEqualTo(SenderClass.UNKNOWN);
        now = now.plus(Duration.ofHours(3));
        assertThat(classifySender(last, "192.0.2.1")).isEqualTo(SenderClass.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"true, PROBATIONARY", "false, UNKNOWN"})
    void forwardsARefusalThroughAFullTableOnlyIfThatHoldsSuspectedSenders(boolean areSuspected, SenderClass expected) {
        SenderGossip.Builder storm = SenderGossip.newBuilder().setFormatVersion(SenderRegistry.FORMAT_VERSION);
        LongStream.rangeClosed(1, 3_000_000)
                .forEach(areSuspected ? storm::addRefusedSuspectedKeys : storm::addRefusedKeys);
        nodes.get(1).mergeGossip(storm.build().toByteArray());
        var _ = nodes.get(1).createRefusalGossip();

        first.countAttempt(SenderKeys.createKey(parseRange("192.0.2.1")), false);
        runGossip();
        now = now.plusSeconds(60);

        assertThat(classifySender(last, "192.0.2.1")).isEqualTo(expected);
    }

    /** The nodes form a chain. */
    private void runGossip() {
        for (int step = 0; step < 40; step++) {
            int index = step % nodes.size();
            List<byte[]> gossip =
                    List.of(nodes.get(index).createGossip(), nodes.get(index).createRefusalGossip());
            IntStream.of(index - 1, index + 1)
                    .filter(partner -> partner >= 0 && partner < nodes.size())
                    .forEach(partner -> gossip.forEach(nodes.get(partner)::mergeGossip));
        }
    }

    private void recordVerdicts(String address, boolean isSpam, int count) {
        IntStream.range(0, count).forEach(_ -> first.recordVerdict(parseRange(address), isSpam));
    }

    private static SenderClass classifySender(SenderRegistry registry, String address) {
        return registry.describeSender(parseRange(address)).senderClass();
    }
}
