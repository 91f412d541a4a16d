package io.stageflow.cluster.transport;

import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.transport.proto.TransportHandshake;
import java.net.ProtocolException;

/**
 * The wire versions that a build can speak. A release keeps the version of its predecessor, so that the two run
 * together.
 */
record ProtocolVersions(int oldest, int newest) {
    /** Version 6 has the frames of version 5. It only tells this release from the earlier ones. */
    static ProtocolVersions selectVersions(PeerDirectory peers) {
        return new ProtocolVersions(peers.acceptsEarlierReleases() ? 5 : 6, 6);
    }

    TransportHandshake.Builder createHandshake() {
        return TransportHandshake.newBuilder().setProtocolVersion(oldest).setNewestProtocolVersion(newest);
    }

    /** Returns the newest version that the sender of {@code handshake} speaks too. */
    int negotiateVersion(TransportHandshake handshake) throws ProtocolException {
        int peerNewest = Math.max(handshake.getProtocolVersion(), handshake.getNewestProtocolVersion());
        int version = Math.min(newest, peerNewest);
        if (version < Math.max(oldest, handshake.getProtocolVersion())) {
            throw new ProtocolException("the peer speaks protocolVersion=%d to %d, and this node %d to %d"
                    .formatted(handshake.getProtocolVersion(), peerNewest, oldest, newest));
        }
        return version;
    }
}
