package io.stageflow.cluster.partition;

import com.google.protobuf.Empty;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.GraphVersion;
import io.stageflow.cluster.keyed.proto.PartitionOperation;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.KeyValueReader;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches the partitions that this node leads to its versions of the keyed stages, once all their members have the
 * same code and all nodes run this release. Then records the {@link FieldFingerprint}s in the same way. Owned by the
 * event loop.
 */
public final class VersionActivator {
    static final RpcMethod<Empty, GraphVersion> GET_VERSION =
            new RpcMethod<>(91, "get-stage-version", Empty.parser(), GraphVersion.parser());
    private static final RpcMethod<Empty, GraphVersion> GET_VERSION_WITH_FIELDS =
            new RpcMethod<>(89, "get-stage-fields", Empty.parser(), GraphVersion.parser());
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Logger LOGGER = LoggerFactory.getLogger(VersionActivator.class);

    private final NodeEnvironment environment;
    private final Rpc rpc;
    private final Membership membership;
    private final RaftGroups groups;
    private final StageVersions versions;
    private final GraphVersion ownVersion;
    private final Set<Integer> busyPartitionIds = new HashSet<>();

    public VersionActivator(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            RaftGroups groups,
            KeyedStateMachine stateMachine) {
        this.environment = environment;
        this.rpc = rpc;
        this.membership = membership;
        this.groups = groups;
        this.versions = stateMachine.versions;
        this.ownVersion = versions.ownVersion;
        stateMachine.setClusterVersions(new ClusterVersions(environment, rpc, membership));
        rpc.registerHandler(GET_VERSION, (_, _) -> CompletableFuture.completedFuture(Packet.of(ownVersion)));
        rpc.registerHandler(
                GET_VERSION_WITH_FIELDS,
                (_, _) -> CompletableFuture.completedFuture(Packet.of(versions.ownVersionWithFields)));
        environment
                .getMetrics()
                .registerGauge(
                        "keyed_outdated_replicas",
                        "Replicas on this node whose partition has not switched to this node's version of the keyed stage",
                        () -> listPartitions(versions::isOutdated).size());
    }

    /** {@code otherMaintenance} shares the timer, so that it does not wake an idle node. */
    public void start(Runnable otherMaintenance) {
        environment.scheduleMaintenance(POLL_INTERVAL, () -> {
            // Any node queries any partition, and the previous release would misread the replies of a newer stage.
            if (membership.getMap().formatVersion() >= FormatVersions.NEWEST) {
                startActivations(listPartitions(versions::isOutdated), GET_VERSION, ownVersion);
                startActivations(
                        listPartitions(versions::lacksFieldFingerprint),
                        GET_VERSION_WITH_FIELDS,
                        versions.ownVersionWithFields);
            }
            otherMaintenance.run();
        });
    }

    private void startActivations(
            List<Integer> partitionIds, RpcMethod<Empty, GraphVersion> method, GraphVersion version) {
        for (int partitionId : partitionIds) {
            if (groups.isLocalLeader(partitionId) && busyPartitionIds.add(partitionId)) {
                Futures.handleResult(
                        environment,
                        activateVersion(partitionId, method, version),
                        _ -> busyPartitionIds.remove(partitionId),
                        _ -> busyPartitionIds.remove(partitionId));
            }
        }
    }

    private List<Integer> listPartitions(Predicate<KeyValueReader> filter) {
        return groups.listLocalGroups().stream()
                .filter(groupId -> {
                    KeyValueReader state = groupId == ClusterMap.MAP_GROUP_ID ? null : groups.getLocalState(groupId);
                    return state != null && filter.test(state);
                })
                .toList();
    }

    /** Records {@code version} if all members return it from {@code method}. */
    private CompletableFuture<Void> activateVersion(
            int partitionId, RpcMethod<Empty, GraphVersion> method, GraphVersion version) {
        Copyset copyset = membership.getMap().getGroupCopyset(partitionId);
        return rpc.callAll(copyset.nodeIds(), method, Empty.getDefaultInstance(), TIMEOUT, _ -> false)
                .thenCompose(versions -> {
                    // During a move, the former member still applies entries.
                    if (copyset.move() != null
                            || Collections.frequency(versions.values(), version)
                                    < copyset.nodeIds().size()) {
                        return CompletableFuture.allOf();
                    }
                    byte[] operation = PartitionOperation.newBuilder()
                            .setNextVersion(version)
                            .build()
                            .toByteArray();
                    return groups.replicate(partitionId, operation, TIMEOUT)
                            .thenRun(() -> LOGGER.info(
                                    "partitionId={} has switched to versions={} of the keyed stages",
                                    partitionId,
                                    ownVersion.getStagesList().stream()
                                            .map(stage -> stage.getStageName() + ":" + stage.getNumber())
                                            .toList()));
                });
    }
}
