package io.stageflow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.load.ConnectionPlanner.Attempt;
import io.stageflow.bench.load.ConnectionPlanner.Plan;
import io.stageflow.bench.mix.InboundMix;
import io.stageflow.bench.mix.SenderKind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;

class ConnectionPlannerTest {
    @Test
    void retriesKeepTheMixTheNetworkAndTheDelay() {
        ConnectionPlanner planner = new ConnectionPlanner(
                new InboundMix(1, 0.5, 1),
                new SplittableRandom(1),
                0,
                Long.MAX_VALUE,
                /* deliversEveryMessage= */ false);
        record Refusal(int network, long timeNanos) {}
        Map<Long, Refusal> refusals = new HashMap<>();
        Map<SenderKind, Double> shares = new EnumMap<>(SenderKind.class);
        int messageCount = 600_000;
        int legitimateRetryCount = 0;
        int spamRetryCount = 0;
        for (long count = 0; count < messageCount; ) {
            long nowNanos = count * 500_000;
            Plan plan = planner.takePlan(nowNanos, 1);
            count += plan.attempts().size();
            shares.merge(plan.sender().kind(), (double) plan.attempts().size() / messageCount, Double::sum);
            Refusal previous = refusals.put(
                    plan.attempts().getFirst().contentNumber(),
                    new Refusal(plan.sender().address() >> 8, nowNanos));
            if (previous != null) {
                assertThat(plan.sender().address() >> 8).isEqualTo(previous.network());
                assertThat(nowNanos - previous.timeNanos())
                        .isGreaterThanOrEqualTo(ConnectionPlanner.RETRY_DELAY.toNanos());
                spamRetryCount += plan.sender().isSpam() ? 1 : 0;
                legitimateRetryCount +=
                        plan.sender().isSpam() ? 0 : plan.attempts().size();
            }
            planner.addRetry(
                    plan.sender(),
                    plan.attempts().stream()
                            .map(attempt -> new Attempt(attempt.contentNumber(), 2))
                            .toList(),
                    nowNanos);
        }
        Map.of(
                        SenderKind.LARGE,
                        0.25,
                        SenderKind.SMALL,
                        0.2,
                        SenderKind.NEW,
                        0.05,
                        SenderKind.KNOWN_SPAM,
                        0.333,
                        SenderKind.NEW_SPAM,
                        0.167)
                .forEach((kind, expected) ->
                        assertThat(shares.get(kind)).as("%s", kind).isCloseTo(expected, Offset.offset(0.015)));
        assertThat(legitimateRetryCount).isGreaterThan(200_000);
        assertThat(spamRetryCount).isBetween(10_000, 14_000);
    }
}
