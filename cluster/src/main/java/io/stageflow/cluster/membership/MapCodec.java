package io.stageflow.cluster.membership;

import io.stageflow.cluster.membership.proto.CopysetRecord;
import io.stageflow.cluster.membership.proto.MapRecord;
import io.stageflow.cluster.membership.proto.NodeRecord;
import io.stageflow.cluster.membership.proto.RevocationRecord;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Converts a {@link ClusterMap} to and from its stored and wire format. */
public final class MapCodec {
    private MapCodec() {}

    public static MapRecord encodeMap(ClusterMap map) {
        MapRecord.Builder record = MapRecord.newBuilder()
                .setEpoch(map.epoch())
                .addAllPartitionCopysetIds(map.partitionCopysetIds())
                .addAllRemovedNodeIds(map.removedNodeIds())
                .addAllRemovedAddresses(map.removedAddresses().values())
                .setCreationId(map.creationId())
                .setRootPartitionCount(map.partitioning().rootCount())
                .addAllPendingPartitionIds(map.partitioning().pendingIds())
                .setFormatVersion(map.formatVersion())
                .setHasArchive(map.hasArchive())
                .setMapCopysetId(map.mapCopysetId());
        for (NodeInfo node : map.nodes().values()) {
            record.addNodes(NodeRecord.newBuilder()
                    .setNodeId(node.nodeId())
                    .setAddress(node.address())
                    .setFailureDomain(node.failureDomain())
                    .setWeight(node.weight())
                    .setState(NodeRecord.State.valueOf(node.state().name())));
        }
        map.copysets().forEach(copyset -> record.addCopysets(encodeCopyset(copyset)));
        map.revocations()
                .forEach((nodeId, revocation) -> record.putRevocations(
                        nodeId,
                        RevocationRecord.newBuilder()
                                .setTokenDigest(revocation.tokenDigest())
                                .setEpochSeconds(revocation.epochSeconds())
                                .build()));
        return record.build();
    }

    public static ClusterMap decodeMap(MapRecord record) {
        Int2ObjectMap<NodeInfo> nodes = new Int2ObjectLinkedOpenHashMap<>(record.getNodesCount());
        for (NodeRecord node : record.getNodesList()) {
            nodes.put(
                    node.getNodeId(),
                    new NodeInfo(
                            node.getNodeId(),
                            node.getAddress(),
                            node.getFailureDomain(),
                            node.getWeight(),
                            NodeInfo.State.valueOf(node.getState().name())));
        }
        List<Copyset> copysets = IntStream.range(0, record.getCopysetsCount())
                .mapToObj(copysetId -> decodeCopyset(copysetId, record.getCopysets(copysetId)))
                .toList();
        Map<Integer, String> removedAddresses = new TreeMap<>();
        for (int index = 0; index < record.getRemovedNodeIdsCount(); index++) {
            removedAddresses.put(
                    record.getRemovedNodeIds(index),
                    index < record.getRemovedAddressesCount() ? record.getRemovedAddresses(index) : "");
        }
        Map<Integer, Revocation> revocations = new TreeMap<>();
        record.getRevocationsMap()
                .forEach((nodeId, revocation) -> revocations.put(
                        nodeId, new Revocation(revocation.getTokenDigest(), revocation.getEpochSeconds())));
        int partitionCount = record.getPartitionCopysetIdsCount();
        return new ClusterMap(
                record.getEpoch(),
                Collections.unmodifiableMap(nodes),
                copysets,
                List.copyOf(record.getPartitionCopysetIdsList()),
                record.getMapCopysetId(),
                Collections.unmodifiableMap(removedAddresses),
                record.getCreationId(),
                new Partitioning(
                        record.getRootPartitionCount() == 0 ? partitionCount : record.getRootPartitionCount(),
                        partitionCount,
                        record.getPendingPartitionIdsList()),
                record.getFormatVersion(),
                Collections.unmodifiableMap(revocations),
                record.getHasArchive());
    }

    private static CopysetRecord encodeCopyset(Copyset copyset) {
        CopysetRecord.Builder record = CopysetRecord.newBuilder().addAllNodeIds(copyset.nodeIds());
        if (copyset.move() != null) {
            record.getMoveBuilder()
                    .addAllSourceNodeIds(copyset.move().sourceNodeIds())
                    .setTargetNodeId(copyset.move().targetNodeId())
                    .setTargetIncarnation(copyset.move().targetIncarnation());
        }
        return record.build();
    }

    private static Copyset decodeCopyset(int copysetId, CopysetRecord record) {
        return new Copyset(
                copysetId,
                List.copyOf(record.getNodeIdsList()),
                record.hasMove()
                        ? new Copyset.Move(
                                List.copyOf(record.getMove().getSourceNodeIdsList()),
                                record.getMove().getTargetNodeId(),
                                record.getMove().getTargetIncarnation())
                        : null);
    }
}
