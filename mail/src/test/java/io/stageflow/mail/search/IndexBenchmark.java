package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of analysis and of one index copy, and the latency of searches; see {@code docs/search.md}.
 *
 * <p>Arguments: a directory of {@code .txt} messages, an empty output directory, the message count, the mailbox count
 * and the buffer size in MiB. Each pass over the messages permutes their digits, so identifiers and numbers are new
 * terms.
 */
final class IndexBenchmark {
    private static final int WARM_UP_COUNT = 60_000;
    private static final int RANGE_LENGTH = Integer.getInteger("rangeLength", 256);

    private final List<byte[]> messages = new ArrayList<>();
    private final Random random = new Random(1);
    private final int mailboxCount;

    IndexBenchmark(Path corpusDirectory, int mailboxCount) throws IOException {
        this.mailboxCount = mailboxCount;
        try (Stream<Path> paths = Files.walk(corpusDirectory)) {
            for (Path path : paths.filter(file -> file.toString().endsWith(".txt"))
                    .sorted()
                    .toList()) {
                messages.add(Files.readAllBytes(path));
            }
        }
        Collections.shuffle(messages, random);
    }

    static void main(String[] arguments) throws IOException {
        IndexBenchmark benchmark = new IndexBenchmark(Path.of(arguments[0]), Integer.parseInt(arguments[3]));
        benchmark.runPass(new IndexStage(Path.of(arguments[1], "warm-up"), 4 << 20), WARM_UP_COUNT);
        System.out.println(benchmark.runPass(
                new IndexStage(Path.of(arguments[1], "index"), Long.parseLong(arguments[4]) << 20),
                Integer.parseInt(arguments[2])));
    }

    private String runPass(IndexStage stage, int messageCount) throws IOException {
        long startWrittenBytes = readWrittenBytes();
        long startNanos = getProcessCpuNanos();
        long generationNanos = 0;
        long analysisNanos = 0;
        long additionNanos = 0;
        long resultBytes = 0;
        try (DeferredStore store = stage.openStore()) {
            for (long start = 1; start <= messageCount; start += RANGE_LENGTH) {
                long generationStart = getThreadCpuNanos();
                List<KeyedOutput> outputs = LongStream.range(start, start + RANGE_LENGTH)
                        .mapToObj(this::createOutput)
                        .toList();
                long analysisStart = getThreadCpuNanos();
                DeferredBatch batch = stage.startBatch(0);
                for (KeyedOutput output : outputs) {
                    batch.addOutput(output, Body.wrap(output.body().encoded()));
                }
                List<DeferredStore.Result> results = batch.finishBatch();
                resultBytes += results.getFirst().value().length;
                long additionStart = getThreadCpuNanos();
                store.addResults(0, new SequenceSet.Range(start, start + RANGE_LENGTH), results);
                generationNanos += analysisStart - generationStart;
                analysisNanos += additionStart - analysisStart;
                if (store.isCommitNeeded()) {
                    store.commit();
                }
                additionNanos += getThreadCpuNanos() - additionStart;
            }
            store.commit();
            ((IndexStore) store).awaitMerges();
            store.commit();
            double divisor = 1000.0 * messageCount;
            return "per message: analysis %.1f us, flushes %.1f us, merges and GC %.1f us, result %d B, written %d B"
                            .formatted(
                                    analysisNanos / divisor,
                                    additionNanos / divisor,
                                    (getProcessCpuNanos()
                                                    - startNanos
                                                    - generationNanos
                                                    - analysisNanos
                                                    - additionNanos)
                                            / divisor,
                                    resultBytes / messageCount,
                                    (readWrittenBytes() - startWrittenBytes) / messageCount)
                    + measureSearches(store, messageCount);
        }
    }

    KeyedOutput createOutput(long sequence) {
        byte[] message = messages.get((int) (sequence % messages.size())).clone();
        List<Character> digits = Arrays.asList('0', '1', '2', '3', '4', '5', '6', '7', '8', '9');
        Collections.shuffle(digits, new SplittableRandom(sequence / messages.size()));
        boolean isStructural = false;
        for (int index = 2; index < message.length - 16; index++) {
            if (message[index - 1] == '\n' && message[index] > ' ') {
                String lineStart = new String(message, index, 8, StandardCharsets.ISO_8859_1);
                isStructural = lineStart.startsWith("--") || lineStart.equalsIgnoreCase("content-");
            }
            isStructural |= message[index - 1] == '=' && message[index] == '?';
            if (message[index] >= '0'
                    && message[index] <= '9'
                    && !isStructural
                    && message[index - 1] != '='
                    && message[index - 2] != '=') {
                message[index] = (byte) digits.get(message[index] - '0').charValue();
            }
        }
        // Approximates Zipf(0.8).
        return SearchFixture.createOutput(
                sequence, "user" + (int) (mailboxCount * Math.pow(random.nextDouble(), 5)), message);
    }

    private static String measureSearches(DeferredStore store, int messageCount) {
        MailSearch search = new IndexedMailSearch(
                new DeferredClient() {
                    private int queryCount;

                    @Override
                    public CompletableFuture<List<DeferredStore.Answer>> runQuery(
                            String key, byte[] query, long lastSequence) {
                        try {
                            // An unknown fixed32 field makes each query new to the cache of answers.
                            byte[] uniqueQuery = ByteBuffer.allocate(query.length + 5)
                                    .put(query)
                                    .put((byte) 0x7d)
                                    .putInt(++queryCount)
                                    .array();
                            return CompletableFuture.completedFuture(List.of(store.runQuery(0, key, uniqueQuery)));
                        } catch (IOException failure) {
                            throw new UncheckedIOException(failure);
                        }
                    }

                    @Override
                    public CompletableFuture<Void> rebuildLocalStore() {
                        throw new UnsupportedOperationException();
                    }
                },
                (_, _) -> new CompletableFuture<>());
        StringBuilder report = new StringBuilder();
        for (TextCondition condition : List.of(
                new TextCondition.BodyText("invoice"),
                new TextCondition.MessageText("linux"),
                new TextCondition.BodyText("the"),
                new TextCondition.MessageText("48213"),
                new TextCondition.MessageText("a"),
                new TextCondition.HeaderText("from", "yahoo"),
                new TextCondition.SentDate(11_900, 11_920))) {
            long[] durations = new long[31];
            int matchCount = 0;
            for (int index = 0; index < durations.length; index++) {
                long startNanos = getThreadCpuNanos();
                SequenceBitmap matches = search.findMatches(
                                "user0", List.of(condition), messageCount, _ -> Collections.emptyIterator())
                        .getFirst();
                durations[index] = getThreadCpuNanos() - startNanos;
                matchCount = matches.toArray().length;
            }
            Arrays.sort(durations);
            report.append("%n%s: %d matches, median %.1f ms"
                    .formatted(condition, matchCount, durations[durations.length / 2] / 1e6));
        }
        return report.toString();
    }

    private static long getThreadCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    /** Returns the CPU time of the process without its compiler threads, which must not be started on demand. */
    static long getProcessCpuNanos() throws IOException {
        long cpuNanos =
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
        try (Stream<Path> threads = Files.list(Path.of("/proc/self/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    if (Files.readString(thread.resolve("comm")).contains("Compiler")) {
                        cpuNanos -= Long.parseLong(
                                Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
                    }
                } catch (IOException _) {
                    // The thread has ended.
                }
            }
        }
        return cpuNanos;
    }

    static long readWrittenBytes() throws IOException {
        return Long.parseLong(
                Files.readAllLines(Path.of("/proc/self/io")).get(1).replace("wchar: ", ""));
    }
}
