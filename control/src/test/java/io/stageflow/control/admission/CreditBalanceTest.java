package io.stageflow.control.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CreditBalanceTest {
    private static final long TICK_NANOS = 50_000_000;
    private static final double TOTAL_RATE = 20;

    private final SplittableRandom random = new SplittableRandom(1);
    private long nowNanos;

    /** With a first token for each writer, 1,000 writers would admit 50 s of work at once. */
    @ParameterizedTest
    @ValueSource(ints = {3, 50, 1000})
    void sumOfAllWritersFollowsTheRateFromTheStart(int writerCount) {
        List<CreditBalance> balances = Stream.generate(() -> new CreditBalance(0, random))
                .limit(writerCount)
                .toList();
        assertThat(countAdmissions(balances, 5)).isCloseTo((int) (5 * TOTAL_RATE), withinPercentage(25));
        assertThat(countAdmissions(balances, 100)).isCloseTo((int) (100 * TOTAL_RATE), withinPercentage(10));
    }

    @Test
    void requestWithManyKeysIsPaidForAfterwards() {
        CreditBalance balance = new CreditBalance(0, random);
        balance.updateRate(0, TOTAL_RATE);
        balance.chargeCost((int) (10 * TOTAL_RATE));
        assertThat(countAdmissions(List.of(balance), 10)).isZero();
        assertThat(countAdmissions(List.of(balance), 1)).isPositive();
    }

    @Test
    void rateOfZeroRefusesEveryPreference() {
        CreditBalance balance = new CreditBalance(0, random);
        balance.updateRate(0, TOTAL_RATE);
        balance.updateRate(100 * TICK_NANOS, TOTAL_RATE);
        assertThat(balance.hasCredit(-1)).isTrue();
        balance.updateRate(101 * TICK_NANOS, 0);
        assertThat(balance.hasCredit(1)).isFalse();
    }

    private int countAdmissions(List<CreditBalance> balances, int seconds) {
        int admittedCount = 0;
        for (long tick = 0; tick < seconds * 1_000_000_000L / TICK_NANOS; tick++) {
            nowNanos += TICK_NANOS;
            for (CreditBalance balance : balances) {
                balance.updateRate(nowNanos, TOTAL_RATE / balances.size());
                while (balance.hasCredit(0)) {
                    balance.chargeCost(1);
                    admittedCount++;
                }
            }
        }
        return admittedCount;
    }
}
