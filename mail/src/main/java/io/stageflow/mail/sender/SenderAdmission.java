package io.stageflow.mail.sender;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.function.LongSupplier;

/** Decides which connections and messages a node admits. Thread-safe. A refusal allocates nothing. */
public final class SenderAdmission {
    /** The result of {@link #admitConnection}. */
    public sealed interface Decision permits Refusal, Permit {}

    /** Why a connection is refused. */
    public enum Refusal implements Decision {
        BUSY,
        BLOCKED
    }

    private static final double CONNECT_LOAD = 0.9;
    private static final double NEXT_MESSAGE_LOAD = 1.3;
    /** The first message of a connection has paid for the greeting and the TLS handshake. */
    private static final double FIRST_MESSAGE_LOAD = 1.5;

    private static final int MIN_FAIR_SHARE = 2;
    private static final int MIN_CONTENT_BYTES_PER_SECOND = 16 * 1024;
    private static final int OVER_SHARE_MIN_CONTENT_BYTES_PER_SECOND = 256 * 1024;
    private static final long MEMORY_PRESSURE_NANOS = 2_000_000_000L;

    private final LoadEstimator load;
    private final int maxConnectionCount;
    private final LongSupplier nanoClock;
    private final Long2IntOpenHashMap connectionCountsBySender = new Long2IntOpenHashMap();
    private int connectionCount;
    private long memoryPressureEndNanos;

    public SenderAdmission(LoadEstimator load, int maxConnectionCount, LongSupplier nanoClock) {
        this.load = load;
        this.maxConnectionCount = maxConnectionCount;
        this.nanoClock = nanoClock;
        this.memoryPressureEndNanos = nanoClock.getAsLong();
    }

    /** The client's address is IPv6 or IPv4-mapped, in two halves. */
    public synchronized Decision admitConnection(long addressHigh, long addressLow) {
        long nowNanos = nanoClock.getAsLong();
        if (connectionCount >= maxConnectionCount || load.estimateLoad(nowNanos) >= CONNECT_LOAD) {
            return Refusal.BUSY;
        }
        long senderKey = addressHigh == 0 ? addressLow : addressHigh;
        connectionCount++;
        connectionCountsBySender.addTo(senderKey, 1);
        load.addGreetedClients(1, nowNanos);
        return new Permit(senderKey);
    }

    public synchronized int getConnectionCount() {
        return connectionCount;
    }

    /** An admitted connection. */
    public final class Permit implements Decision {
        private final long senderKey;
        private boolean hasRequestedMessage;

        private Permit(long senderKey) {
            this.senderKey = senderKey;
        }

        public <I> Admission<I> admitMessage(SourceSession<I> session, long declaredSizeBytes) {
            synchronized (SenderAdmission.this) {
                double maxLoad = hasRequestedMessage ? NEXT_MESSAGE_LOAD : FIRST_MESSAGE_LOAD;
                endGreeting();
                return session.admitRequest(declaredSizeBytes, maxLoad);
            }
        }

        /** Must be called once, when the connection has closed. */
        public void releaseConnection() {
            synchronized (SenderAdmission.this) {
                endGreeting();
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
         * Returns whether connections or body memory are scarce, so that this connection must close if it is too slow.
         */
        public boolean isUnderPressure() {
            synchronized (SenderAdmission.this) {
                return 2 * connectionCount > maxConnectionCount
                        || nanoClock.getAsLong() - memoryPressureEndNanos < 0
                        || Double.isInfinite(load.getSourceLoad());
            }
        }

        public int getMinContentBytesPerSecond() {
            synchronized (SenderAdmission.this) {
                return connectionCountsBySender.get(senderKey)
                                > Math.max(MIN_FAIR_SHARE, connectionCount / (connectionCountsBySender.size() + 1))
                        ? OVER_SHARE_MIN_CONTENT_BYTES_PER_SECOND
                        : MIN_CONTENT_BYTES_PER_SECOND;
            }
        }

        private void endGreeting() {
            if (!hasRequestedMessage) {
                hasRequestedMessage = true;
                load.addGreetedClients(-1, nanoClock.getAsLong());
            }
        }
    }
}
