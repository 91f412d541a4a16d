package io.stageflow.cluster.queue;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import io.stageflow.cluster.graph.proto.RequestTracking;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Compares this node's wall clock with those of its partners, so that one wrong clock expires no outcome early. Owned
 * by the event loop.
 */
public final class PartnerClocks {
    private static final RpcMethod<Empty, Int64Value> READ_CLOCK =
            new RpcMethod<>(88, "read-clock", Empty.parser(), Int64Value.parser());
    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final long MAX_MEASUREMENT_AGE_MILLIS = 60_000;

    /** Clocks that differ by less are equal within the error of a measurement. */
    private static final long TOLERANCE_MILLIS = 1000;

    private final int nodeId;
    private final EventLoop eventLoop;
    private final Rpc rpc;
    private final Membership membership;

    /** The offsets from this node's clock in ascending order, including its own. */
    private CompletableFuture<List<Long>> offsetsMillis = CompletableFuture.completedFuture(List.of(0L));

    private long measuredNanos;
    private long measuredEpochMillis;

    public PartnerClocks(NodeEnvironment environment, Rpc rpc, Membership membership) {
        this.nodeId = environment.getNodeId();
        this.eventLoop = environment.getEventLoop();
        this.rpc = rpc;
        this.membership = membership;
        rpc.registerHandler(
                READ_CLOCK,
                (_, _) -> CompletableFuture.completedFuture(Packet.of(Int64Value.of(eventLoop.getEpochMillis()))));
    }

    /**
     * Returns {@code tracking} with times by which the earliest clock deletes other outcomes, and the retention of this
     * one starts at the median clock, or the later of two. Without a second clock, it deletes nothing.
     */
    CompletableFuture<RequestTracking> correctTimes(RequestTracking tracking) {
        long nowMillis = eventLoop.getEpochMillis();
        long ageMillis =
                Duration.ofNanos(eventLoop.getNanoTime() - measuredNanos).toMillis();
        boolean hasClockJumped = Math.abs(nowMillis - measuredEpochMillis - ageMillis) > TOLERANCE_MILLIS;
        if (hasClockJumped
                || ageMillis > MAX_MEASUREMENT_AGE_MILLIS
                || offsetsMillis.getNow(List.of()).size() == 1) {
            measuredNanos = eventLoop.getNanoTime();
            measuredEpochMillis = nowMillis;
            offsetsMillis = measureOffsets(nowMillis);
        }
        return offsetsMillis.thenApply(offsets -> {
            long earliestMillis = offsets.size() == 1 ? 0 : nowMillis + offsets.getFirst();
            long expiryMillis =
                    nowMillis + offsets.get(offsets.size() / 2) + tracking.getRetentionMillis() + 2 * TOLERANCE_MILLIS;
            return tracking.toBuilder()
                    .setEpochMillis(earliestMillis)
                    .setRetentionMillis(expiryMillis - earliestMillis)
                    .build();
        });
    }

    /** Waits for one partner that agrees with {@code nowMillis}, or else for two. */
    private CompletableFuture<List<Long>> measureOffsets(long nowMillis) {
        return rpc.callAll(
                        membership.getMap().listPartners(nodeId),
                        READ_CLOCK,
                        Empty.getDefaultInstance(),
                        TIMEOUT,
                        clocks -> clocks.size() >= 2
                                || clocks.values().stream()
                                        .anyMatch(clock -> Math.abs(clock.getValue() - nowMillis) < TOLERANCE_MILLIS))
                .thenApply(clocks -> Stream.concat(
                                Stream.of(0L), clocks.values().stream().map(clock -> clock.getValue() - nowMillis))
                        .sorted()
                        .toList());
    }
}
