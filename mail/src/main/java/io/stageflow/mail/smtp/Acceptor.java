package io.stageflow.mail.smtp;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.stageflow.core.graph.Source;
import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The accept loop of one listening socket. It has an event loop to itself, so a refusal waits for no other work, and
 * the kernel's scheduler limits refusals to that thread's share of the CPU, which its nice value sets.
 *
 * <p>While it admits everything, epoll wakes it for each connection. From the first refusal, and while the node's CPU
 * is busy, it polls instead, so that one wake-up serves many connections. On a starved node it gets the CPU that the
 * event loop leaves.
 */
final class Acceptor implements EpollIoHandle {
    /** Takes ownership of accepted sockets. */
    interface SocketHandler {
        /** Returns false if the socket was refused. The peer's address is IPv6 or IPv4-mapped, in two halves. */
        boolean handleSocket(int descriptor, long addressHigh, long addressLow);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
    private static final long POLL_INTERVAL_NANOS = 20_000_000;
    /** A refusal costs less in a longer series, whose code and kernel structures stay in the cache. */
    private static final long REFUSING_POLL_INTERVAL_NANOS = 80_000_000;
    /** That interval applies while a poll refuses this many sockets for each that it admits, and for one more. */
    private static final int MIN_REFUSALS_PER_ADMISSION = 8;

    private static final int MAX_BATCH_SIZE = 64;
    /**
     * The kernel enforces a CPU quota at its ticks, or when a thread reads its CPU time. A tick is several periods of a
     * small quota, for which the event loop would then wait.
     */
    private static final int STARVED_SOCKETS_PER_CLOCK_READ = 4;

    private static final long STARVED_POLL_INTERVAL_NANOS = 100_000_000;

    /** At this age of the listen backlog, the weight is 0.5. */
    private static final double HALF_WEIGHT_AGE_NANOS = 4e9;

    /** A longer batch contains a pause of the process. */
    private static final long MAX_BATCH_NANOS = 200_000_000;

    /** Netty encodes an accepted address as a length byte, the address, an IPv6 scope id and the port. */
    private static final int IPV4_ENCODED_LENGTH = 8;

    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final IoEventLoop eventLoop;
    private final Socket socket;
    private final SocketHandler handler;
    private final SmtpMetrics metrics;
    private final Source<?> source;
    private final byte[] peerAddressBytes = new byte[32];
    private final ByteBuffer peerAddress = ByteBuffer.wrap(peerAddressBytes);
    private @Nullable IoRegistration registration;
    /** The time until the next poll, or 0 if epoll wakes the loop. */
    private long pollDelayNanos;

    /** The time since the listen backlog was last empty. Only the accept thread writes it. */
    private volatile long backlogAgeNanos;

    /** The refusals since the listen backlog was last empty, less {@link #MIN_REFUSALS_PER_ADMISSION} per admission. */
    private long refusalSurplus;

    private boolean isTimerScheduled;
    private boolean isFailing;

    Acceptor(IoEventLoop eventLoop, Socket socket, SocketHandler handler, SmtpMetrics metrics, Source<?> source) {
        this.source = source;
        this.eventLoop = eventLoop;
        this.socket = socket;
        this.handler = handler;
        this.metrics = metrics;
    }

    /** Thread-safe. */
    void startAccepting() {
        eventLoop.execute(() -> {
            registration = eventLoop.register(this).resultNow();
            registration.submit(EpollIoOps.EPOLLIN);
        });
    }

    /** Returns 1 while the loop keeps up, and less the longer it does not. Thread-safe. */
    double getWeight() {
        return 1 / (1 + Math.pow((double) backlogAgeNanos / HALF_WEIGHT_AGE_NANOS, 2));
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void handle(IoRegistration readyRegistration, IoEvent event) {
        acceptSockets(readyRegistration);
        scheduleTimer(readyRegistration);
    }

    @Override
    public void close() throws IOException {
        if (registration != null) {
            registration.cancel();
        }
        socket.close();
    }

    private void scheduleTimer(IoRegistration activeRegistration) {
        if (pollDelayNanos > 0 && !isTimerScheduled) {
            isTimerScheduled = true;
            eventLoop.schedule(() -> onTimer(activeRegistration), pollDelayNanos, TimeUnit.NANOSECONDS);
        }
    }

    private void onTimer(IoRegistration activeRegistration) {
        isTimerScheduled = false;
        if (activeRegistration.isValid()) {
            acceptSockets(activeRegistration);
            scheduleTimer(activeRegistration);
        }
    }

    private void acceptSockets(IoRegistration activeRegistration) {
        boolean wasPolling = pollDelayNanos > 0;
        try {
            pollDelayNanos = acceptBatch();
            isFailing &= pollDelayNanos > 0;
        } catch (IOException failure) {
            if (!isFailing) {
                LOGGER.warn("Cannot accept SMTP connections: {}", failure.getMessage());
            }
            isFailing = true;
            pollDelayNanos = POLL_INTERVAL_NANOS;
        }
        boolean isPolling = pollDelayNanos > 0;
        if (isPolling != wasPolling) {
            activeRegistration.submit(isPolling ? EpollIoOps.EPOLLERR : EpollIoOps.EPOLLIN);
        }
    }

    /** Returns the next {@code pollDelayNanos}. */
    private long acceptBatch() throws IOException {
        if (source.mustYieldCpu()) {
            return STARVED_POLL_INTERVAL_NANOS;
        }
        boolean isStarved = source.isCpuStarved();
        long startNanos = System.nanoTime();
        long batchStartNanos = startNanos;
        long refusalNanos = 0;
        int socketCount = 0;
        for (; socketCount < MAX_BATCH_SIZE; socketCount++) {
            if (isStarved && socketCount % STARVED_SOCKETS_PER_CLOCK_READ == 0) {
                var _ = threads.getCurrentThreadCpuTime();
            }
            int descriptor = socket.accept(peerAddressBytes);
            if (descriptor < 0) {
                break;
            }
            boolean isAdmitted = peerAddressBytes[0] == IPV4_ENCODED_LENGTH
                    ? handler.handleSocket(
                            descriptor, 0, IpRange.IPV4_MAPPED_PREFIX | Integer.toUnsignedLong(peerAddress.getInt(1)))
                    : handler.handleSocket(descriptor, peerAddress.getLong(1), peerAddress.getLong(1 + Long.BYTES));
            long endNanos = System.nanoTime();
            refusalNanos += isAdmitted ? 0 : endNanos - startNanos;
            refusalSurplus += isAdmitted ? -MIN_REFUSALS_PER_ADMISSION : 1;
            startNanos = endNanos;
        }
        metrics.refusalNanos.add(refusalNanos);
        if (socketCount == MAX_BATCH_SIZE) {
            long ageNanos = backlogAgeNanos;
            backlogAgeNanos = ageNanos + Math.min(startNanos - batchStartNanos, MAX_BATCH_NANOS);
            return 0;
        }
        backlogAgeNanos = 0;
        boolean isMostlyRefusing = refusalSurplus >= MIN_REFUSALS_PER_ADMISSION;
        refusalSurplus = 0;
        if (isMostlyRefusing && source.isCpuBusy()) {
            return REFUSING_POLL_INTERVAL_NANOS;
        }
        if (refusalNanos == 0 && (socketCount == 0 || !source.isCpuBusy())) {
            return 0;
        }
        return isStarved ? STARVED_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS;
    }
}
