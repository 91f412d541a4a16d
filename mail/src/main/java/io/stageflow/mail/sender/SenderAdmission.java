package io.stageflow.mail.sender;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.net.IpRange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Decides which connections and messages a node admits. Thread-safe. Refusing a connection allocates nothing.
 *
 * <p>A connection has one message in flight, so a sender's share of the node is its share of the open connections. A
 * sender above its fair share meets a threshold just below that of its class, and gets the capacity that the others
 * leave.
 */
public final class SenderAdmission {
    /** The result of {@link #admitConnection}. */
    public sealed interface Decision permits Refusal, Permit {}

    /** Why a connection is refused. */
    public enum Refusal implements Decision {
        BUSY,
        BLOCKED
    }

    /** The decisions about the senders of one class. */
    private static final class ClassCounts {
        final LongAdder admittedConnections = new LongAdder();
        final LongAdder refusedConnections = new LongAdder();
        final LongAdder admittedMessages = new LongAdder();
        final LongAdder refusedMessages = new LongAdder();

        private final SurplusDetector withinShareSurplus = new SurplusDetector();
        private final SurplusDetector overShareSurplus = new SurplusDetector();

        /** The surplus of senders above their share does not count against the others. */
        SurplusDetector getSurplusDetector(boolean isOverShare) {
            return isOverShare ? overShareSurplus : withinShareSurplus;
        }
    }

    private static final double OVER_SHARE_CONNECT_MARGIN = 0.12;
    private static final double OVER_SHARE_MESSAGE_MARGIN = 0.03;
    private static final int MIN_FAIR_SHARE = 2;
    private static final int MIN_DOMINANT_CONNECTION_COUNT = 8;

    /** The threshold for connections within the guaranteed share of the lower classes. */
    private static final double GUARANTEED_CONNECT_LOAD = 1.7;
    /** From this share of the connection limit, slow connections close and senders are held to their fair share. */
    private static final double SCARCE_CONNECTION_SHARE = 0.5;
    /** The connections beyond this share of the limit are for good and trusted senders. */
    private static final double UNRESERVED_CONNECTION_SHARE = 0.85;

    private static final double CRITICAL_CONNECTION_SHARE = 0.7;
    private static final int STALL_TIMEOUT_SECONDS = 10;
    private static final int CRITICAL_STALL_TIMEOUT_SECONDS = 3;
    private static final int MIN_CONTENT_BYTES_PER_SECOND = 16 * 1024;
    private static final int OVER_SHARE_MIN_CONTENT_BYTES_PER_SECOND = 256 * 1024;
    private static final long MEMORY_PRESSURE_NANOS = 2_000_000_000L;

    private final SenderRegistry registry;
    private final LoadEstimator load;
    private final int maxConnectionCount;
    private final LongSupplier nanoClock;
    private final Long2IntOpenHashMap connectionCountsBySender = new Long2IntOpenHashMap();
    private final Map<SenderClass, ClassCounts> countsByClass = new EnumMap<>(SenderClass.class);
    private int connectionCount;

    private final ConnectionShedder shedder;
    private final FloodDetector floodDetector;

    private final ClassShares shares;

    private long memoryPressureEndNanos;

    public SenderAdmission(
            SenderRegistry registry,
            LoadEstimator load,
            int maxConnectionCount,
            boolean hasStrictPriority,
            LongSupplier nanoClock) {
        this.registry = registry;
        this.load = load;
        this.maxConnectionCount = maxConnectionCount;
        this.nanoClock = nanoClock;
        this.shares = new ClassShares(hasStrictPriority, nanoClock.getAsLong());
        this.shedder = new ConnectionShedder(nanoClock.getAsLong());
        this.floodDetector = new FloodDetector(nanoClock.getAsLong());
        this.memoryPressureEndNanos = nanoClock.getAsLong();
        for (SenderClass senderClass : SenderClass.values()) {
            countsByClass.put(senderClass, new ClassCounts());
        }
    }

    public void registerMetrics(Metrics metrics) {
        countsByClass.forEach((senderClass, counts) -> Map.of(
                        "connection_admitted",
                        counts.admittedConnections,
                        "connection_refused",
                        counts.refusedConnections,
                        "message_admitted",
                        counts.admittedMessages,
                        "message_refused",
                        counts.refusedMessages)
                .forEach((decision, count) -> metrics.registerCounter(
                        "smtp_sender_decisions",
                        "Admission decisions at connect and at MAIL, by sender class",
                        count::doubleValue,
                        "class",
                        senderClass.name().toLowerCase(Locale.ROOT),
                        "decision",
                        decision)));
    }

    private ClassCounts getCounts(SenderClass senderClass) {
        return Objects.requireNonNull(countsByClass.get(senderClass));
    }

