package io.stageflow.mail.mailbox.stage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.delivery.UndeliveredRequest;
import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.FeedbackStage;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphBuilder;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.StatelessStage;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.filter.FilterStage;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.OutboundMessage;
import io.stageflow.mail.proto.SieveScript;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.simulation.GraphSimulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Filtered deliveries on simulated nodes. A message's id is in its header prefix, and ascends within a session. */
class FilterFaultTest {
    /** Each has a script all the time. */
    private static final List<String> FILTERED = List.of("user0", "user1", "user2", "user3");

    /** Their scripts are activated and deactivated while mail arrives. */
    private static final List<String> TOGGLED = List.of("user4", "user5", "user6");

    private static final String UNFILTERED = "user7";
    private static final List<String> MAILBOXES =
            IntStream.range(0, 8).mapToObj(index -> "user" + index).toList();
    private static final String SCRIPT = """
            require ["fileinto", "mailbox", "envelope", "body"];
            if not envelope :localpart "to" "MAILBOX" { stop; }
            if body :contains "kind0" { discard; }
            elsif body :contains "kind1" { fileinto :create "Work"; }
            elsif body :contains "kind2" { fileinto :create "Work"; keep; redirect "a@example.org"; }
            """;
    private static final int KIND_COUNT = 4;
    private static final int IDS_PER_SESSION = 1000;
    private static final Duration PHASE_DURATION = Duration.ofSeconds(15);

    private final Set<Long> acknowledgedIds = new TreeSet<>();
    private GraphSimulation<Envelope> cluster;
    private int sessionCount;
    private boolean skipsLostBodies;
    private boolean isFirstBodyUnreadable;
    private long claimEpochSeconds;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void eachMessageIsFilteredOnceAndInOrder(long seed) {
        startCluster(seed);
        scheduleClients();
        cluster.runFaults(PHASE_DURATION, 5);
        cluster.waitUntilIdle();
        checkMailboxes();

        int partitionCount = cluster.getMachines().getNode(0).getKeyedClient().getPartitionCount();
        cluster.getMachines()
                .listRunningNodes()
                .forEach(node -> node.getAdministration().setMinPartitionsPerNode(5));
        for (int phase = 0; phase < 3; phase++) {
            scheduleClients();
            cluster.getSimulation().advanceTime(PHASE_DURATION);
        }
        cluster.waitUntilIdle();
        assertThat(cluster.getMachines().getNode(0).getKeyedClient().getPartitionCount())
                .isGreaterThan(partitionCount);
        checkMailboxes();
        assertThat(acknowledgedIds).hasSizeGreaterThan(200);
    }

    /** The other members restart without the lost node, so its partitions replay the message log. */
    @Test
    void replayRepeatsNoAction() {
        startCluster(7);
        scheduleClients();
        cluster.getSimulation().advanceTime(PHASE_DURATION.dividedBy(2));
        cluster.getMachines().listMachines().forEach(machine -> machine.cutPower());
        IntStream.range(0, 4)
                .forEach(nodeId -> cluster.getMachines().getMachine(nodeId).start());
        cluster.getSimulation().advanceTime(Duration.ofSeconds(20));
        cluster.runCall(node -> node.getAdministration().declareLost(4));
        cluster.waitUntilIdle();

        checkMailboxes();
        assertThat(MAILBOXES)
                .anyMatch(mailbox ->
                        runQuery(mailbox, StateQuery.newBuilder().setFolderId(1).setState(true))
                                        .getReplayCount()
                                > 0);
    }

