package io.stageflow.simulation.deferred;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.deferred.DeferredRunner;
import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.MembershipService;
import io.stageflow.cluster.partition.PartitionOutputs;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStage;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.simulation.SimulatedCluster;
import io.stageflow.simulation.SimulatedProcess;
import io.stageflow.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Three nodes that run one deferred stage over one partition. The test sets the partition's outputs and its leader. */
final class DeferredFixture {
    /** The CPU time per output, so a node processes 1,000 outputs per second. */
    private static final long COST_NANOS = 1_000_000;

    final SimulatedCluster<DeferredRunner> cluster;
    final Simulation simulation;
    final long[] processedCounts;
    final List<Integer> memberIds;
    final List<Long> fallbackSequences = new ArrayList<>();
    final Map<Long, RuntimeException> readFailures = new HashMap<>();
    final Map<Long, Long> retractedSequences = new HashMap<>();

    /** By node id. Empty if the stage keeps no results. */
    final Map<Integer, SequenceStore> stores = new HashMap<>();

    final Map<Integer, PeerHealth> peerHealthByNodeId = new HashMap<>();

    private final Map<Integer, RecordPush> recordPushByNodeId = new HashMap<>();
    private final ClusterMap map;
    private final boolean keepsResults;
    /** If set, a batch is overfull after one output, and all later outputs repeat that one. */
    boolean repeatsOutputs;

    int batchCount;
    int readCount;
    long readOutputCount;
    long poisonSequence;
    long lastSequence;
    long lossGeneration;
    int leaderId;
    int fullDiskNodeId = -1;
    int laggingNodeId = -1;
    boolean isOverloaded;
    boolean pushesSummaries;
    boolean areLowPrioritiesStarved;
    int resultSizeBytes;
    final Set<Integer> overloadedNodeIds = new HashSet<>();

    DeferredFixture(long seed) {
        this(seed, false);
    }

    DeferredFixture(long seed, boolean keepsResults) {
        this(seed, keepsResults, 3);
    }

    /** Only the nodes in {@link #memberIds} have the partition. */
    DeferredFixture(long seed, boolean keepsResults, int nodeCount) {
        this.keepsResults = keepsResults;
        map = SimulatedCluster.createMap(nodeCount);
        memberIds = map.copysets().getFirst().nodeIds();
        processedCounts = new long[nodeCount];
        cluster = new SimulatedCluster<>(seed, nodeCount, this::createNode);
        simulation = cluster.getSimulation();
        cluster.listMachines().forEach(machine -> machine.setCoreCount(1));
        cluster.startNodes();
        simulation.advanceTime(Duration.ofSeconds(1));
    }

    void emitOutputs(int ratePerSecond, int durationSeconds) {
        for (int step = 0; step < 10 * durationSeconds; step++) {
            if (pushesSummaries) {
                recordPushByNodeId
                        .get(leaderId)
                        .addReceivedRecords(LongStream.rangeClosed(lastSequence + 1, lastSequence + ratePerSecond / 10)
                                .mapToObj(sequence -> PushedRecord.newBuilder()
                                        .setBodyReference(ByteString.copyFrom(
                                                ByteBuffer.allocate(8).putLong(0, sequence)))
                                        .setSummary(ByteString.copyFromUtf8("summary"))
                                        .build())
                                .toList());
            }
            lastSequence += ratePerSecond / 10;
            simulation.advanceTime(Duration.ofMillis(100));
        }
    }

    long sumProcessedCounts() {
        return LongStream.of(processedCounts).sum();
    }

    double getLeaderMetric(String name) {
        return cluster.getMachine(leaderId).getProcess().sumMetric(name);
    }

    void awaitTwoCopies(Duration timeout) {
        simulation.runUntil(() -> getLeaderMetric("deferred_under_replicated_items") == 0, timeout);
    }

