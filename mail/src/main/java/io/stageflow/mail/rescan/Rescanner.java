package io.stageflow.mail.rescan;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FallbackEntry;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the listed messages of this node's partitions through the stateless stages again, and replaces their verdicts.
 *
 * <p>A scanner's failure is retried with a growing delay. A failure of the built-in scorer or the death of this process
 * suspends the entry, because each attempt could cost a thread or a node.
 *
 * @param requestReader returns the stored request of a body, or nothing if it is reclaimed
 * @param canScan whether the scanners are available and the node has spare capacity
 */
public record Rescanner(
        FallbackList list,
        GraphRuntime<Envelope> runtime,
        boolean hasScanStage,
        Function<BodyReference, Optional<Request>> requestReader,
        BooleanSupplier canScan,
        InstantSource clock) {
    /** A message as the message log has it. */
    public record Request(Envelope envelope, List<String> mailboxes) {}

    private record JunkCopy(MailboxClient client, long uid) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Rescanner.class);
    private static final Duration PASS_INTERVAL = Duration.ofSeconds(10);
    private static final int MAX_CONCURRENT_SCAN_COUNT = 4;

    /** The delays after the first, second and later failures. The entry is suspended after the last one. */
    private static final List<Duration> RETRY_DELAYS = List.of(
            Duration.ofMinutes(1),
            Duration.ofMinutes(10),
            Duration.ofHours(1),
            Duration.ofHours(6),
            Duration.ofDays(1));

    /** How often a suspended entry is checked for copies. */
    private static final Duration SUSPENDED_CHECK_INTERVAL = Duration.ofDays(1);

    private static final Duration STAGE_TIMEOUT = Duration.ofMinutes(10);

    @SuppressWarnings("FutureReturnValueIgnored") // A pass catches its failures.
    public void start() {
        Executors.newSingleThreadScheduledExecutor(
                        Thread.ofPlatform().name("rescan").daemon().factory())
                .scheduleWithFixedDelay(
                        this::runPass, PASS_INTERVAL.toSeconds(), PASS_INTERVAL.toSeconds(), TimeUnit.SECONDS);
    }

    /** Attempts the entries that are due. */
    public void runPass() {
        for (int partitionId : list.keys().listAssignedPartitionIds()) {
            try {
                if (canScan.getAsBoolean()) {
                    list.streamEntries(partitionId)
                            .takeWhile(_ -> canScan.getAsBoolean())
                            .filter(entry -> entry.getNextAttemptEpochMillis() <= clock.millis())
                            .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_SCAN_COUNT, this::tryEntry))
                            .forEach(_ -> {});
                }
            } catch (RuntimeException failure) {
                LOGGER.debug("The fallbacks of partitionId={} wait for the next pass", partitionId, failure);
            }
        }
    }

    /** Returns false if a mailbox or the message log did not answer. */
    private boolean tryEntry(FallbackEntry entry) {
        try {
            processEntry(entry);
            return true;
        } catch (RuntimeException failure) {
            LOGGER.warn("A message with a fallback verdict waits for another scan: {}", failure.toString());
            list.updateEntry(
                    entry,
                    current -> delayEntry(current, RETRY_DELAYS.getFirst())
                            .setIsRunning(false)
                            .setIsSuspended(current.getIsSuspended() || entry.getIsRunning())
                            .build());
            return false;
        }
    }

    private void processEntry(FallbackEntry entry) {
        BodyReference body = new BodyReference(entry.getBodyReference().toByteArray());
        Optional<Request> request = requestReader.apply(body);
        List<JunkCopy> copies = request.stream()
                .flatMap(found -> found.mailboxes().stream())
                .flatMap(mailbox -> findJunkCopy(mailbox, entry).stream())
                .toList();
        if (copies.isEmpty()) {
            removeEntry(entry);
        } else if (entry.getIsSuspended() || entry.getIsRunning()) {
            list.updateEntry(entry, this::suspendEntry);
        } else {
            scanMessage(entry, request.orElseThrow().envelope(), body, copies);
        }
    }

    private void scanMessage(FallbackEntry entry, Envelope envelope, BodyReference body, List<JunkCopy> copies) {
        // The delay keeps another node, to which the partition moves, from taking this attempt for a dead one.
        list.updateEntry(
                entry,
                current -> delayEntry(current, STAGE_TIMEOUT.multipliedBy(2))
                        .setIsRunning(true)
                        .build());
        Envelope scanned =
                hasScanStage ? awaitOutput(runtime.callStage(MailGraph.SCAN_STAGE, envelope, body)) : envelope;
        Delivery delivery = awaitOutput(runtime.callStage(MailGraph.SCORE_STAGE, scanned, body));
        if (!FallbackVerdict.isFallback(delivery.getHeaderPrefix())) {
            copies.forEach(copy -> replaceVerdict(copy, delivery));
            removeEntry(entry);
            return;
        }
        list.updateEntry(entry, current -> {
            FallbackEntry counted = current.toBuilder()
                    .setAttemptCount(current.getAttemptCount() + 1)
                    .setIsRunning(false)
                    .build();
            return scanned.getFindings().getHasFailed() && current.getAttemptCount() < RETRY_DELAYS.size()
                    ? delayEntry(counted, RETRY_DELAYS.get(current.getAttemptCount()))
                            .build()
                    : suspendEntry(counted);
        });
    }

    private static <O> O awaitOutput(CompletableFuture<O> output) {
        return output.orTimeout(STAGE_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }

    /** Reads Junk from its end, where a recent fallback is. */
    private Optional<JunkCopy> findJunkCopy(String mailbox, FallbackEntry entry) {
        int folderId = Folders.JUNK.getFolderId();
        MailboxReply snapshot = new MailboxClient(runtime.getKeyedClient(), mailbox)
                .runQuery(StateQuery.newBuilder().setFolderId(folderId).setSnapshot(true));
        MailboxClient client = new MailboxClient(runtime.getKeyedClient(), mailbox, snapshot.getUidValidity());
        return FolderUids.splitBatches(FolderUids.collectExistingUids(snapshot)).toList().reversed().stream()
                .flatMap(batch -> client.readMessages(folderId, batch).getMessagesList().stream())
                .filter(message -> message.getBodyReference().equals(entry.getBodyReference())
                        && FallbackVerdict.isFallback(message.getHeaderPrefix()))
                .findFirst()
                .map(message -> new JunkCopy(client, message.getUid()));
    }

    private static void replaceVerdict(JunkCopy copy, Delivery delivery) {
        copy.client()
                .executeCommand(MailboxCommand.newBuilder()
                        .setFolderId(Folders.JUNK.getFolderId())
                        .addUids(copy.uid())
                        .setReplaceVerdict(MailboxCommand.Verdict.newBuilder()
                                .setIsJunk(delivery.getIsJunk())
                                .setIsUnsafe(delivery.getIsUnsafe())
                                .setHeaderPrefix(delivery.getHeaderPrefix())
                                .addAllAttachmentOffsets(delivery.getAttachmentOffsetsList())
                                .setHeaderExcerpt(delivery.getHeaderExcerpt())));
    }

    private void removeEntry(FallbackEntry entry) {
        list.updateEntry(
                entry,
                current -> current.getReportCount() == entry.getReportCount()
                        ? FallbackEntry.getDefaultInstance()
                        : current.toBuilder()
                                .setIsRunning(false)
                                .clearNextAttemptEpochMillis()
                                .build());
    }

    private FallbackEntry suspendEntry(FallbackEntry entry) {
        return delayEntry(entry, SUSPENDED_CHECK_INTERVAL)
                .setIsRunning(false)
                .setIsSuspended(true)
                .build();
    }

    private FallbackEntry.Builder delayEntry(FallbackEntry entry, Duration delay) {
        return entry.toBuilder().setNextAttemptEpochMillis(clock.millis() + delay.toMillis());
    }
}