    /** Node 0 has missed the last deliveries and results of its partitions when both other members lose their disks. */
    @Test
    void doubleLossFiltersEachSurvivingMessageOnce() {
        startCluster(11);
        cluster.scheduleClient(Duration.ofSeconds(1), node -> sendMessages(node, 20));
        cluster.waitUntilIdle();
        for (int index = 0; index < 30; index++) {
            cluster.scheduleClient(Duration.ofSeconds(8), node -> sendMessages(node, 10));
        }
        cluster.getSimulation().advanceTime(Duration.ofSeconds(3));
        cluster.getMachines().getNetwork().setNodeIsolated(0, true);
        cluster.getSimulation().advanceTime(Duration.ofSeconds(4));
        List.of(1, 2).forEach(nodeId -> cluster.getMachines().getMachine(nodeId).wipeStorage());
        cluster.getMachines().getNetwork().clearFaults();
        cluster.getMachines().startNodes();
        cluster.waitUntilIdle();

        // A message whose body was lost before its script ran is kept, so that `cluster list-lost` names it.
        skipsLostBodies = true;
        assertThat(FILTERED)
                .anyMatch(mailbox ->
                        runQuery(mailbox, StateQuery.newBuilder().setFolderId(1).setState(true))
                                        .getReplayCount()
                                > 0);
        List<Long> survivingIds = readIds(UNFILTERED, "INBOX");
        for (String mailbox : FILTERED) {
            List<Long> filedIds = readIds(mailbox, "Work");
            assertThat(filedIds)
                    .hasSizeGreaterThan(50)
                    .containsExactlyInAnyOrderElementsOf(selectKinds(survivingIds, 1, 2));
            assertThat(readIds(mailbox, "INBOX")).containsExactlyInAnyOrderElementsOf(selectKinds(survivingIds, 2, 3));
            assertThat(selectKinds(readIds(mailbox, "INBOX"), 2)).isEqualTo(selectKinds(filedIds, 2));
            assertThat(claimRedirects(mailbox)).doesNotHaveDuplicates().containsAll(selectKinds(filedIds, 2));
        }
    }

    /** The filter's own results must not wait for room in the queue that they drain. */
    @Test
    void burstBeyondTheBoundOfTheOutboxIsDelivered() {
        startCluster(3);
        for (int index = 0; index < 30; index++) {
            cluster.scheduleClient(Duration.ofMillis(1), node -> sendMessages(node, 20));
        }
        cluster.waitUntilIdle();

        checkMailboxes();
        assertThat(acknowledgedIds).hasSizeGreaterThan(300);
    }

    /** The filter cannot read one body, as when both of its holders are down. */
    @Test
    void unreadableBodyDelaysOnlyFilteredMail() {
        startCluster(5);
        isFirstBodyUnreadable = true;
        cluster.runCall(node -> sendMessages(node, 1));
        for (int index = 0; index < 40; index++) {
            cluster.scheduleClient(PHASE_DURATION, node -> sendMessages(node, 10));
        }
        cluster.getSimulation().advanceTime(PHASE_DURATION.plusSeconds(3));

        assertThat(acknowledgedIds).hasSize(401);
        assertThat(readIds(UNFILTERED, "INBOX")).hasSize(401);
        assertThat(readIds(FILTERED.getFirst(), "INBOX")).isEmpty();
        assertThat(streamMetric("source_undelivered_requests").sum())
                .isEqualTo(401.0 * (FILTERED.size() + TOGGLED.size()));
        assertThat(streamMetric("source_oldest_undelivered_seconds").max().orElseThrow())
                .isBetween(15.0, 20.0);
        for (var node : cluster.getMachines().listRunningNodes()) {
            GraphRuntime<Envelope> runtime = node;
            assertThat(runtime.getSource().checkKey(FILTERED.getFirst())).isEqualTo(OverloadReason.KEY_FLOODED);
            assertThat(runtime.getSource().checkKey(UNFILTERED)).isNull();
        }
        assertThat(cluster.getMachines().listRunningNodes())
                .flatMap(node -> node.listUndeliveredRequests(request -> request.ageSeconds() > 15, 1000))
                .flatMap(UndeliveredRequest::keys)
                .containsAll(FILTERED)
                .doesNotContain(UNFILTERED);

        isFirstBodyUnreadable = false;
        cluster.waitUntilIdle();
        checkMailboxes();
        assertThat(cluster.getMachines().listRunningNodes())
                .allMatch(node -> node.getSource().checkKey(FILTERED.getFirst()) == null);
    }

    private DoubleStream streamMetric(String name) {
        return cluster.getMachines().listMachines().stream()
                .flatMap(machine -> machine.getProcess().getMetrics().listMetrics().stream())
                .filter(metric -> metric.name().equals(name))
                .mapToDouble(metric -> metric.supplier().getAsDouble());
    }

