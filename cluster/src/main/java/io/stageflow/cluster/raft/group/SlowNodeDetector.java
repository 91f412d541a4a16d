package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.raft.proto.SpeedReport;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Finds out whether this node is slow relative to its peers, in CPU, disk or network. Owned by the event loop.
 *
 * <p>The signal is the round trip of an append, which includes the follower's link, event loop and fsync. In each
 * window, a leader compares its followers with each other, so its own slowness and a uniform overload cancel out.
 * Heartbeats carry the verdicts. A node is slow when at least half of the leaders that measure it have said so for
 * three windows in a row. It stays slow for a hold time that doubles with each relapse, so a node that is slow only
 * while it leads does not oscillate.
 */
public final class SlowNodeDetector {
    private static final int WINDOW_TICKS = 4;
    private static final int SLOW_WINDOW_COUNT = 3;
    private static final int VERDICT_LIFETIME_TICKS = 20;
    private static final double SLOW_RATIO = 3;
    /** A smaller difference is not worth a transfer. */
    private static final double SLOW_MARGIN_NANOS = 5e6;

    private static final int MIN_HOLD_TICKS = 50;
    /** A throttled follower answers quickly, so the verdicts end although it is still slow. */
    private static final int MIN_CONGESTED_HOLD_TICKS = 300;

    private static final int MAX_HOLD_TICKS = 3_000;

    private static final class Peer {
        double roundTripSum;
        double squaredRoundTripSum;
        int slowWindowCount;
        long measurementExpiryTick;
        SpeedReport report = SpeedReport.getDefaultInstance();
        long reportExpiryTick;

        /**
         * Weights each round trip by its duration: a node that stalls most of the time answers many requests quickly in
         * between.
         */
        double getDelayNanos() {
            return squaredRoundTripSum / roundTripSum;
        }
    }

    private final Map<Integer, Peer> peers = new TreeMap<>();
    private long tick;
    private long slowUntilTick = -MAX_HOLD_TICKS;
    private int holdTicks;

    void recordRoundTrip(int followerId, long roundTripNanos) {
        Peer peer = getPeer(followerId);
        peer.roundTripSum += (double) roundTripNanos;
        peer.squaredRoundTripSum += Math.pow((double) roundTripNanos, 2);
    }

    public SpeedReport.Builder createReport(int partnerId) {
        Peer peer = getPeer(partnerId);
        SpeedReport.Builder report = SpeedReport.newBuilder().setIsSenderSlow(isLocalNodeSlow());
        if (tick < peer.measurementExpiryTick) {
            report.setIsReceiverSlow(peer.slowWindowCount >= SLOW_WINDOW_COUNT);
        }
        return report;
    }

    public void onReport(int partnerId, SpeedReport report) {
        Peer peer = getPeer(partnerId);
        peer.report = report;
        peer.reportExpiryTick = tick + VERDICT_LIFETIME_TICKS;
    }

    public boolean isLocalNodeSlow() {
        return tick < slowUntilTick;
    }

    /** Whether the partner says that it is slow, or was slow in the last window in which this node measured it. */
    boolean isPartnerSlow(int partnerId) {
        Peer peer = getPeer(partnerId);
        return peer.report.getIsSenderSlow()
                || isEventLoopLate(partnerId)
                || (!isLocalNodeSlow() && tick < peer.measurementExpiryTick && peer.slowWindowCount > 0);
    }

    /** Whether the partner's last heartbeat said that it takes seconds to answer. */
    boolean isEventLoopLate(int partnerId) {
        return getPeer(partnerId).report.getIsEventLoopLate();
    }

    /** Returns the follower's {@link FollowerBudget} per group, or 0 for no limit. */
    long getBudgetBytesPerSecond(int followerId) {
        return getPeer(followerId).report.getBudgetBytesPerSecond();
    }

    int getMaxBatchSizeBytes(int followerId) {
        return getBudgetBytesPerSecond(followerId) == 0
                ? Integer.MAX_VALUE
                : getPeer(followerId).report.getMaxBatchSizeBytes();
    }

    public void onTick(boolean isCongested) {
        if (++tick % WINDOW_TICKS == 0) {
            closeWindow();
        }
        int verdictCount = 0;
        int slowVerdictCount = 0;
        for (Peer peer : peers.values()) {
            if (tick < peer.reportExpiryTick && peer.report.hasIsReceiverSlow()) {
                verdictCount++;
                slowVerdictCount += peer.report.getIsReceiverSlow() ? 1 : 0;
            }
        }
        if (slowVerdictCount > 0 && 2 * slowVerdictCount >= verdictCount) {
            if (!isLocalNodeSlow()) {
                holdTicks = tick - slowUntilTick > MAX_HOLD_TICKS
                        ? MIN_HOLD_TICKS
                        : Math.min(2 * holdTicks, MAX_HOLD_TICKS);
            }
            slowUntilTick = tick + holdTicks;
        }
        if (isCongested && holdTicks < MIN_CONGESTED_HOLD_TICKS) {
            holdTicks = MIN_CONGESTED_HOLD_TICKS;
            slowUntilTick = tick + holdTicks;
        }
    }

    private void closeWindow() {
        List<Peer> measuredPeers = peers.values().stream()
                .filter(peer -> peer.roundTripSum > 0)
                .sorted(Comparator.comparingDouble(Peer::getDelayNanos))
                .toList();
        if (measuredPeers.size() > 1) {
            double medianDelayNanos =
                    measuredPeers.get((measuredPeers.size() - 1) / 2).getDelayNanos();
            for (Peer peer : measuredPeers) {
                boolean isSlow = peer.getDelayNanos()
                        > SLOW_RATIO * medianDelayNanos + SLOW_MARGIN_NANOS + (double) peer.report.getLingerNanos();
                peer.slowWindowCount = isSlow ? peer.slowWindowCount + 1 : 0;
                peer.measurementExpiryTick = tick + VERDICT_LIFETIME_TICKS;
            }
        }
        for (Peer peer : measuredPeers) {
            peer.roundTripSum = 0;
            peer.squaredRoundTripSum = 0;
        }
    }

    private Peer getPeer(int nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }
}