    /** The client's address is IPv6 or IPv4-mapped, in two halves. */
    public synchronized Decision admitConnection(long addressHigh, long addressLow) {
        long nowNanos = nanoClock.getAsLong();
        long senderKey = SenderKeys.createKey(addressHigh, addressLow);
        SenderClass senderClass = classifySender(addressHigh, addressLow);
        boolean isOverShare = exceedsFairShare(senderClass, connectionCountsBySender.get(senderKey) + 1);
        double maxLoad = senderClass.connectLoad - (isOverShare ? OVER_SHARE_CONNECT_MARGIN : 0);
        boolean isGuaranteed = !isOverShare && shares.isGuaranteed(senderClass);
        if (isGuaranteed) {
            maxLoad = GUARANTEED_CONNECT_LOAD;
        }
        double currentLoad = load.estimateLoad(nowNanos, shares.getMessagesPerConnection(nowNanos));
        load.recordLoad(currentLoad, nowNanos);

        boolean isOverloaded = currentLoad >= computeLoadLimit(senderClass, maxLoad, nowNanos)
                || (!isGuaranteed
                        && getCounts(senderClass)
                                .getSurplusDetector(isOverShare)
                                .hasSurplus(nowNanos));
        if (isOverloaded && senderClass != SenderClass.BLOCKED) {
            load.reportRefusal();
        }
        boolean isRefused = isOverloaded || connectionCount >= getConnectionLimit(senderClass, isOverShare, nowNanos);
        shares.recordConnection(senderClass, !isRefused, nowNanos);
        if (isRefused) {
            registry.countAttempt(senderKey, false);
            getCounts(senderClass).refusedConnections.increment();
            return senderClass == SenderClass.BLOCKED ? Refusal.BLOCKED : Refusal.BUSY;
        }

        getCounts(senderClass).admittedConnections.increment();

        connectionCountsBySender.addTo(senderKey, 1);
        load.setConnectionCount(++connectionCount, nowNanos);
        return new Permit(addressHigh, addressLow);
    }

    public synchronized int getConnectionCount() {
        return connectionCount;
    }

    /**
     * A sender with most of the connections counts as unknown. It is usually a relay of mixed mail, whose history would
     * otherwise oscillate with the mail that its class admits.
     */
    private SenderClass classifySender(long addressHigh, long addressLow) {
        SenderClass senderClass = registry.classifySender(addressHigh, addressLow);
        boolean isDominant = connectionCountsBySender.get(SenderKeys.createKey(addressHigh, addressLow))
                > Math.max(MIN_DOMINANT_CONNECTION_COUNT, connectionCount / 2);
        return isDominant && (senderClass == SenderClass.GOOD || senderClass == SenderClass.SPAM)
                ? SenderClass.UNKNOWN
                : senderClass;
    }

    /** The share leaves room for one more sender, so that a single sender cannot define it. */
    private boolean exceedsFairShare(SenderClass senderClass, int senderConnectionCount) {
        return senderClass != SenderClass.TRUSTED
                && senderConnectionCount
                        > Math.max(MIN_FAIR_SHARE, Math.ceilDiv(connectionCount, connectionCountsBySender.size() + 1));
    }

    private double computeLoadLimit(SenderClass senderClass, double threshold, long nowNanos) {
        if (senderClass.isPreferred() && shares.hasCapacityForPreferred(nowNanos)) {
            return SourceSession.MAX_LOAD;
        }
        return Math.min(SourceSession.MAX_LOAD, load.addBurstAllowance(threshold));
    }

    private boolean hasMemoryPressure(long nowNanos) {
        return nowNanos - memoryPressureEndNanos < 0;
    }

    private double getConnectionLimit(SenderClass senderClass, boolean isOverShare, long nowNanos) {
        if (isOverShare || senderClass == SenderClass.SPAM) {
            return hasMemoryPressure(nowNanos) ? 0 : SCARCE_CONNECTION_SHARE * maxConnectionCount;
        }
        return senderClass == SenderClass.UNKNOWN
                ? UNRESERVED_CONNECTION_SHARE * maxConnectionCount
                : maxConnectionCount;
    }

    /** An admitted connection. */
    public final class Permit implements Decision {
        private final long addressHigh;
        private final long addressLow;
        private final long senderKey;
        private boolean hasRequestedMessage;
        private long committedCount;
        private long floodedCount;

        private Permit(long addressHigh, long addressLow) {
            this.addressHigh = addressHigh;
            this.addressLow = addressLow;
            this.senderKey = SenderKeys.createKey(addressHigh, addressLow);
        }

