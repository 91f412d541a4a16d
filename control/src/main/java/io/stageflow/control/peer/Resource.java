package io.stageflow.control.peer;

import java.time.Duration;

/** A kind of request whose latency {@link PeerHealth} keeps for each node. */
public enum Resource {
    /** The round trip of a heartbeat. */
    HEARTBEAT(Duration.ofSeconds(8)),
    /** A write and fsync of this node's Raft log. */
    SYNC(Duration.ofSeconds(8)),
    APPEND(Duration.ofSeconds(1)),
    /** One record of a read queue. */
    READ(Duration.ofSeconds(1)),
    /** A read request that waited behind no other from this node. All peers share one entry, under this node's id. */
    FIRST_READ(Duration.ofSeconds(1)),
    /** A batch of a stateless stage, less the completion time that its consumer had reported. */
    STAGE(Duration.ofSeconds(2)),
    LEADER_LOOKUP(Duration.ofSeconds(1)),
    /** A request to a relay or a leader, less its linger. */
    DELIVERY(Duration.ofSeconds(8)),
    /** Processing one range of a deferred stage. */
    RANGE(Duration.ofSeconds(8)),
    /** Storing the results of one range. */
    RANGE_RESULTS(Duration.ofSeconds(8));

    /** Without samples, a latency halves in this time. It is several times the usual interval between samples. */
    final double halfLifeNanos;

    Resource(Duration halfLife) {
        this.halfLifeNanos = (double) halfLife.toNanos();
    }
}
