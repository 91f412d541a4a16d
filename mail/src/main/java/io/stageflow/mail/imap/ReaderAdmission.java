package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairLifoQueue;
import io.stageflow.core.metrics.Metrics;
import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Divides a saturated node's CPU between readers and mail. New sessions wait at a lower delay than the commands of open
 * ones, so those wait only if they alone exceed the readers' share. See journal/login-storm.md. Thread-safe.
 */
final class ReaderAdmission {
    /** With the timeout of a login, it stays below the 30 s after which clients commonly disconnect. */
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Admission of mail tolerates this delay, so the readers' queues do not make it refuse. */
    private static final long SESSION_DELAY_NANOS = 10_000_000;

    private static final long COMMAND_DELAY_NANOS = 2 * SESSION_DELAY_NANOS;

    /** Exceeds that of sessions. Commands that are paced at the same ratio would hide an overload from their queue. */
    private static final double COMMAND_WORK_RATIO = 1.4;

    /** Each of these rates takes about a tenth of a core. */
    private static final int MIN_SESSIONS_PER_CORE_SECOND = 25;

    private static final int MIN_COMMANDS_PER_CORE_SECOND = 250;

    /** A connection with its TLS handshake costs about as much CPU as this many operations. */
    private static final int OPERATIONS_PER_HANDSHAKE = 4;

    final ReaderLoad load;
    final PacedQueue sessions;
    final PacedQueue commands;

    /**
     * {@code coreLimit} is the node's CPU quota or its number of processors. The measured CPU would not do: on a host
     * without idle time it equals the used CPU, so it would fall with the rates that it sets.
     */
    ReaderAdmission(int maxConnectionCount, DoubleSupplier coreLimit, LongSupplier nanoClock, Metrics metrics) {
        load = new ReaderLoad(nanoClock);
        sessions = new PacedQueue(
                Math.ceilDiv(maxConnectionCount, 2),
                FairLifoQueue.BURST_WAIT,
                () -> MIN_SESSIONS_PER_CORE_SECOND * coreLimit.getAsDouble(),
                this::computeSessionHeadroom,
                nanoClock);
        // A connection has one command at a time, so the limit of connections bounds this queue, and a wait slows its
        // client down. Newest first would instead fail the commands of a few sessions.
        commands = new PacedQueue(
                Integer.MAX_VALUE,
                TIMEOUT,
                () -> MIN_COMMANDS_PER_CORE_SECOND * coreLimit.getAsDouble(),
                () -> load.computeHeadroom(COMMAND_DELAY_NANOS, COMMAND_WORK_RATIO),
                nanoClock);
        registerMetrics("session", sessions, metrics);
        registerMetrics("command", commands, metrics);
    }

    /**
     * Counts a session when its first login ends or waits in a standing queue. One that has not logged in may never
     * send a command, so its handshake counts as work instead.
     */
    void recordSession(boolean hasLoggedIn) {
        sessions.recordStart();
        for (int count = 0; !hasLoggedIn && count < OPERATIONS_PER_HANDSHAKE; count++) {
            load.recordOperation();
        }
    }

    /** Commands that wait are work of admitted sessions that the load does not show yet. */
    private double computeSessionHeadroom() {
        return load.computeHeadroom(SESSION_DELAY_NANOS, /* workRatio= */ 1) / (1 + commands.estimateWaitSeconds());
    }

    private static void registerMetrics(String kind, PacedQueue queue, Metrics metrics) {
        metrics.registerGauge(
                "imap_admission_waiting", "IMAP requests that wait for CPU", queue::getWaitingCount, "kind", kind);
        metrics.registerCounter(
                "imap_admission_refusals",
                "IMAP requests refused for lack of CPU",
                queue::getRefusalCount,
                "kind",
                kind);
    }
}
