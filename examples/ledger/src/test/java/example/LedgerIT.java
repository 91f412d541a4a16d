package example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import example.Ledger.Credit;
import io.stageflow.server.config.Json;
import io.stageflow.server.config.Settings;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the packaged ledger on three node processes: first without faults, then at ten times the resulting goodput with
 * one slow node and kills. The properties {@code phaseSeconds} and {@code rate} make it longer and heavier.
 */
class LedgerIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PHASE_DURATION = Duration.ofSeconds(Integer.getInteger("phaseSeconds", 3));
    private static final int CONNECTION_COUNT = Integer.getInteger("connectionCount", 30);

    private final HttpClient client =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final ExpectedBalances expected = new ExpectedBalances();
    private final List<InetSocketAddress> addresses = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void stopCluster() throws Exception {
        executor.shutdownNow();
        runClusterCommand("stop");
    }

    @Test
    @Timeout(1200)
    void conservesMoneyUnderKillsASlowNodeAndOverload() throws Exception {
        int basePort = Integer.getInteger("basePort", 0);
        runClusterCommand("start", "--nodes=3", "--base-port=" + basePort, "--application=target/ledger.jar");
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            addresses.add(Settings.readFile(directory.resolve("node-" + nodeId + ".conf"))
                    .require("application.listen", Settings::resolveAddress));
        }
        awaitAll(ExpectedBalances.ACCOUNTS.stream().map(account -> executor.submit(() -> sendDeposit(account))));
        double goodput = runPhase("no faults", Integer.getInteger("rate", 200));

        Future<Double> overload = executor.submit(() -> runPhase("faults", 10 * goodput));
        String script = "while kill -STOP $0; do sleep 0.09; kill -CONT $0; read -t 0.01; (($? > 128)) || exit; done";
        Process slowdown = new ProcessBuilder("bash", "-c", script, Long.toString(readPid(2))).start();
        long endNanos = System.nanoTime() + PHASE_DURATION.toNanos();
        for (int killCount = 0; System.nanoTime() < endNanos; killCount++) {
            Thread.sleep(PHASE_DURATION.dividedBy(6));
            ProcessHandle process = ProcessHandle.of(readPid(killCount % 2)).orElseThrow();
            process.destroyForcibly();
            await().atMost(TIMEOUT).until(() -> process.info().command().isEmpty());
            System.out.println("killed node " + killCount % 2);
            runClusterCommand("restart-node", "--id=" + killCount % 2);
        }
        slowdown.getOutputStream().close();
        overload.get();

        assertThat(expected.countsByStatus).containsKey("paid");
        await().atMost(TIMEOUT).untilAsserted(() -> expected.assertBalances(this::readBalance));
    }

    /** Returns the receipts per second. */
    private double runPhase(String name, double ratePerSecond) throws Exception {
        LongAdder sentCount = new LongAdder();
        long earlierReceiptCount = expected.countReceipts();
        List<Future<Void>> clients = Stream.generate(() -> new TransferClient(addresses, expected, sentCount))
                .limit(CONNECTION_COUNT)
                .map(sender ->
                        executor.submit(() -> sender.sendTransfers(ratePerSecond / CONNECTION_COUNT, PHASE_DURATION)))
                .toList();
        Thread.sleep(PHASE_DURATION);
        double goodput = (double) (expected.countReceipts() - earlierReceiptCount) / PHASE_DURATION.toSeconds();
        long sentRate = sentCount.sum() / PHASE_DURATION.toSeconds();
        awaitAll(clients.stream());
        System.out.printf("%s: sent=%d/s receipts=%.0f/s %s%n", name, sentRate, goodput, expected.countsByStatus);
        return goodput;
    }

    private static void awaitAll(Stream<? extends Future<?>> futures) throws Exception {
        for (Future<?> future : futures.toList()) {
            future.get();
        }
    }

    private void sendDeposit(String account) {
        byte[] json = Ledger.CREDIT.encode(new Credit(account, ExpectedBalances.INITIAL_BALANCE));
        repeatRequest("/deposits", HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.ofByteArray(json)), 202);
    }

    private long readBalance(String account) {
        return Long.parseLong(repeatRequest("/balance?account=" + account, HttpRequest.newBuilder(), 200));
    }

    private String repeatRequest(String path, HttpRequest.Builder request, int expectedStatusCode) {
        request.uri(URI.create("http://127.0.0.1:" + addresses.getFirst().getPort() + path));
        return await().pollDelay(Duration.ZERO)
                .atMost(TIMEOUT)
                .until(
                        () -> client.send(request.build(), HttpResponse.BodyHandlers.ofString()),
                        response -> response.statusCode() == expectedStatusCode)
                .body();
    }

    private long readPid(int nodeId) {
        return Json.MAPPER
                .readTree(directory.resolve("cluster.json"))
                .at("/nodes/" + nodeId + "/pid")
                .asLong();
    }

    private void runClusterCommand(String action, String... options) throws Exception {
        var builder = new ProcessBuilder(
                System.getProperty("stageflow.home") + "/bin/stageflow", "cluster", action, "--dir=" + directory);
        builder.command().addAll(List.of(options));
        Process process = builder.redirectErrorStream(true).start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }
}