    /** Returns the sequences that the answers to a query from {@code nodeId} do not cover. */
    List<SequenceSet.Range> findQueryGaps(int nodeId) {
        SequenceSet gaps = SequenceSets.createRange(1, lastSequence + 1);
        for (DeferredStore.Answer answer : simulation.awaitResult(
                cluster.getNode(nodeId).getClient("export").runQuery("key", new byte[0], lastSequence))) {
            gaps = SequenceSets.computeDifference(gaps, answer.coverage());
        }
        return gaps.listRanges();
    }

    /**
     * Returns the unprocessed outputs from {@code startSequence} on that have a summary, as {@code nodeId} finds them.
     */
    SequenceSet querySummaries(int nodeId, long startSequence) {
        return simulation
                .awaitResult(cluster.getNode(nodeId)
                        .getClient("export")
                        .querySummaries("key", new byte[0], createOutputs(startSequence, lastSequence + 1)))
                .coverage();
    }

    private static List<KeyedOutput> createOutputs(long startSequence, long endSequence) {
        return LongStream.range(startSequence, endSequence)
                .mapToObj(sequence -> new KeyedOutput(
                        sequence,
                        "key",
                        new byte[0],
                        new BodyReference(
                                ByteBuffer.allocate(8).putLong(sequence).array())))
                .toList();
    }

    private DeferredRunner createNode(NodeEnvironment environment) {
        Rpc rpc = new Rpc(environment);
        MembershipService membership = new MembershipService(
                environment, rpc, new ClusterMap(map.epoch(), map.nodes(), map.copysets(), List.of(0), 0));
        membership.startHeartbeats();
        peerHealthByNodeId.put(environment.getNodeId(), membership.getPeerHealth());
        BooleanSupplier isRefusing = () -> isOverloaded || overloadedNodeIds.contains(environment.getNodeId());
        membership.getPeerHealth().setOverloadSignal(isRefusing);
        Replica replica = new Replica(environment);
        recordPushByNodeId.put(environment.getNodeId(), new RecordPush(environment, membership));
        DeferredRunner runner = new DeferredRunner(
                StarvedExecutor.wrapEnvironment(environment, () -> areLowPrioritiesStarved),
                rpc,
                membership,
                replica,
                replica,
                replica,
                recordPushByNodeId.get(environment.getNodeId()),
                () -> environment.getNodeId() == fullDiskNodeId,
                isRefusing,
                new AttemptJournal(environment),
                List.of(new Graph.DeferredVertex("export", replica, "")));
        runner.start();
        return runner;
    }

    private static final class RepeatingBatch implements DeferredBatch {
        private double fillRatio;

        @Override
        public void addOutput(KeyedOutput output, Body body) {
            fillRatio = 3;
        }

        @Override
        public void addFallback(KeyedOutput output) {}

        @Override
        public double getFillRatio() {
            return fillRatio;
        }

        @Override
        public boolean repeatsLastOutput(KeyedOutput output) {
            return true;
        }

        @Override
        public List<DeferredStore.Result> finishBatch() {
            return List.of();
        }
    }

    /** Processes a summary like a body. */
    private record SummaryBatch(DeferredBatch batch) implements DeferredBatch {
        @Override
        public void addOutput(KeyedOutput output, Body body) throws IOException {
            batch.addOutput(output, body);
        }

        @Override
        public void addSummary(KeyedOutput output, ByteBuffer summary) {
            try {
                batch.addOutput(output, Body.wrap(new byte[0]));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }

        @Override
        public void addFallback(KeyedOutput output) {
            batch.addFallback(output);
        }

        @Override
        public double getFillRatio() {
            return batch.getFillRatio();
        }

        @Override
        public List<DeferredStore.Result> finishBatch() throws IOException {
            return batch.finishBatch();
        }
    }

    /** Everything around the runner on one node. */
    private final class Replica implements RaftGroups, PartitionOutputs, BodyReader, DeferredStage {
        private final NodeEnvironment environment;

