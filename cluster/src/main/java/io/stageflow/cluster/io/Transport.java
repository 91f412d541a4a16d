package io.stageflow.cluster.io;

import java.util.List;

/**
 * Frames between nodes. Frames may be lost, duplicated or reordered, but never corrupted. Used on the event loop.
 *
 * <p>A frame from a member of the {@link PeerDirectory} comes from the process at that member's address, and no frame
 * comes from an excluded node or another cluster (I13). Any other sender is unverified.
 */
public interface Transport {
    /** An encoded header with payloads outside the encoding. Nobody modifies the arrays after a send. */
    record Frame(byte[] header, List<byte[]> attachments) {}

    /** Receives events on the event loop. */
    interface Receiver {
        void onFrame(int senderNodeId, Frame frame);

        /**
         * The connection to {@code nodeId} was refused or reset, so frames in flight may be lost. A silent failure has
         * no event.
         */
        void onDisconnect(int nodeId);

        /** A member has refused this node, because it was removed or declared lost. */
        void onExclusion();

        /** A member has refused this process, because another one answers at its node's address. */
        void onDuplicateProcess(String reason);
    }

    void setReceiver(Receiver receiver);

    void setPeers(PeerDirectory peers);

    /**
     * Queues {@code frame}; frames of one event loop iteration share a system call. Returns false, and drops the frame,
     * if the peer's backlog is at its byte bound or the peer is known to be unreachable.
     */
    boolean send(int nodeId, Frame frame);
}
