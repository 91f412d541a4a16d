package io.stageflow.cluster.topology;

import static io.stageflow.cluster.membership.MembershipMethods.GET_HEALTH;

import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.proto.MapRequest;
import io.stageflow.cluster.membership.proto.NodeHealth;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** Reports this node's {@link NodeHealth} and collects that of other nodes. Owned by the event loop. */
final class HealthProbe {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** A degraded node still provides redundancy, so it is replaced this many times later than a silent one. */
    private static final int DEGRADED_DELAY_FACTOR = 3;

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private final IntPredicate isCopysetComplete;

    private final BooleanSupplier isDegraded;
    private final DegradationTimer degradation = new DegradationTimer();
    private volatile Duration replacementDelay = ClusterAdministration.DEFAULT_REPLACEMENT_DELAY;

    HealthProbe(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            IntPredicate isCopysetComplete,
            BooleanSupplier isDegraded) {
        this.isDegraded = isDegraded;
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        this.isCopysetComplete = isCopysetComplete;
    }

    void start() {
        environment
                .getEventLoop()
                .scheduleRepeatedly(
                        DegradationTimer.SAMPLE_INTERVAL,
                        () -> degradation.addSample(
                                isDegraded.getAsBoolean(), replacementDelay.multipliedBy(DEGRADED_DELAY_FACTOR)));
        environment
                .getMetrics()
                .registerGauge(
                        "membership_replacement_requested",
                        "1 while this node gives up its slots because it stayed slow or full",
                        () -> degradation.requestsReplacement() ? 1 : 0);
        rpc.registerHandler(GET_HEALTH, (_, _) -> CompletableFuture.completedFuture(Packet.of(createHealth())));
    }

    void setReplacementDelay(Duration replacementDelay) {
        this.replacementDelay = replacementDelay;
    }

    Duration getReplacementDelay() {
        return replacementDelay;
    }

    /** Returns the health of those of {@code nodeIds} that answer, by node id. Never fails. */
    CompletableFuture<Map<Integer, NodeHealth>> collectHealth(Collection<Integer> nodeIds) {
        return rpc.callAll(List.copyOf(nodeIds), GET_HEALTH, MapRequest.getDefaultInstance(), TIMEOUT, _ -> false);
    }

    private NodeHealth createHealth() {
        ClusterMap map = membership.getMap();
        NodeHealth.Builder health = NodeHealth.newBuilder()
                .setMapEpoch(map.epoch())
                .setIncarnation(membership.getIncarnation())
                .setIsDegraded(isDegraded.getAsBoolean() || degradation.requestsReplacement())
                .setRequestsReplacement(degradation.requestsReplacement());
        map.listCopysets(environment.getNodeId()).stream()
                .mapToInt(Copyset::copysetId)
                .filter(isCopysetComplete)
                .forEach(health::addCompleteCopysetIds);
        membership.listPartners().stream()
                .filter(partnerId ->
                        membership.getPeerHealth().getSilenceNanos(partnerId) >= replacementDelay.toNanos())
                .forEach(health::addDownNodeIds);

        return health.setNewestFormatVersion(FormatVersions.NEWEST).build();
    }
}