        public <I> Admission<I> admitMessage(SourceSession<I> session, long declaredSizeBytes) {
            synchronized (SenderAdmission.this) {
                SenderClass senderClass = classifySender(addressHigh, addressLow);
                long nowNanos = nanoClock.getAsLong();
                load.recordLoad(load.estimateLoad(nowNanos, shares.getMessagesPerConnection(nowNanos)), nowNanos);
                Admission<I> admission = session.admitRequest(
                        declaredSizeBytes, computeLoadLimit(senderClass, getMaxMessageLoad(senderClass), nowNanos));

                hasRequestedMessage = true;
                OverloadReason refusalReason =
                        admission instanceof Admission.Refused(OverloadReason reason) ? reason : null;
                boolean isAdmitted = refusalReason == null;
                ClassCounts counts = getCounts(senderClass);
                counts.getSurplusDetector(isOverShare(senderClass))
                        .recordMessage(refusalReason == OverloadReason.WINDOW_FULL, load.getWindowSize(), nowNanos);
                registry.countAttempt(senderKey, isAdmitted);
                (isAdmitted ? counts.admittedMessages : counts.refusedMessages).increment();
                if (isAdmitted) {
                    shedder.recordAdmission(nowNanos);

                } else if (refusalReason == OverloadReason.MEMORY_FULL) {
                    reportMemoryPressure();
                }
                return admission;
            }
        }

        /**
         * Counts a message that was refused because of load, and returns whether its connection should close. Surplus
         * connections would otherwise cost a refusal for each of their messages.
         */
        public boolean countOverloadRefusal() {
            synchronized (SenderAdmission.this) {
                return shedder.recordRefusal(connectionCount, nanoClock.getAsLong());
            }
        }

        /**
         * Counts a message that was refused because its mailbox is flooded, and returns whether its connection should
         * close.
         */
        public boolean countFloodRefusal() {
            synchronized (SenderAdmission.this) {
                return floodDetector.recordRefusal(nanoClock.getAsLong()) && ++floodedCount > committedCount;
            }
        }

        /** Counts a message toward the share of its class. One whose recipients were refused took no share. */
        public void recordCommit() {
            synchronized (SenderAdmission.this) {
                shares.recordMessage(
                        classifySender(addressHigh, addressLow), committedCount == 0, nanoClock.getAsLong());
                floodDetector.recordCommit(nanoClock.getAsLong());
                committedCount++;
            }
        }

        /** Must be called once, when the connection has closed. */
        public void releaseConnection() {
            synchronized (SenderAdmission.this) {
                load.setConnectionCount(--connectionCount, nanoClock.getAsLong());
                if (connectionCountsBySender.addTo(senderKey, -1) == 1) {
                    connectionCountsBySender.remove(senderKey);
                }
            }
        }

        /** Reports that this connection has waited long for body memory. */
        public void reportMemoryPressure() {
            synchronized (SenderAdmission.this) {
                memoryPressureEndNanos = nanoClock.getAsLong() + MEMORY_PRESSURE_NANOS;
            }
        }

        /**
         * Returns how far this connection may fall behind its minimum content rate, which depends on the free
         * resources.
         */
        public int getStallTimeoutSeconds() {
            synchronized (SenderAdmission.this) {
                if (connectionCount >= CRITICAL_CONNECTION_SHARE * maxConnectionCount
                        || hasMemoryPressure(nanoClock.getAsLong())) {
                    return CRITICAL_STALL_TIMEOUT_SECONDS;
                }
                boolean isScarce = connectionCount >= SCARCE_CONNECTION_SHARE * maxConnectionCount
                        || load.getSourceLoad() >= SenderClass.SPAM.connectLoad;
                return isScarce ? STALL_TIMEOUT_SECONDS : Integer.MAX_VALUE;
            }
        }

        /** Counts a connection that held scarce resources without completing any message as one spam verdict. */
        public void reportStall() {
            registry.recordVerdict(new IpRange(addressHigh, addressLow, IpRange.ADDRESS_BIT_COUNT), true);
        }

        public int getMinContentBytesPerSecond() {
            synchronized (SenderAdmission.this) {
                return isOverShare(classifySender(addressHigh, addressLow))
                        ? OVER_SHARE_MIN_CONTENT_BYTES_PER_SECOND
                        : MIN_CONTENT_BYTES_PER_SECOND;
            }
        }

        private double getMaxMessageLoad(SenderClass senderClass) {
            if (!hasRequestedMessage && senderClass != SenderClass.BLOCKED) {
                // The connection was admitted for this message, and its TLS handshake has been paid for.
                return Math.max(senderClass.messageLoad, SenderClass.TRUSTED.connectLoad);
            }
            return isOverShare(senderClass)
                    ? senderClass.connectLoad - OVER_SHARE_MESSAGE_MARGIN
                    : senderClass.messageLoad;
        }

        private boolean isOverShare(SenderClass senderClass) {
            return exceedsFairShare(senderClass, connectionCountsBySender.get(senderKey));
        }
    }
}
