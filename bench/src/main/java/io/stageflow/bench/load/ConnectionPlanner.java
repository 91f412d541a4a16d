package io.stageflow.bench.load;

import io.stageflow.bench.mix.MessageMix;
import io.stageflow.bench.mix.SenderKind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Decides what each connection of one {@link ArrivalSchedule} sends. A retry that is due replaces as many new messages
 * of its {@link SenderKind}, so refusals change neither the offered rate nor the offered mix. Not thread-safe.
 */
final class ConnectionPlanner {
    /** The shortest delay of common mail queues. Most wait five minutes or more. */
    static final Duration RETRY_DELAY = Duration.ofMinutes(1);
    /** Beyond this many waiting connections of one kind, a refused message is not repeated. */
    private static final int MAX_RETRY_COUNT = 20_000;

    /** One attempt to send a message. {@code attemptNumber} starts at 1. */
    record Attempt(long contentNumber, int attemptNumber) {}

    /** The messages that a sender has for one connection. */
    record Plan(MessageMix.Sender sender, List<Attempt> attempts) {}

    private record Retry(long dueNanos, Plan plan) {}

    private static final class RetryQueue {
        final Queue<Retry> retries = new ArrayDeque<>();
        /** The new messages that were left out, less the retries that replaced them. */
        long messageBalance;

        boolean hasDueRetry(long nowNanos) {
            return !retries.isEmpty() && retries.element().dueNanos() - nowNanos <= 0;
        }
    }

    private final MessageMix mix;
    private final SplittableRandom random;
    private final Map<SenderKind, RetryQueue> queues = new EnumMap<>(SenderKind.class);
    private final long endContentNumber;
    private final boolean deliversEveryMessage;
    private long nextContentNumber;

    /** With {@code deliversEveryMessage}, spam is repeated too, and after a second. */
    ConnectionPlanner(
            MessageMix mix,
            SplittableRandom random,
            long firstContentNumber,
            long endContentNumber,
            boolean deliversEveryMessage) {
        this.mix = mix;
        this.random = random;
        this.nextContentNumber = firstContentNumber;
        this.endContentNumber = endContentNumber;
        this.deliversEveryMessage = deliversEveryMessage;
    }

    /** Returns a plan without attempts if a finite run has nothing to send now. */
    Plan takePlan(long nowNanos, int connectionCount) {
        while (true) {
            for (RetryQueue queue : queues.values()) {
                if (queue.messageBalance > 0 && queue.hasDueRetry(nowNanos)) {
                    Plan plan = queue.retries.remove().plan();
                    queue.messageBalance -= plan.attempts().size();
                    return plan;
                }
            }
            MessageMix.Sender sender = mix.drawSender(random);
            RetryQueue queue = getQueue(sender);
            if (queue.messageBalance >= 0 && !queue.hasDueRetry(nowNanos)) {
                // The last messages of a finite run still spread over all connections.
                long count = Math.min(
                        sender.messageCount(), Math.ceilDiv(endContentNumber - nextContentNumber, connectionCount));
                List<Attempt> attempts = new ArrayList<>((int) count);
                while (attempts.size() < count) {
                    attempts.add(new Attempt(nextContentNumber++, 1));
                }
                return new Plan(sender, attempts);
            }
            queue.messageBalance += sender.messageCount();
        }
    }

    void addRetry(MessageMix.Sender sender, List<Attempt> attempts, long nowNanos) {
        Queue<Retry> retries = getQueue(sender).retries;
        if (deliversEveryMessage
                || (retries.size() < MAX_RETRY_COUNT
                        && random.nextDouble() < sender.kind().getRetryProbability())) {
            Duration delay = deliversEveryMessage ? Duration.ofSeconds(1) : RETRY_DELAY;
            retries.add(new Retry(
                    nowNanos + delay.toNanos(), new Plan(sender.drawRetry(random, attempts.size()), attempts)));
        }
    }

    private RetryQueue getQueue(MessageMix.Sender sender) {
        return queues.computeIfAbsent(sender.kind(), _ -> new RetryQueue());
    }
}
