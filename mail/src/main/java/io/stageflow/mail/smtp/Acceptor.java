package io.stageflow.mail.smtp;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The accept loop of one listening socket. Owned by one event loop.
 *
 * <p>While it admits everything, epoll wakes it for each connection. From the first refusal it polls instead, so that
 * one wake-up serves many refusals, and it leaves connections in the listen backlog once its {@link RefusalBudget} is
 * spent.
 */
final class Acceptor implements EpollIoHandle {
    /** Takes ownership of accepted sockets. */
    interface SocketHandler {
        /** Returns false if the socket was refused. The peer's address is IPv6 or IPv4-mapped, in two halves. */
        boolean handleSocket(int descriptor, long addressHigh, long addressLow);
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(Acceptor.class);
    private static final long POLL_INTERVAL_NANOS = 5_000_000;
    private static final int MAX_ADMISSIONS_PER_BATCH = 256;
    /** Netty encodes an accepted address as a length byte, the address, an IPv6 scope id and the port. */
    private static final int IPV4_ENCODED_LENGTH = 8;

    private final IoEventLoop eventLoop;
    private final Socket socket;
    private final SocketHandler handler;
    private final SmtpMetrics metrics;
    private final BooleanSupplier isCpuStarved;
    private final RefusalBudget budget = new RefusalBudget(System.nanoTime());
    private final byte[] peerAddressBytes = new byte[32];
    private final ByteBuffer peerAddress = ByteBuffer.wrap(peerAddressBytes);
    private @Nullable IoRegistration registration;
    private boolean isPolling;
    private boolean isTimerScheduled;
    private boolean isFailing;
    private volatile double overBudgetShare;

    Acceptor(
            IoEventLoop eventLoop,
            Socket socket,
            SocketHandler handler,
            SmtpMetrics metrics,
            BooleanSupplier isCpuStarved) {
        this.isCpuStarved = isCpuStarved;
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

    /** Returns the share of recent polls that ended without credit. Thread-safe. */
    double getOverBudgetShare() {
        return overBudgetShare;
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
        if (isPolling && !isTimerScheduled) {
            isTimerScheduled = true;
            eventLoop.schedule(() -> onTimer(activeRegistration), POLL_INTERVAL_NANOS, TimeUnit.NANOSECONDS);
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
        boolean needsPolling;
        try {
            needsPolling = acceptBatch();
            isFailing &= needsPolling;
        } catch (IOException failure) {
            if (!isFailing) {
                LOGGER.warn("Cannot accept SMTP connections: {}", failure.getMessage());
            }
            isFailing = true;
            needsPolling = true;
        }
        double share = 0.99 * overBudgetShare + (budget.hasCredit() ? 0 : 0.01);
        overBudgetShare = needsPolling ? share : 0;
        if (needsPolling != isPolling) {
            isPolling = needsPolling;
            activeRegistration.submit(isPolling ? EpollIoOps.EPOLLERR : EpollIoOps.EPOLLIN);
        }
    }

    /** Returns whether the batch refused a socket or ran out of credit. */
    private boolean acceptBatch() throws IOException {
        long startNanos = System.nanoTime();
        long refusalNanos = 0;
        int admittedCount = 0;
        budget.refillCredit(startNanos, isCpuStarved.getAsBoolean());
        while (budget.hasCredit() && admittedCount < MAX_ADMISSIONS_PER_BATCH) {
            int descriptor = socket.accept(peerAddressBytes);
            if (descriptor < 0) {
                break;
            }
            boolean isAdmitted = peerAddressBytes[0] == IPV4_ENCODED_LENGTH
                    ? handler.handleSocket(
                            descriptor, 0, IpRange.IPV4_MAPPED_PREFIX | Integer.toUnsignedLong(peerAddress.getInt(1)))
                    : handler.handleSocket(descriptor, peerAddress.getLong(1), peerAddress.getLong(1 + Long.BYTES));
            long endNanos = System.nanoTime();
            if (isAdmitted) {
                admittedCount++;
            } else {
                budget.chargeTime(endNanos - startNanos);
                refusalNanos += endNanos - startNanos;
            }
            startNanos = endNanos;
        }
        metrics.refusalNanos.add(refusalNanos);
        return refusalNanos > 0 || !budget.hasCredit();
    }
}
