package io.stageflow.mail.sender;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.net.IpRange;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;

/**
 * Gives each connection and message a priority, and compares it with the source's cutoff. Thread-safe. Refusing a
 * connection allocates nothing.
 *
 * <p>A connection has one message in flight, so a sender's share of the node is its share of the open connections. A
 * sender above its fair share is last in its class. One that causes a surge ({@link SenderUsage}) comes after all
 * classes, as do the recipients of long lists, and gets the capacity that the others leave.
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
    }

    /** Open connections come before new ones of their class, and after those of the next class. */
    private static final double OPEN_CONNECTION_BONUS = 0.96 * SourceSession.PRIORITY_STEP;

    /** A connection was admitted for its first message, and has already cost a TLS handshake. */
    private static final double FIRST_MESSAGE_BONUS = 4 * SourceSession.PRIORITY_STEP;

    /** Below that of its messages, so that an admitted connection is not refused at once. */
    private static final double SURGING_CONNECTION_PRIORITY =
            SourceSession.EXCESS_PRIORITY - SourceSession.PRIORITY_STEP / 4;

    /** One in this many connections of senders without a history has the good priority, so that they can earn one. */
    private static final int PROMOTION_INTERVAL = 64;

    /** The priority of a sender that returns after a refusal rises to the good one within this time. */
    private static final double MAX_WAIT_SECONDS = 900;

    private static final int MAX_CONSECUTIVE_REFUSAL_COUNT = 20;
    private static final int REFUSALS_PER_CLOSE = 6;
    private static final int MIN_FAIR_SHARE = 8;

    /** From this share of the connection limit, slow connections close and senders are held to their fair share. */
    private static final double CONTENDED_CONNECTION_SHARE = 0.5;
    /** The connections beyond this share of the limit are for good and trusted senders. */
    private static final double UNRESERVED_CONNECTION_SHARE = 0.85;

    private static final double CRITICAL_CONNECTION_SHARE = 0.7;
    private static final int STALL_TIMEOUT_SECONDS = 10;
    private static final int CRITICAL_STALL_TIMEOUT_SECONDS = 3;
    private static final int MIN_CONTENT_BYTES_PER_SECOND = 16 * 1024;
    private static final int OVER_SHARE_MIN_CONTENT_BYTES_PER_SECOND = 256 * 1024;
    private static final long MEMORY_PRESSURE_NANOS = 2_000_000_000L;

    private final SenderRegistry registry;
    private final Source<?> source;
    private final SenderUsage usage;
    private final SurgeEndDetector surgeEnd;
    private final int maxConnectionCount;
    private final LongSupplier nanoClock;
    private final Long2IntOpenHashMap connectionCountsBySender = new Long2IntOpenHashMap();
    private final Map<SenderClass, ClassCounts> countsByClass = new EnumMap<>(SenderClass.class);
    private int connectionCount;
    private long unknownConnectionCount;
    private long refusalCountSinceClose;
    private boolean hasAdmittedSinceClose;
    private long memoryPressureEndNanos;

    public SenderAdmission(SenderRegistry registry, Source<?> source, int maxConnectionCount, LongSupplier nanoClock) {
        this.registry = registry;
        this.source = source;
        this.maxConnectionCount = maxConnectionCount;
        this.nanoClock = nanoClock;
        this.usage = new SenderUsage(nanoClock.getAsLong());
        this.surgeEnd = new SurgeEndDetector(nanoClock.getAsLong());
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
        long senderKey = SenderKeys.createKey(addressHigh, addressLow);
        SenderClass senderClass = classifySender(addressHigh, addressLow);
        boolean isOverShare = exceedsFairShare(senderClass, connectionCountsBySender.get(senderKey) + 1);
        boolean isPromoted = (senderClass == SenderClass.UNKNOWN || senderClass == SenderClass.PROBATIONARY)
                && !isOverShare
                && ++unknownConnectionCount % PROMOTION_INTERVAL == 0;
        double priority = isPromoted ? SenderClass.GOOD.priority : computePriority(senderClass, senderKey);
        long nowNanos = nanoClock.getAsLong();
        surgeEnd.recordAttempt(nowNanos);
        boolean isSurging = isSurging(senderClass, senderKey, nowNanos);
        if (!source.admitPriority(isSurging ? SURGING_CONNECTION_PRIORITY : applyFairShare(priority, isOverShare))
                || connectionCount >= getConnectionLimit(senderClass, isOverShare, nowNanos)) {
            if (senderClass != SenderClass.BLOCKED) {
                usage.recordRefusal(senderKey, nowNanos);
            }
            if (senderClass == SenderClass.GOOD && !isSurging) {
                surgeEnd.recordGoodSenderRefusal();
            }
            registry.countAttempt(senderKey, false);
            getCounts(senderClass).refusedConnections.increment();
            return senderClass == SenderClass.BLOCKED ? Refusal.BLOCKED : Refusal.BUSY;
        }

        getCounts(senderClass).admittedConnections.increment();

        connectionCountsBySender.addTo(senderKey, 1);
        connectionCount++;
        return new Permit(addressHigh, addressLow, priority, nowNanos);
    }

    public synchronized int getConnectionCount() {
        return connectionCount;
    }

    /**
     * A sender with most of the connections is usually a relay of mixed mail. It counts as unknown at worst, because
     * its history would otherwise oscillate with the mail that its class admits.
     */
    private SenderClass classifySender(long addressHigh, long addressLow) {
        SenderClass senderClass = registry.classifySender(addressHigh, addressLow);
        boolean isRelay = (senderClass == SenderClass.SPAM || senderClass == SenderClass.SUSPECTED)
                && connectionCountsBySender.get(SenderKeys.createKey(addressHigh, addressLow))
                        > Math.max(MIN_FAIR_SHARE, connectionCount / 2);
        return isRelay ? SenderClass.UNKNOWN : senderClass;
    }

    private boolean isSurging(SenderClass senderClass, long senderKey, long nowNanos) {
        return senderClass != SenderClass.TRUSTED
                && senderClass != SenderClass.BLOCKED
                && usage.isSurging(senderKey, nowNanos);
    }

    private double computePriority(SenderClass senderClass, long senderKey) {
        return senderClass == SenderClass.PROBATIONARY
                ? senderClass.priority
                        + (SenderClass.GOOD.priority - senderClass.priority)
                                * Math.min(1, registry.getWaitSeconds(senderKey) / MAX_WAIT_SECONDS)
                : senderClass.priority;
    }

    private static double applyFairShare(double priority, boolean isOverShare) {
        return isOverShare ? priority - SourceSession.PRIORITY_STEP / 2 : priority;
    }

    /** The share leaves room for one more sender, so that a single sender cannot define it. */
    private boolean exceedsFairShare(SenderClass senderClass, int senderConnectionCount) {
        return senderClass != SenderClass.TRUSTED
                && senderConnectionCount
                        > Math.max(MIN_FAIR_SHARE, Math.ceilDiv(connectionCount, connectionCountsBySender.size() + 1));
    }

    private boolean hasMemoryPressure(long nowNanos) {
        return nowNanos - memoryPressureEndNanos < 0;
    }

    private double getConnectionLimit(SenderClass senderClass, boolean isOverShare, long nowNanos) {
        if (isOverShare || senderClass == SenderClass.SPAM) {
            return hasMemoryPressure(nowNanos) ? 0 : CONTENDED_CONNECTION_SHARE * maxConnectionCount;
        }
        return senderClass == SenderClass.UNKNOWN
                ? UNRESERVED_CONNECTION_SHARE * maxConnectionCount
                : maxConnectionCount;
    }

    /** An admitted connection. One thread at a time uses it. */
    public final class Permit implements Decision {
        private final long addressHigh;
        private final long addressLow;
        private final long senderKey;
        private final double connectionPriority;
        private final long openNanos;
        private double messagePriority;
        private boolean hasRequestedMessage;
        private boolean hasFailedCommand;
        private long committedCount;
        private long overloadCount;
        private long floodedCount;

        private Permit(long addressHigh, long addressLow, double connectionPriority, long openNanos) {
            this.addressHigh = addressHigh;
            this.addressLow = addressLow;
            this.senderKey = SenderKeys.createKey(addressHigh, addressLow);
            this.connectionPriority = connectionPriority;
            this.openNanos = openNanos;
        }

        /** Returns a future that succeeds when {@link #isBlocked} reflects the blocklists. Does not block. */
        public CompletableFuture<Void> lookUpSender() {
            return registry.lookUpSender(addressHigh, addressLow);
        }

        public boolean isBlocked() {
            return registry.classifySender(addressHigh, addressLow) == SenderClass.BLOCKED;
        }

        public <I> Admission<I> admitMessage(SourceSession<I> session, long declaredSizeBytes) {
            synchronized (SenderAdmission.this) {
                SenderClass senderClass = classifySender(addressHigh, addressLow);
                long nowNanos = nanoClock.getAsLong();
                boolean isSurging = isSurging(senderClass, senderKey, nowNanos);
                messagePriority = isSurging ? SourceSession.EXCESS_PRIORITY : computeMessagePriority(senderClass);
                double bonus = isSurging ? 0 : getBonus();
                Admission<I> admission = session.admitRequest(
                        declaredSizeBytes, senderClass == SenderClass.BLOCKED ? 0 : messagePriority + bonus);
                hasRequestedMessage = true;
                boolean isAdmitted = admission instanceof Admission.Admitted;
                hasAdmittedSinceClose |= isAdmitted;
                if (!isAdmitted) {
                    usage.recordRefusal(senderKey, nowNanos);
                }
                ClassCounts counts = getCounts(senderClass);
                registry.countAttempt(senderKey, isAdmitted);
                (isAdmitted ? counts.admittedMessages : counts.refusedMessages).increment();
                if (admission instanceof Admission.Refused(OverloadReason reason)
                        && reason == OverloadReason.MEMORY_FULL) {
                    reportMemoryPressure();
                }
                return admission;
            }
        }

        /**
         * Returns the priority that the next message will probably have, or 0 if it is not worth a wait. Other senders
         * than good ones come too far behind.
         */
        double getWaitingPriority() {
            double priority = hasRequestedMessage ? messagePriority : connectionPriority;
            return priority < applyFairShare(SenderClass.GOOD.priority, /* isOverShare= */ true)
                    ? 0
                    : priority + getBonus();
        }

        /** Whether the next message lets those of newer connections go first. See {@link SurgeEndDetector}. */
        boolean isLeftFromSurge() {
            synchronized (SenderAdmission.this) {
                return connectionPriority < SenderClass.TRUSTED.priority
                        && surgeEnd.isLeftFromSurge(openNanos, nanoClock.getAsLong());
            }
        }

        private double getBonus() {
            return hasRequestedMessage ? OPEN_CONNECTION_BONUS : FIRST_MESSAGE_BONUS;
        }

        /** Returns the priority of the last message, without the bonus for its open connection. */
        public double getPriority() {
            return messagePriority;
        }

        /**
         * Counts a message that was refused because of load, and returns whether its connection should close. Excess
         * connections would otherwise cost a refusal for each of their messages.
         */
        public boolean countOverloadRefusal() {
            synchronized (SenderAdmission.this) {
                // A stalled node admits nothing, and will need its connections afterwards.
                boolean isExcess = ++refusalCountSinceClose >= REFUSALS_PER_CLOSE
                        && hasAdmittedSinceClose
                        && connectionCount > source.getWindowSize();
                if (isExcess) {
                    refusalCountSinceClose = 0;
                    hasAdmittedSinceClose = false;
                }
                return isExcess || ++overloadCount > MAX_CONSECUTIVE_REFUSAL_COUNT;
            }
        }

        /**
         * Counts a message that was refused because its mailbox is flooded, and returns whether its connection should
         * close: it mostly floods, and the node is refusing connections.
         */
        public boolean countFloodRefusal() {
            return ++floodedCount > committedCount && source.getLoad() >= SenderClass.SPAM.priority;
        }

        /** Whether the current message may have more recipients than every server must accept. */
        public boolean admitLongList() {
            return messagePriority >= SenderClass.TRUSTED.priority
                    || source.admitPriority(SourceSession.EXCESS_PRIORITY);
        }

        public void recordCommit(int mailboxCount) {
            synchronized (SenderAdmission.this) {
                usage.recordMessage(senderKey, SourceSession.computeCost(mailboxCount), nanoClock.getAsLong());
            }
            committedCount++;
            overloadCount = 0;
        }

        /** Records an unknown recipient or a protocol error. If no message follows, that counts as a spam verdict. */
        public void recordFailedCommand() {
            hasFailedCommand = true;
        }

        /** Must be called once, when the connection has closed. */
        public void releaseConnection() {
            if (hasFailedCommand && committedCount == 0) {
                reportMisuse();
            }
            synchronized (SenderAdmission.this) {
                connectionCount--;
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
                boolean isContended = connectionCount >= CONTENDED_CONNECTION_SHARE * maxConnectionCount
                        || source.getLoad() >= SenderClass.SPAM.priority;
                return isContended ? STALL_TIMEOUT_SECONDS : Integer.MAX_VALUE;
            }
        }

        /** Counts a connection that stalled or failed without completing any message as one spam verdict. */
        public void reportMisuse() {
            registry.recordVerdict(new IpRange(addressHigh, addressLow, IpRange.ADDRESS_BIT_COUNT), true);
        }

        public int getMinContentBytesPerSecond() {
            synchronized (SenderAdmission.this) {
                return isOverShare(classifySender(addressHigh, addressLow))
                        ? OVER_SHARE_MIN_CONTENT_BYTES_PER_SECOND
                        : MIN_CONTENT_BYTES_PER_SECOND;
            }
        }

        /** A connection keeps the priority with which it was admitted, unless its sender turns out to send spam. */
        private double computeMessagePriority(SenderClass senderClass) {
            double priority = senderClass.compareTo(SenderClass.UNKNOWN) < 0
                    ? senderClass.priority
                    : Math.max(senderClass.priority, connectionPriority);
            return applyFairShare(priority, isOverShare(senderClass));
        }

        private boolean isOverShare(SenderClass senderClass) {
            return exceedsFairShare(senderClass, connectionCountsBySender.get(senderKey));
        }
    }
}
