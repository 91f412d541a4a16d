package io.stageflow.cluster.membership;

import io.stageflow.cluster.io.PeerDirectory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * An immutable version of the cluster's placement.
 *
 * @param nodes by node id, in ascending order
 * @param copysets indexed by copyset id; later maps may have more
 * @param partitionCopysetIds indexed by partition id
 * @param mapCopysetId the copyset whose Raft group stores this map
 * @param removedAddresses the last address of each former node, by node id in ascending order; ids are never reused
 * @param creationId distinguishes clusters that were created with the same configuration
 * @param formatVersion the {@linkplain FormatVersions formats} that every node reads; it never decreases
 * @param revocations by the id of a former node
 * @param hasArchive whether some records may be in an object store only; it never becomes false again
 */
public record ClusterMap(
        long epoch,
        Map<Integer, NodeInfo> nodes,
        List<Copyset> copysets,
        List<Integer> partitionCopysetIds,
        int mapCopysetId,
        Map<Integer, String> removedAddresses,
        long creationId,
        Partitioning partitioning,
        int formatVersion,
        Map<Integer, Revocation> revocations,
        boolean hasArchive) {
    /** The id of the Raft group that stores the map. The group id of a partition is its partition id. */
    public static final int MAP_GROUP_ID = -1;

    public ClusterMap {
        copysets = CopysetList.copyOf(copysets);
    }

    public ClusterMap(
            long epoch,
            Map<Integer, NodeInfo> nodes,
            List<Copyset> copysets,
            List<Integer> partitionCopysetIds,
            int mapCopysetId) {
        this(
                epoch,
                nodes,
                copysets,
                partitionCopysetIds,
                mapCopysetId,
                Map.of(),
                0,
                new Partitioning(partitionCopysetIds.size(), partitionCopysetIds.size(), List.of()),
                FormatVersions.NEWEST,
                Map.of(),
                false);
    }

    /** Whether {@code nodeId} has a slot, or had one that is still being copied. */
    public boolean holdsData(int nodeId) {
        return !listCopysets(nodeId).isEmpty() || copysets.stream().anyMatch(copyset -> copyset.holdsData(nodeId));
    }

    public ClusterMap withoutNode(int nodeId) {
        Map<Integer, NodeInfo> sortedNodes = new TreeMap<>(nodes);
        Map<Integer, String> sortedAddresses = new TreeMap<>(removedAddresses);
        sortedAddresses.computeIfAbsent(nodeId, _ -> getNode(nodeId).address());
        sortedNodes.remove(nodeId);
        return createCopy(copy -> {
            copy.nodes = Collections.unmodifiableMap(sortedNodes);
            copy.removedAddresses = Collections.unmodifiableMap(sortedAddresses);
        });
    }

    public Set<Integer> removedNodeIds() {
        return removedAddresses.keySet();
    }

    /** Whether {@code nodeId} was removed or declared lost. A node that is merely absent may be newer than this map. */
    public boolean isExcluded(int nodeId) {
        return nodes.containsKey(nodeId) ? isLost(nodeId) : removedAddresses.containsKey(nodeId);
    }

    PeerDirectory createPeerDirectory() {
        Map<Integer, String> addresses = new HashMap<>();
        Map<Integer, String> excludedAddresses = new HashMap<>(removedAddresses);
        nodes.forEach((nodeId, node) -> (isLost(nodeId) ? excludedAddresses : addresses).put(nodeId, node.address()));
        return new PeerDirectory(creationId, addresses, excludedAddresses, formatVersion >= FormatVersions.FORMAT_2);
    }

    public NodeInfo getNode(int nodeId) {
        NodeInfo node = nodes.get(nodeId);
        if (node == null) {
            throw new IllegalArgumentException("nodeId=" + nodeId + " is not in the cluster map");
        }
        return node;
    }

    /** Whether {@code nodeId} was declared lost or is not in the map. */
    public boolean isLost(int nodeId) {
        NodeInfo node = nodes.get(nodeId);
        return node == null || node.state() == NodeInfo.State.LOST;
    }

    /** Returns a copy in which {@code node} is added, or replaces the node with its id. */
    public ClusterMap withNode(NodeInfo node) {
        Map<Integer, NodeInfo> sortedNodes = new TreeMap<>(nodes);
        sortedNodes.put(node.nodeId(), node);
        return createCopy(copy -> copy.nodes = Collections.unmodifiableMap(sortedNodes));
    }

    /** Returns a copy in which {@code copyset} replaces the copyset with its id. */
    public ClusterMap withCopyset(Copyset copyset) {
        List<Copyset> newCopysets = new ArrayList<>(copysets);
        newCopysets.set(copyset.copysetId(), copyset);
        return createCopy(copy -> copy.copysets = List.copyOf(newCopysets));
    }

    public ClusterMap withPartitions(
            List<Copyset> newCopysets, List<Integer> newCopysetIds, Collection<Integer> pendingIds) {
        return createCopy(copy -> {
            copy.copysets = List.copyOf(newCopysets);
            copy.partitionCopysetIds = List.copyOf(newCopysetIds);
            copy.partitioning = new Partitioning(partitioning.rootCount(), newCopysetIds.size(), pendingIds);
        });
    }

    public ClusterMap withFormatVersion(int version) {
        return createCopy(copy -> copy.formatVersion = version);
    }

    public ClusterMap withRevocation(int nodeId, Revocation revocation) {
        Map<Integer, Revocation> sortedRevocations = new TreeMap<>(revocations);
        sortedRevocations.putIfAbsent(nodeId, revocation);
        return createCopy(copy -> copy.revocations = Collections.unmodifiableMap(sortedRevocations));
    }

    public ClusterMap withArchive() {
        return createCopy(copy -> copy.hasArchive = true);
    }

    public int getPartitionCount() {
        return partitionCopysetIds.size();
    }

    /** Returns the partition whose hash range contains {@code key}. */
    public int findPartitionId(String key) {
        return partitioning.findPartitionId(key);
    }

    /** Returns the copyset that should replicate Raft group {@code groupId}. */
    public Copyset getGroupCopyset(int groupId) {
        return copysets.get(groupId == MAP_GROUP_ID ? mapCopysetId : partitionCopysetIds.get(groupId));
    }

    public List<Copyset> listCopysets(int nodeId) {
        return CopysetList.copyOf(copysets).listCopysets(nodeId);
    }

    /** Returns the other members of the copysets of {@code nodeId}, in ascending order. */
    public List<Integer> listPartners(int nodeId) {
        return listCopysets(nodeId).stream()
                .flatMap(copyset -> copyset.nodeIds().stream())
                .filter(memberId -> memberId != nodeId)
                .distinct()
                .sorted()
                .toList();
    }

    private ClusterMap createCopy(Consumer<MutableCopy> change) {
        MutableCopy copy = new MutableCopy();
        change.accept(copy);
        return new ClusterMap(
                epoch,
                copy.nodes,
                copy.copysets,
                copy.partitionCopysetIds,
                mapCopysetId,
                copy.removedAddresses,
                creationId,
                copy.partitioning,
                copy.formatVersion,
                copy.revocations,
                copy.hasArchive);
    }

    /** The components that can differ in a copy of this map. */
    private final class MutableCopy {
        Map<Integer, NodeInfo> nodes = nodes();
        List<Copyset> copysets = copysets();
        List<Integer> partitionCopysetIds = partitionCopysetIds();
        Map<Integer, String> removedAddresses = removedAddresses();
        Partitioning partitioning = partitioning();
        int formatVersion = formatVersion();
        Map<Integer, Revocation> revocations = revocations();
        boolean hasArchive = hasArchive();
    }
}
