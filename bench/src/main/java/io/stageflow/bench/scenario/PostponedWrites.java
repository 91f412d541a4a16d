package io.stageflow.bench.scenario;

import io.stageflow.bench.history.MailboxVisitor;
import io.stageflow.bench.history.Transaction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Measures the mailbox writes that the nodes postpone until a mailbox next changes. It changes a subscription in
 * mailboxes with mail and in mailboxes without, in alternating rounds. The difference in CPU time is the cost of those
 * writes.
 */
final class PostponedWrites {
    private static final int ROUND_COUNT = 7;
    private static final int MAILBOXES_PER_ROUND_AND_NODE = 600;

    private PostponedWrites() {}

    /** Returns the CPU time that is still due per accepted message of the run. Call it without load. */
    static double measureSecondsPerMessage(BenchRun run) throws IOException, InterruptedException {
        run.removeCpuLimits();
        var _ = run.waitUntilDrained();
        List<Integer> mailboxes = run.history.listTransactions().stream()
                .filter(transaction -> transaction.outcome() == Transaction.Outcome.ACCEPTED)
                .flatMapToInt(transaction -> IntStream.of(transaction.acceptedMailboxes()))
                .filter(run.history::hasAllTransactions)
                .distinct()
                .boxed()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(mailboxes, new SplittableRandom(run.options.seed));
        int roundSize = Math.min(
                mailboxes.size() / ROUND_COUNT,
                MAILBOXES_PER_ROUND_AND_NODE * run.monitor.cluster().nodes().size());
        Set<Integer> usedMailboxes = Set.copyOf(mailboxes);
        int interval = Math.max(1, run.options.mailboxCheckInterval);
        List<Integer> emptyMailboxes = new SplittableRandom(run.options.generatorIndex)
                .ints(100L * ROUND_COUNT * roundSize, 0, run.monitor.cluster().mailboxCount() / interval)
                .map(index -> index * interval)
                .filter(mailbox -> !usedMailboxes.contains(mailbox))
                .distinct()
                .limit((long) ROUND_COUNT * roundSize)
                .boxed()
                .toList();
        roundSize = emptyMailboxes.size() / ROUND_COUNT;
        double[] secondsByRound = new double[ROUND_COUNT];
        for (int round = 0; round < ROUND_COUNT; round++) {
            secondsByRound[round] = measureDifference(
                    run,
                    mailboxes.subList(round * roundSize, (round + 1) * roundSize),
                    emptyMailboxes.subList(round * roundSize, (round + 1) * roundSize));
        }
        // The median leaves out the rounds that met a compaction or cold code.
        Arrays.sort(secondsByRound);
        double mailboxesPerRound = run.group.reduceNumbers(roundSize, Double::sum);
        // The range shows whether the median is more than noise.
        run.addFigure("postponed_write_min_micros_per_mailbox", 1e6 * secondsByRound[0] / mailboxesPerRound);
        run.addFigure(
                "postponed_write_max_micros_per_mailbox", 1e6 * secondsByRound[ROUND_COUNT - 1] / mailboxesPerRound);
        double secondsPerMailbox = Math.max(0, secondsByRound[ROUND_COUNT / 2]) / mailboxesPerRound;
        double secondsPerMessage = secondsPerMailbox
                * run.group.reduceNumbers(mailboxes.size(), Double::sum)
                * interval
                / run.group.reduceNumbers((double) run.countAcceptedMessages(), Double::sum);
        run.addFigure("postponed_write_micros_per_message", 1e6 * secondsPerMessage);
        return secondsPerMessage;
    }

    /** The order A B B A cancels a trend, such as that of the compactions and merges which follow the load. */
    private static double measureDifference(BenchRun run, List<Integer> mailboxes, List<Integer> emptyMailboxes)
            throws IOException, InterruptedException {
        int size = mailboxes.size();
        return measureCommand(run, mailboxes.subList(0, size / 2))
                - measureCommand(run, emptyMailboxes.subList(0, size / 2))
                - measureCommand(run, emptyMailboxes.subList(size / 2, size))
                + measureCommand(run, mailboxes.subList(size / 2, size));
    }

    /** Returns the nodes' CPU time, without their JIT compilers, for one change in each of {@code mailboxes}. */
    private static double measureCommand(BenchRun run, List<Integer> mailboxes)
            throws IOException, InterruptedException {
        double startSeconds = readCpuSeconds(run);
        MailboxVisitor.visitMailboxes(
                run.monitor.cluster(), mailboxes, (client, _) -> client.runCommand("UNSUBSCRIBE Junk"));
        run.group.awaitMembers();
        return run.group.reduceNumbers(readCpuSeconds(run) - startSeconds, Double::sum);
    }

    private static double readCpuSeconds(BenchRun run) throws IOException {
        double compilerSeconds = run.sumCompilerSeconds();
        return run.monitor.takeSample().sumCpuSeconds() - (Double.isNaN(compilerSeconds) ? 0 : compilerSeconds);
    }
}
