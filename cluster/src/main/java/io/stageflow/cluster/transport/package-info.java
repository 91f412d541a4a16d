/**
 * Frames between nodes over TCP, optionally with mutual TLS, on the node's Netty event loop.
 *
 * <p>Wire format. A frame is partCount (4 bytes), then for each part its length (4) and its bytes. The first part is
 * the header. Integers are big-endian. The first frame in each direction holds a {@code TransportHandshake}.
 *
 * <p>Invariants. No frame is delivered before the handshake has matched the protocol version, the cluster and both node
 * ids, and {@code PeerVerifier} has admitted the sender. The reply to a handshake waits for that decision. Unsent bytes
 * are bounded per connection and per node. Large frames have their own connection, so a heartbeat never waits behind
 * one.
 */
package io.stageflow.cluster.transport;