    private void startCluster(long seed) {
        cluster = new GraphSimulation<>(seed, 5, _ -> createGraph());
        for (String mailbox : MAILBOXES.subList(0, MAILBOXES.indexOf(UNFILTERED))) {
            SieveScript.Builder script = SieveScript.newBuilder()
                    .setName("a")
                    .setContent(ByteString.copyFromUtf8(SCRIPT.replace("MAILBOX", mailbox)));
            cluster.runCall(node ->
                    executeCommand(node, mailbox, FilterCommand.newBuilder().setPutScript(script)));
            cluster.runCall(node ->
                    executeCommand(node, mailbox, FilterCommand.newBuilder().setActivateScript("a")));
        }
    }

    private Graph<Envelope> createGraph() {
        FilterStage filter = new FilterStage("localhost", '/', true);
        FeedbackStage<Delivery> readingFilter = new FeedbackStage<>() {
            @Override
            public byte[] createQuery() {
                return filter.createQuery();
            }

            @Override
            public Delivery completeItem(Delivery item, Context context) {
                return filter.completeItem(item, context);
            }

            @Override
            public Delivery processItem(Delivery input, Body body) {
                if (isFirstBodyUnreadable
                        && input.getFiltering().getInput().getReversePath().equals("0")) {
                    throw new UnavailableException("no copy answers");
                }
                return filter.processItem(input, body);
            }

            @Override
            public Delivery createFallback(Delivery input) {
                return filter.createFallback(input);
            }
        };
        GraphBuilder graph = new GraphBuilder();
        var received = graph.addSource("receive", MailGraph.ENVELOPE);
        received.addStatelessStage(
                        "score",
                        StatelessStage.of(FilterFaultTest::createDelivery, FilterFaultTest::createDelivery),
                        Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                .addKeyedStage("mailbox", new MailboxStage(), "filter", readingFilter)
                .addDeferredStage("index", (_, _) -> new byte[0]);
        return graph.build(received);
    }

    private static Delivery createDelivery(Envelope envelope) {
        return Delivery.newBuilder()
                .setHeaderPrefix(ByteString.copyFromUtf8("X-Id: " + envelope.getReversePath() + "\r\n"))
                .build();
    }

    private void scheduleClients() {
        for (int index = 0; index < 30; index++) {
            cluster.scheduleClient(PHASE_DURATION, node -> sendMessages(node, 6));
            String mailbox = TOGGLED.get(index % TOGGLED.size());
            String name = index % 2 == 0 ? "" : "a";
            // Immediately after messages, so that some are on their way through the filter.
            cluster.scheduleClient(
                    PHASE_DURATION,
                    node -> sendMessages(node, 3)
                            .thenCompose(_ -> executeCommand(
                                    node, mailbox, FilterCommand.newBuilder().setActivateScript(name))));
        }
    }

    /** Sends each message after the reply to its predecessor, and ends at a refusal. */
    private CompletableFuture<?> sendMessages(GraphRuntime<Envelope> node, int messageCount) {
        SourceSession<Envelope> session = node.getSource().openSession();
        long firstId = (long) IDS_PER_SESSION * sessionCount++;
        CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
        for (long id : LongStream.range(firstId, firstId + messageCount).toArray()) {
            previous = previous.thenCompose(_ -> {
                var upload = ((Admission.Admitted<Envelope>) session.admitRequest(0, 4)).upload();
                upload.writeBody(ByteBuffer.wrap(("A: b\r\n\r\nkind" + id % KIND_COUNT).getBytes(UTF_8)));
                Envelope.Builder envelope = Envelope.newBuilder().setReversePath(String.valueOf(id));
                MAILBOXES.forEach(mailbox -> envelope.addRecipients(mailbox + "@example.test"));
                return upload.commit(MAILBOXES, envelope.build()).thenRun(() -> acknowledgedIds.add(id));
            });
        }
        return previous;
    }

    private void checkMailboxes() {
        List<Long> allIds = readIds(UNFILTERED, "INBOX");
        assertThat(allIds).containsAll(acknowledgedIds);
        for (String mailbox : FILTERED) {
            assertThat(readIds(mailbox, "INBOX")).containsExactlyInAnyOrderElementsOf(selectKinds(allIds, 2, 3));
            assertThat(readIds(mailbox, "Work")).containsExactlyInAnyOrderElementsOf(selectKinds(allIds, 1, 2));
            assertThat(claimRedirects(mailbox)).containsExactlyInAnyOrderElementsOf(selectKinds(allIds, 2));
        }
        for (String mailbox : TOGGLED) {
            List<Long> ids = new ArrayList<>(readIds(mailbox, "INBOX"));
            assertThat(ids).containsAll(selectKinds(allIds, 2, 3));
            ids.addAll(readIds(mailbox, "Work"));
            assertThat(selectKinds(ids, 1)).containsExactlyInAnyOrderElementsOf(selectKinds(allIds, 1));
        }
        List<String> markedKeys = new ArrayList<>();
        for (var node : cluster.getMachines().listRunningNodes()) {
            markedKeys.addAll(cluster.getSimulation()
                    .awaitResult(node.getKeyedClient().listMarkedKeys(Filters.OUTBOUND_MARK, null)));
        }
        assertThat(markedKeys).containsAll(FILTERED).doesNotContain(UNFILTERED).doesNotHaveDuplicates();
    }

    private static List<Long> selectKinds(List<Long> ids, int... kinds) {
        return ids.stream()
                .filter(id -> IntStream.of(kinds).anyMatch(kind -> id % KIND_COUNT == kind))
                .toList();
    }

    /** Returns the ids by UID, after checking that each session's ascend. */
    private List<Long> readIds(String mailbox, String folderName) {
        int folderId = Folders.findFolder(
                        runQuery(mailbox, StateQuery.newBuilder().setCatalog(true))
                                .getCatalog(),
                        folderName)
                .map(FolderEntry::getFolderId)
                .orElseThrow();
        MailboxReply snapshot =
                runQuery(mailbox, StateQuery.newBuilder().setFolderId(folderId).setSnapshot(true));
        List<Long> ids = new ArrayList<>();
        FolderUids.splitBatches(FolderUids.collectExistingUids(snapshot)).forEach(batch -> {
            SequenceSet uids = new SequenceSet();
            batch.forEach(uids::add);
            StateQuery.Builder query = StateQuery.newBuilder().setFolderId(folderId);
            query.getMessagesBuilder().addAllDeltas(uids.toDeltas());
            runQuery(mailbox, query).getMessagesList().stream()
                    .filter(message -> !skipsLostBodies || !isLost(message))
                    .forEach(message -> ids.add(Long.parseLong(
                            message.getHeaderPrefix().toStringUtf8().replaceAll("\\D", ""))));
        });
        Map<Long, Long> lastIdsBySession = new HashMap<>();
        for (long id : ids) {
            assertThat(lastIdsBySession.getOrDefault(id / IDS_PER_SESSION, -1L))
                    .as("the predecessor in %s of %s", folderName, mailbox)
                    .isLessThan(id);
            lastIdsBySession.put(id / IDS_PER_SESSION, id);
        }
        return ids;
    }

    private boolean isLost(StoredMessage message) {
        return cluster.runCall(node -> node.getBodyReader()
                .openBody(StoredMessages.getBodyReference(message), Priority.ACCEPTED)
                .handle((_, failure) -> failure != null && UnavailableException.isPermanentLoss(failure)));
    }

    /** Returns the ids of all queued redirects. They stay queued, and are due again at the next call. */
    private List<Long> claimRedirects(String mailbox) {
        claimEpochSeconds += OutboundQueue.MAX_RETRY_SECONDS;
        List<Long> ids = new ArrayList<>();
        List<OutboundMessage> batch;
        do {
            batch = cluster.runCall(node -> executeCommand(
                            node, mailbox, FilterCommand.newBuilder().setClaimOutbound(true)))
                    .getFilter()
                    .getOutboundList();
            batch.forEach(message -> ids.add(Long.parseLong(message.getReversePath())));
        } while (!batch.isEmpty());
        return ids;
    }

    private MailboxReply runQuery(String mailbox, StateQuery.Builder query) {
        return SimulatedMailboxes.decodeReply(cluster.runCall(
                node -> node.getKeyedClient().runQuery(mailbox, query.build().toByteArray())));
    }

    private CompletableFuture<MailboxReply> executeCommand(
            GraphRuntime<Envelope> node, String mailbox, FilterCommand.Builder command) {
        byte[] encoded = MailboxCommand.newBuilder()
                .setFilter(command)
                .setEpochSeconds(claimEpochSeconds)
                .build()
                .toByteArray();
        return node.getKeyedClient().executeCommand(mailbox, encoded).thenApply(SimulatedMailboxes::decodeReply);
    }
}