        Replica(NodeEnvironment environment) {
            this.environment = environment;
        }

        @Override
        public byte[] processOutput(KeyedOutput output, Body body) {
            if (output.sequence() == poisonSequence) {
                throw new IllegalStateException("sequence=" + poisonSequence + " cannot be processed");
            }
            SimulatedProcess.consumeCpu(environment, COST_NANOS);
            processedCounts[environment.getNodeId()]++;
            return new byte[resultSizeBytes];
        }

        @Override
        public DeferredBatch startBatch(int partitionId) {
            batchCount++;
            DeferredBatch batch = DeferredStage.super.startBatch(partitionId);
            return repeatsOutputs ? new RepeatingBatch() : new SummaryBatch(batch);
        }

        @Override
        public boolean acceptsSummary(KeyedOutput output, ByteBuffer summary) {
            return true;
        }

        @Override
        public DeferredStore.Answer querySummaries(byte[] query, SortedMap<Long, ByteBuffer> summariesBySequence) {
            SequenceSet coverage = new SequenceSet();
            summariesBySequence.keySet().forEach(coverage::add);
            return new DeferredStore.Answer(coverage, new byte[0]);
        }

        @Override
        public byte[] createFallback(KeyedOutput output) {
            fallbackSequences.add(output.sequence());
            return new byte[0];
        }

        @Override
        public long findRetractedSequence(KeyedOutput output) {
            return retractedSequences.getOrDefault(output.sequence(), 0L);
        }

        @Override
        public @Nullable DeferredStore openStore() {
            return keepsResults
                    ? stores.compute(environment.getNodeId(), (_, previous) -> new SequenceStore(previous))
                    : null;
        }

        @Override
        public boolean isBlocking() {
            return false;
        }

        @Override
        public CompletableFuture<Body> openBody(BodyReference reference, Priority priority) {
            readCount++;
            RuntimeException failure =
                    readFailures.get(ByteBuffer.wrap(reference.encoded()).getLong());
            return failure == null
                    ? CompletableFuture.completedFuture(Body.wrap(new byte[0]))
                    : CompletableFuture.failedFuture(failure);
        }

        @Override
        public long getLossGeneration(int partitionId) {
            return lossGeneration;
        }

        @Override
        public long getLastSequence(int partitionId) {
            return environment.getNodeId() == laggingNodeId ? Math.min(1, lastSequence) : lastSequence;
        }

        @Override
        public List<KeyedOutput> readOutputs(int partitionId, long startSequence, long endSequence) {
            readOutputCount += endSequence - startSequence;
            return createOutputs(startSequence, endSequence);
        }

        @Override
        public CompletableFuture<byte[]> replicate(int groupId, byte[] operation, Duration timeout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<byte[]> replicateWithDeadline(int groupId, byte[] operation, Duration timeout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<byte[]> runQuery(int groupId, byte[] query, Duration timeout) {
            throw new UnsupportedOperationException();
        }

        @Override
        public int getLeaderHint(int groupId) {
            return leaderId;
        }

        @Override
        public int getLeaderTerm(int groupId) {
            return 0;
        }

        @Override
        public void recordLeader(int groupId, int reportedLeaderId, int term) {}

        @Override
        public int getPreferredLeaderId(int groupId) {
            return getLeaderHint(groupId);
        }

        @Override
        public boolean isLocalNodeSlow() {
            return false;
        }

        @Override
        public boolean isLocalLeader(int groupId) {
            return leaderId == environment.getNodeId();
        }

        @Override
        public List<Integer> listDemotedNodeIds() {
            return List.of();
        }

        @Override
        public void setDemotionDelay(Duration demotionDelay) {}

        @Override
        public List<Integer> listLocalGroups() {
            return memberIds.contains(environment.getNodeId()) ? List.of(0) : List.of();
        }

        @Override
        public KeyValueReader getLocalState(int groupId) {
            return environment.getKeyValueStore();
        }
    }
}
