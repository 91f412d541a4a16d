package io.stageflow.cluster.io;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that a {@link Transport} reaches and refuses.
 *
 * @param creationId distinguishes clusters that were created with the same name; null while the node has no map
 * @param addresses the {@code host:port} of each member, by node id
 * @param excludedAddresses the last address of each node that was removed or declared lost; empty if it is unknown
 * @param acceptsEarlierReleases false if every peer must run this release or a later one
 */
public record PeerDirectory(
        @Nullable Long creationId,
        Map<Integer, String> addresses,
        Map<Integer, String> excludedAddresses,
        boolean acceptsEarlierReleases) {
    public static final PeerDirectory EMPTY = new PeerDirectory(null, Map.of(), Map.of());

    public PeerDirectory(
            @Nullable Long creationId, Map<Integer, String> addresses, Map<Integer, String> excludedAddresses) {
        this(creationId, addresses, excludedAddresses, /* acceptsEarlierReleases= */ true);
    }

    public PeerDirectory withEarlierReleases() {
        return new PeerDirectory(creationId, addresses, excludedAddresses);
    }

    public boolean isSameCluster(@Nullable Long peerCreationId) {
        return creationId == null || peerCreationId == null || creationId.equals(peerCreationId);
    }

    public boolean isMember(int nodeId) {
        return addresses.containsKey(nodeId);
    }

    public boolean isExcluded(int nodeId) {
        return excludedAddresses.containsKey(nodeId);
    }

    /** Whether a process that was verified as {@code nodeId} under {@code previous} is still that node. */
    public boolean keepsMember(PeerDirectory previous, int nodeId) {
        return Objects.equals(creationId, previous.creationId)
                && (acceptsEarlierReleases || !previous.acceptsEarlierReleases)
                && isMember(nodeId)
                && Objects.equals(addresses.get(nodeId), previous.addresses.get(nodeId));
    }

    public static String describeExclusion(int nodeId) {
        return "nodeId=%d was removed or declared lost; it can only join with a new id and an empty data directory"
                .formatted(nodeId);
    }

    public String describeDuplicate(int nodeId) {
        return "another process runs as nodeId=%d at address=%s; a copy of a node cannot take part in the cluster"
                .formatted(nodeId, addresses.get(nodeId));
    }
}
