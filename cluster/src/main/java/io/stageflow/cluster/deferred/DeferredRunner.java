package io.stageflow.cluster.deferred;

import io.stageflow.cluster.io.AttemptJournal;
import io.stageflow.cluster.io.MemoryShare;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.PartitionOutputs;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The deferred stages of one node. Owned by the event loop; {@link #getClient} is thread-safe. */
public final class DeferredRunner {
    /** A backlog that exceeds its cap by this share slows admission, and by twice this share stops it. */
    private static final double CAP_TOLERANCE = 0.1;

    private final Map<String, StageDriver> drivers = new LinkedHashMap<>();

    /** {@code isOverloaded} says whether the node refuses requests for lack of capacity. */
    public DeferredRunner(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            PartitionOutputs outputs,
            BodyReader bodyReader,
            RecordPush recordPush,
            BooleanSupplier isDiskExhausted,
            BooleanSupplier isOverloaded,
            AttemptJournal attempts,
            List<Graph.DeferredVertex> vertices) {
        for (Graph.DeferredVertex vertex : vertices) {
            DeferredContext context = new DeferredContext(
                    environment, rpc, membership, outputs, recordPush, isDiskExhausted, isOverloaded, attempts, vertex);
            long memoryBytes = MemoryShare.DEFERRED_STAGES.getBytes(environment) / vertices.size();
            drivers.put(vertex.name(), new StageDriver(context, groups, bodyReader, memoryBytes));
        }
        rpc.registerHandler(
                DeferredMethods.GET_COVERAGE,
                (_, request) -> CompletableFuture.completedFuture(
                        Packet.of(findDriver(request.message().getTarget()).getStatus(request.message()))));
        rpc.registerHandler(
                DeferredMethods.PROCESS_RANGE,
                (_, request) -> findDriver(request.message().getTarget())
                        .processor
                        .processRange(request.message())
                        .thenApply(Packet::of));
        rpc.registerHandler(
                DeferredMethods.STORE_RESULTS,
                (_, request) -> findDriver(request.message().getTarget())
                        .store
                        .storeResults(request.message(), request.attachments())
                        .thenApply(Packet::of));
        rpc.registerHandler(
                DeferredMethods.COPY_RESULTS,
                (_, request) -> findDriver(request.message().getTarget())
                        .importer
                        .copyResults(request.message())
                        .thenApply(Packet::of));
        rpc.registerHandler(
                DeferredMethods.READ_EXPORT,
                (_, request) -> findDriver(request.message().getCopy().getTarget())
                        .exporter
                        .readExport(request.message()));
        rpc.registerHandler(
                DeferredMethods.QUERY_RESULTS,
                (_, request) -> findDriver(request.message().getTarget()).store.runQuery(request.message()));
        rpc.registerHandler(
                DeferredMethods.QUERY_SUMMARIES,
                (_, request) -> findDriver(request.message().getTarget()).querySummaries(request.message()));
        rpc.registerHandler(
                DeferredMethods.STORE_EARLY_RESULTS,
                (_, request) -> findDriver(request.message().getTarget())
                        .store
                        .storeEarlyResults(request.message(), request.attachments())
                        .thenApply(Packet::of));
        rpc.registerHandler(
                DeferredMethods.GET_EARLY_SEQUENCES,
                (_, request) -> CompletableFuture.completedFuture(Packet.of(
                        findDriver(request.message().getTarget()).store.getEarlySequences(request.message()))));
    }

    public void start() {
        drivers.values().forEach(StageDriver::start);
    }

    public DeferredClient getClient(String stageName) {
        StageDriver driver = drivers.get(stageName);
        if (driver == null) {
            throw new IllegalArgumentException("stageName=" + stageName + " is not one of " + drivers.keySet());
        }
        return driver;
    }

    /**
     * Returns 0 while the stages keep their backlogs within the cap, and 1 or more when admission must stop because a
     * stage does not keep up with its due outputs.
     */
    public double getAdmissionPressure() {
        double fillRatio = 0;
        for (StageDriver driver : drivers.values()) {
            fillRatio = Math.max(fillRatio, driver.getFillRatio());
        }
        return Math.max(0, (fillRatio - 1) / CAP_TOLERANCE - 1);
    }

    /** Returns the age of the oldest output that the partitions led by this node have not processed. */
    public long getBacklogAgeNanos() {
        return drivers.values().stream()
                .mapToLong(StageDriver::getBacklogAgeNanos)
                .max()
                .orElse(0);
    }

    /** Returns the output up to which no stage needs released bodies, for a partition that this node leads. */
    public long findReleasableSequence(int partitionId) {
        return drivers.values().stream()
                .mapToLong(driver -> driver.findReleasableSequence(partitionId))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns the output up to which every stage has run, for a partition that this node leads. */
    public long findProcessedSequence(int partitionId) {
        return drivers.values().stream()
                .mapToLong(driver -> driver.findProcessedSequence(partitionId))
                .min()
                .orElse(Long.MAX_VALUE);
    }

    private StageDriver findDriver(DeferredTarget target) {
        StageDriver driver = drivers.get(target.getStageName());
        if (driver == null) {
            throw new UnavailableException("stageName=" + target.getStageName() + " is not in this node's graph");
        }
        return driver;
    }
}
