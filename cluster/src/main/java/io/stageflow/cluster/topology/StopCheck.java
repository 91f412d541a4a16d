package io.stageflow.cluster.topology;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.repair.PairVerifier;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.membership.proto.StorageReport;
import io.stageflow.cluster.membership.proto.StorageRequest;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides whether the cluster can do without a node and its disk. Owned by the event loop. */
public final class StopCheck {
    /** Ends each obstacle that goes away if the caller keeps asking. */
    public static final String VERIFYING_DESCRIPTION = "is reading its copies of the node's bodies";

    private static final RpcMethod<StorageRequest, StorageReport> VERIFY_STORAGE =
            new RpcMethod<>(9, "VerifyStorage", StorageRequest.parser(), StorageReport.parser());
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    /** Includes the time for which a partner waits for its reading to end. */
    private static final Duration VERIFICATION_TIMEOUT = Duration.ofSeconds(5);

    private record Verification(long verificationId, long requestNanos) {}

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;

    /** By the node whose disk is to be given up. */
    private final Map<Integer, Verification> verifications = new HashMap<>();

    /** The calls of {@link #reserveRestart} that are in progress or have succeeded. */
    private int reservationCount;

    /** {@code storageVerifier} checks this node's files and then describes its condition. */
    public StopCheck(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            Function<StorageRequest, CompletableFuture<StorageReport>> storageVerifier) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        rpc.registerHandler(
                VERIFY_STORAGE,
                (_, request) -> storageVerifier
                        .apply(request.message())
                        .exceptionallyCompose(this::reportFailure)
                        .thenApply(report -> Packet.of(addReservation(report))));
    }

    private StorageReport addReservation(StorageReport report) {
        return reservationCount == 0 || report.hasStoreProblem()
                ? report
                : report.toBuilder().setStoreProblem("stopping").build();
    }

    private CompletableFuture<StorageReport> reportFailure(Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        return Futures.isOperatingError(cause)
                ? CompletableFuture.completedFuture(StorageReport.newBuilder()
                        .setMapEpoch(membership.getMap().epoch())
                        .setVerificationFailure(cause.toString())
                        .build())
                : CompletableFuture.failedFuture(failure);
    }

    /**
     * Returns why stopping the node now could leave a copyset with two members down. An empty list means that it is
     * safe. Thread-safe.
     */
    public CompletableFuture<List<String>> listObstacles(int nodeId) {
        return CompletableFuture.completedFuture(nodeId)
                .thenComposeAsync(
                        _ -> collectObstacles(nodeId, StorageRequest.getDefaultInstance(), TIMEOUT),
                        environment.getEventLoop());
    }

    /**
     * Like {@link #listObstacles} for this node, which must stop after an empty result. It reports that before it asks
     * its partners, so two of them never both get that result. Thread-safe.
     */
    public CompletableFuture<List<String>> reserveRestart() {
        return CompletableFuture.runAsync(() -> reservationCount++, environment.getEventLoop())
                .thenCompose(_ -> listObstacles(environment.getNodeId()))
                .whenCompleteAsync(
                        (obstacles, failure) -> {
                            if (failure != null || !obstacles.isEmpty()) {
                                reservationCount--;
                            }
                        },
                        environment.getEventLoop());
    }

    /**
     * Like {@link #listObstacles}, but the partners must also have read their copies of the node's bodies. Repeated
     * calls continue that reading, and the call after a safe result starts a new one. Thread-safe.
     */
    public CompletableFuture<List<String>> listDiskObstacles(int nodeId) {
        return listObstacles(nodeId)
                .thenComposeAsync(
                        obstacles -> obstacles.isEmpty()
                                ? verifyCopies(nodeId)
                                : CompletableFuture.completedFuture(obstacles),
                        environment.getEventLoop());
    }

    private CompletableFuture<List<String>> verifyCopies(int nodeId) {
        long nowNanos = environment.getEventLoop().getNanoTime();
        verifications
                .values()
                .removeIf(earlier -> nowNanos - earlier.requestNanos() > PairVerifier.IDLE_TIMEOUT.toNanos());
        Verification running = verifications.get(nodeId);
        long verificationId = running == null ? environment.getRandom().nextLong() : running.verificationId();
        verifications.put(nodeId, new Verification(verificationId, nowNanos));
        StorageRequest request = StorageRequest.newBuilder()
                .setDiscardedNodeId(nodeId)
                .setVerificationId(verificationId)
                .build();
        return collectObstacles(nodeId, request, VERIFICATION_TIMEOUT).thenApply(obstacles -> {
            if (obstacles.isEmpty()) {
                verifications.remove(nodeId);
            }
            return obstacles;
        });
    }

    private CompletableFuture<List<String>> collectObstacles(int nodeId, StorageRequest request, Duration timeout) {
        ClusterMap map = membership.getMap();
        Set<Integer> nodeIds = new TreeSet<>(map.listPartners(nodeId));
        // These know of a newer map that gives the node other partners.
        nodeIds.add(nodeId);
        nodeIds.addAll(map.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds());
        nodeIds.removeIf(map::isLost);
        return rpc.callAll(List.copyOf(nodeIds), VERIFY_STORAGE, request, timeout, _ -> false)
                .thenApply(reports -> evaluateReports(map, nodeId, request.hasDiscardedNodeId(), reports));
    }

    private static List<String> evaluateReports(
            ClusterMap map, int nodeId, boolean discardsDisk, Map<Integer, StorageReport> reports) {
        List<String> obstacles = new ArrayList<>();
        if (discardsDisk && mayHideBodies(nodeId, reports)) {
            obstacles.add("a read error on nodeId=" + nodeId + " may hide bodies that its partners lack");
        }
        if (reports.values().stream().anyMatch(report -> report.getMapEpoch() != map.epoch())) {
            obstacles.add("the cluster map is changing");
        }
        if (map.getGroupCopyset(ClusterMap.MAP_GROUP_ID).nodeIds().stream()
                        .filter(reports::containsKey)
                        .count()
                < 2) {
            obstacles.add("no majority of the map group confirms mapEpoch=" + map.epoch());
        }
        for (Copyset copyset : map.copysets()) {
            // Until a move ends, its sources vote and hold bodies, and its target may not.
            if (copyset.move() != null && copyset.holdsData(nodeId)) {
                obstacles.add("a slot of copysetId=%d is moving from nodeIds=%s to nodeId=%d"
                        .formatted(
                                copyset.copysetId(),
                                copyset.listMoveSources(),
                                copyset.move().targetNodeId()));
            }
        }
        for (Copyset copyset : map.listCopysets(nodeId)) {
            for (int memberId : copyset.nodeIds()) {
                StorageReport report = reports.get(memberId);
                if (memberId != nodeId
                        && (report == null
                                || report.hasStoreProblem()
                                || isDemoted(memberId, reports)
                                || !report.getIntactCopysetIdsList().contains(copyset.copysetId()))) {
                    obstacles.add("nodeId=%d of copysetId=%d %s"
                            .formatted(memberId, copyset.copysetId(), describeMember(report)));
                }
            }
        }
        new TreeMap<>(reports).forEach((memberId, report) -> {
            if (report.getIsVerifying()) {
                obstacles.add("nodeId=" + memberId + " " + VERIFYING_DESCRIPTION);
            }
        });
        return obstacles;
    }

    private static boolean isDemoted(int nodeId, Map<Integer, StorageReport> reports) {
        return reports.values().stream()
                .anyMatch(report -> report.getDemotedNodeIdsList().contains(nodeId));
    }

    /** An index gap counts even if no partner names {@code nodeId}: a partner can lose a batch that it has copied. */
    private static boolean mayHideBodies(int nodeId, Map<Integer, StorageReport> reports) {
        return reports.values().stream()
                        .anyMatch(report ->
                                report.getUnreadableSourceNodeIdsList().contains(nodeId))
                || reports.getOrDefault(nodeId, StorageReport.getDefaultInstance())
                        .getHasIndexGap();
    }

    private static String describeMember(@Nullable StorageReport report) {
        if (report == null) {
            return "does not answer";
        }
        if (report.hasVerificationFailure()) {
            return "cannot verify its copies: " + report.getVerificationFailure();
        }
        return report.hasStoreProblem() ? "is out of service: " + report.getStoreProblem() : "is catching up";
    }
}
