package io.stageflow.mail.filter;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stageflow.mail.sieve.Script;

/**
 * Limits the steps of each mailbox's scripts on this node, because all filtered mail of its partition waits behind
 * them. The clock is the time at which messages were received, so a backlog or a slow node uses up no budget.
 * Thread-safe.
 */
final class StepBudgets {
    /** Every run gets these, about 4 ms. A thousand rules on header fields need fewer. */
    private static final long FREE_STEP_COUNT = 1_000_000;

    /** About a tenth of a core. */
    private static final long STEPS_PER_MILLISECOND = 25_000;

    private static final long MAX_DEBT_STEP_COUNT = 10 * Script.MAX_STEP_COUNT;
    private static final int MAX_MAILBOX_COUNT = 1024;

    private record Debt(long stepCount, long epochMillis) {
        long getStepCount(long laterEpochMillis) {
            return Math.max(0, stepCount - STEPS_PER_MILLISECOND * Math.max(0, laterEpochMillis - epochMillis));
        }
    }

    private final Cache<String, Debt> debtsByMailbox = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_MAILBOX_COUNT)
            .build();

    long getStepLimit(String mailbox, long receivedEpochMillis) {
        Debt debt = debtsByMailbox.getIfPresent(mailbox);
        return Math.clamp(
                MAX_DEBT_STEP_COUNT - (debt == null ? 0 : debt.getStepCount(receivedEpochMillis)),
                FREE_STEP_COUNT,
                Script.MAX_STEP_COUNT);
    }

    void chargeSteps(String mailbox, long receivedEpochMillis, long stepCount) {
        if (stepCount > FREE_STEP_COUNT) {
            debtsByMailbox
                    .asMap()
                    .merge(
                            mailbox,
                            new Debt(stepCount - FREE_STEP_COUNT, receivedEpochMillis),
                            (old, added) -> new Debt(
                                    old.getStepCount(receivedEpochMillis) + added.stepCount(),
                                    Math.max(old.epochMillis(), receivedEpochMillis)));
        }
    }
}
