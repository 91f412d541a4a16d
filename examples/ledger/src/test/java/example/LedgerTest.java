package example;

import static org.assertj.core.api.Assertions.assertThat;

import example.Ledger.Credit;
import example.Ledger.Transfer;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.Upload;
import io.stageflow.simulation.GraphSimulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the ledger in the seeded simulation. The property {@code seedCount} runs more seeds. */
class LedgerTest {
    private static final Duration FAULT_PHASE_DURATION = Duration.ofSeconds(20);
    private static final int TRANSFER_COUNT = 1000;

    @Test
    void conservesMoneyAndPaysEachTransferOnceUnderFaults() {
        LongStream.range(0, Long.getLong("seedCount", 2)).parallel().forEach(LedgerTest::runSeed);
    }

    private static void runSeed(long seed) {
        var cluster = new GraphSimulation<>(seed, 3 + (int) (seed % 3), _ -> Ledger.buildGraph());
        for (String account : ExpectedBalances.ACCOUNTS) {
            cluster.runCall(node -> admitRequest(node.getSource("deposits", Ledger.CREDIT))
                    .orElseThrow()
                    .commit(List.of(account), new Credit(account, ExpectedBalances.INITIAL_BALANCE)));
        }
        SplittableRandom random = new SplittableRandom(seed);
        Map<String, Transfer> unanswered = new TreeMap<>();
        IntStream.range(0, TRANSFER_COUNT)
                .forEach(index -> unanswered.put("transfer" + index, ExpectedBalances.drawTransfer(random)));
        ExpectedBalances expected = new ExpectedBalances();

        // Clients send a transfer again, with the same idempotency key, until they have its receipt.
        for (int faultCount : new int[] {8, 8, 0}) {
            unanswered.forEach((idempotencyKey, transfer) -> cluster.scheduleClient(
                    FAULT_PHASE_DURATION,
                    runtime -> sendTransfer(runtime, idempotencyKey, transfer, receipt -> {
                        if (unanswered.remove(idempotencyKey) != null) {
                            expected.addReceipt(transfer, receipt);
                        }
                    })));
            cluster.runFaults(FAULT_PHASE_DURATION, faultCount);
            cluster.waitUntilIdle();
        }

        assertThat(unanswered).as("seed=" + seed).isEmpty();
        assertThat(expected.countsByStatus).containsOnlyKeys("paid", "rejected", "insufficient funds");
        expected.assertBalances(account ->
                cluster.runCall(node -> node.getKeyedClient("credit").runQuery(account, Ledger.BALANCE, "")));
    }

    private static void sendTransfer(
            GraphRuntime<Transfer> runtime, String idempotencyKey, Transfer transfer, Consumer<byte[]> onReceipt) {
        var options = new TrackingOptions(idempotencyKey, 0, true);
        admitRequest(runtime.getSource())
                .ifPresent(upload -> upload.commitTracked(transfer.payer(), transfer, options)
                        .thenAccept(
                                outcome -> Optional.ofNullable(outcome.result()).ifPresent(onReceipt)));
    }

    private static <I> Optional<Upload<I>> admitRequest(Source<I> source) {
        return source.openSession().admitRequest(0, 1) instanceof Admission.Admitted<I>(var upload)
                ? Optional.of(upload)
                : Optional.empty();
    }
}
