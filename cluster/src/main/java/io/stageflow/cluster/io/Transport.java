package io.stageflow.cluster.io;

import java.util.List;

/** Frames between nodes. Frames may be lost, duplicated or reordered, but never corrupted. Used on the event loop. */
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
    }

    void setReceiver(Receiver receiver);

    /** Sets the {@code host:port} at which {@code nodeId} listens. */
    void setAddress(int nodeId, String address);

    /**
     * Queues {@code frame}; frames of one event loop iteration share a system call. Returns false, and drops the frame,
     * if the peer's backlog is at its byte bound or the peer is known to be unreachable.
     */
    boolean send(int nodeId, Frame frame);
}
