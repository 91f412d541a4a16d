package io.stageflow.mail.imap;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.stageflow.core.util.HalfClosure;
import io.stageflow.mail.net.TimeSlice;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Blocking input and output on a channel, for the session's thread. The channel reads only while that thread waits for
 * input, and output is flushed before each wait, so the responses to pipelined commands share a write.
 */
final class ImapConnection extends SimpleChannelInboundHandler<ByteBuf> {
    /** Reads message content. */
    interface RangeReader {
        /** Returns between one byte and one chunk of {@code [offset, end)}, from its start. */
        ByteBuffer readRange(long offset, long end) throws IOException;
    }

    static final int MAX_COMMAND_BYTES = 64 * 1024;

    /** A longer command needs command memory. RFC 7162 4 asks clients to stay within this length. */
    private static final int UNRESERVED_COMMAND_BYTES = 8192;

    /** Holds the announcement of a literal. */
    private static final int LINE_END_LENGTH = 32;

    static final int TERMINATION_TIMEOUT_SECONDS = 2;

    /** A half-close looks like a close. A script that sends one is still served if it need not wait longer. */
    private static final Duration HALF_CLOSE_TIMEOUT = Duration.ofSeconds(1);

    final ImapResources resources;
    private final ConnectionLease lease;
    private final SessionMemory memory;
    private final ResponseWriter writer;
    private final SocketChannel channel;
    private final InetAddress clientAddress;
    private final ConcurrentLinkedQueue<byte[]> receivedChunks = new ConcurrentLinkedQueue<>();
    private final Semaphore events = new Semaphore(0);
    private volatile long receiveNanos;
    private volatile boolean isInputClosed;
    private volatile @Nullable String terminationReason;
    private ByteBuffer input = ByteBuffer.allocate(0);
    private long deadlineNanos;
    private long commandLength;
    private boolean isEncrypted;

    /** Owned by the event loop. */
    private Future<?> deadlineTimer = CompletableFuture.completedFuture(null);

    private long timerDueNanos;

    ImapConnection(SocketChannel channel, InetAddress clientAddress, ImapResources resources, ConnectionLease lease) {
        this.clientAddress = clientAddress;
        this.channel = channel;
        this.resources = resources;
        this.lease = lease;
        this.memory = new SessionMemory(resources, ImapResources.formatAddressOwner(clientAddress));
        this.writer = new ResponseWriter(channel, memory);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
        receiveNanos = System.nanoTime();
        receivedChunks.add(ByteBufUtil.getBytes(bytes));
        events.release();
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            HalfClosure.keepRegistered(channel);
            channelInactive(context);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        isInputClosed = true;
        deadlineTimer.cancel(false);
        events.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        channel.close();
    }

    ScheduledExecutorService getScheduler() {
        return channel.eventLoop();
    }

    InetAddress getClientAddress() {
        return clientAddress;
    }

    /** Whether the connection is encrypted, or none of its hops crosses a network. */
    boolean isConfidential() {
        return isEncrypted()
                || (clientAddress.isLoopbackAddress()
                        && channel.remoteAddress().getAddress().isLoopbackAddress());
    }

    boolean isEncrypted() {
        return isEncrypted;
    }

    /** Counts the session toward the shares of {@code mailbox}, or of the client's address if that is null. */
    void assignOwner(@Nullable String mailbox) throws IOException {
        String owner = mailbox == null
                ? ImapResources.formatAddressOwner(clientAddress)
                : ImapResources.formatAccountOwner(mailbox);
        if (!lease.assignOwner(owner)) {
            throw new IOException(
                    "[UNAVAILABLE] Too many connections of this " + (mailbox == null ? "address" : "account"));
        }
        memory.setOwner(owner);
    }

    /** Waits until {@code queue} admits the next request of this session. Returns false if it is refused. */
    boolean awaitAdmission(PacedQueue queue) {
        CompletableFuture<Boolean> admission = queue.admitRequest(memory.getOwner(), getScheduler());
        if (!admission.isDone() && !awaitResult(admission, resources.nanoClock.getAsLong(), ReaderAdmission.TIMEOUT)) {
            admission.complete(false);
        }
        return admission.join();
    }

    /**
     * Waits for {@code result}. Returns false earlier if the client has left, the session is terminated, or
     * {@code timeout} has passed since {@code startNanos}.
     */
    boolean awaitResult(CompletableFuture<?> result, long startNanos, Duration timeout) {
        if (result.isDone()) {
            return true;
        }
        var _ = result.whenComplete((_, _) -> events.release());
        try {
            while (!result.isDone() && !isAbandoned(startNanos, timeout)) {
                events.tryAcquire(getRemainingNanos(startNanos, timeout), TimeUnit.NANOSECONDS);
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        TimeSlice.startSlice();
        return result.isDone();
    }

    /** Whether {@link #awaitResult} would no longer wait. */
    boolean isAbandoned(long startNanos, Duration timeout) {
        return !channel.isActive() || terminationReason != null || getRemainingNanos(startNanos, timeout) <= 0;
    }

    private long getRemainingNanos(long startNanos, Duration timeout) {
        return startNanos + (isInputClosed ? HALF_CLOSE_TIMEOUT : timeout).toNanos() - resources.nanoClock.getAsLong();
    }

    /**
     * Waits until the command may hold {@code sizeBytes} of data that it can read again, instead of its previous
     * reservation. While other sessions wait, any read, write or reservation may run {@code dropBuffers}, release the
     * memory, and reserve it again before it returns.
     */
    void reserveContentMemory(long sizeBytes, Runnable dropBuffers) {
        memory.reserveContentMemory(sizeBytes, dropBuffers);
    }

    /** Reserves content memory for data that the command does not hold while it reads or writes. */
    void reserveContentMemory(long sizeBytes) {
        reserveContentMemory(sizeBytes, () -> {});
    }

    /**
     * Waits until the command may hold {@code sizeBytes} of data that it cannot drop, instead of its previous
     * reservation. Reducing the reservation never waits.
     */
    void reserveCommandMemory(long sizeBytes) {
        memory.reserveCommandMemory(sizeBytes);
    }

    /** Waits until the command may hold a set of UIDs with {@code rangeCount} ranges, for the rest of its time. */
    void retainUidSetMemory(long rangeCount) {
        memory.retainUidSetMemory(rangeCount);
    }

    void awaitMailbox(CompletableFuture<?> reply) {
        memory.awaitMailbox(reply);
    }

    void releaseMemory() {
        memory.releaseAll();
        commandLength = 0;
    }

    /** Makes reads fail once {@code timeout} has passed. */
    void setDeadline(Duration timeout) {
        deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Returns true when input is available, or false after {@code interruption} or {@code timeoutNanos}. */
    boolean awaitInput(CompletableFuture<?> interruption, long timeoutNanos) throws IOException {
        long startNanos = System.nanoTime();
        interruption.whenComplete((_, _) -> events.release());
        while (!input.hasRemaining()) {
            events.drainPermits();
            checkNotTerminated();
            boolean wasClosed = isInputClosed;
            byte[] chunk = receivedChunks.poll();
            if (chunk != null) {
                input = ByteBuffer.wrap(chunk);
                continue;
            }
            if (wasClosed) {
                flushOutput();
                throw new EOFException("The connection was closed");
            }
            long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
            if (interruption.isDone()) {
                flushOutput();
                break;
            }
            if (remainingNanos <= 0) {
                break;
            }
            input = ByteBuffer.allocate(0);
            flushAndAwaitEvent(remainingNanos);
        }
        memory.resumeContent();
        return input.hasRemaining();
    }

    /** Returns between 1 and {@code maxLength} bytes. */
    ByteBuffer readBytes(long maxLength) throws IOException {
        fillInput();
        ByteBuffer bytes = input.slice(input.position(), (int) Math.min(maxLength, input.remaining()));
        input.position(input.position() + bytes.remaining());
        return bytes;
    }

    /**
     * Returns the next line without its line break. A line above {@code maxLength} keeps only that many characters and
     * its end.
     */
    String readLine(int maxLength) throws IOException {
        StringBuilder line = new StringBuilder();
        for (fillInput(); input.get(input.position()) != '\n'; fillInput()) {
            if (line.length() >= maxLength + 2 * LINE_END_LENGTH) {
                line.delete(maxLength, maxLength + LINE_END_LENGTH);
            }
            addCommandText(1);
            line.append((char) (input.get() & 0xff));
        }
        input.get();
        return line.substring(0, line.length() - (!line.isEmpty() && line.charAt(line.length() - 1) == '\r' ? 1 : 0));
    }

    /** Counts {@code length} further bytes of the current command, which it holds until {@link #releaseMemory}. */
    void addCommandText(long length) {
        if (commandLength <= UNRESERVED_COMMAND_BYTES && commandLength + length > UNRESERVED_COMMAND_BYTES) {
            // The text, and the arguments that are parsed from it.
            memory.reserveCommandMemory(2 * MAX_COMMAND_BYTES);
        }
        commandLength += length;
    }

    void writeLine(String line) throws IOException {
        writeText(line);
        writeText("\r\n");
    }

    void writeText(String text) throws IOException {
        writer.writeText(text);
    }

    void writeBytes(byte[] bytes) throws IOException {
        writeBuffer(ByteBuffer.wrap(bytes));
    }

    /** Consumes {@code bytes}. The caller may reuse the buffer afterwards. */
    void writeBuffer(ByteBuffer bytes) throws IOException {
        writer.writeBuffer(bytes);
    }

    /** Writes the content in {@code [start, end)}. What is dropped with the content memory is read again. */
    void writeRange(long start, long end, RangeReader reader) throws IOException {
        writer.writeRange(start, end, reader);
    }

    void flushOutput() throws IOException {
        writer.flushOutput();
    }

    /**
     * Sends the pending output in plaintext. Plaintext that was pipelined behind STARTTLS is discarded. With
     * {@code isImplicit}, the input that has arrived is the start of the handshake.
     */
    void startTls(SslContext tlsContext, boolean isImplicit) {
        ByteBuf plaintext = writer.takeOutput();
        input = ByteBuffer.allocate(0);
        isEncrypted = true;
        channel.eventLoop()
                .submit(() -> {
                    byte[][] earlyChunks = receivedChunks.toArray(byte[][]::new);
                    receivedChunks.clear();
                    channel.writeAndFlush(plaintext);
                    SslHandler handler = tlsContext.newHandler(channel.alloc());
                    handler.setHandshakeTimeoutMillis(ImapSession.LOGIN_TIMEOUT.toMillis());
                    channel.pipeline().addFirst(handler);
                    if (isImplicit) {
                        channel.pipeline()
                                .fireChannelRead(Unpooled.wrappedBuffer(earlyChunks))
                                .fireChannelReadComplete();
                    }
                })
                .awaitUninterruptibly();
    }

    /** Makes the session send BYE instead of reading further, and closes the channel soon in any case. Thread-safe. */
    void terminateSession(String reason) {
        terminationReason = reason;
        events.release();
        channel.eventLoop().schedule(this::closeChannel, TERMINATION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    void closeChannel() {
        channel.close();
    }

    private void checkNotTerminated() throws IOException {
        if (terminationReason != null) {
            throw new IOException(terminationReason);
        }
    }

    private void fillInput() throws IOException {
        checkNotTerminated();
        if (!input.hasRemaining()) {
            awaitInput(new CompletableFuture<>(), Long.MAX_VALUE);
        }
    }

    /** One task of the event loop writes, reads and sets the timer, so a command parks this thread only once. */
    private void flushAndAwaitEvent(long maxWaitNanos) throws IOException {
        long remainingNanos = Math.min(maxWaitNanos, deadlineNanos - System.nanoTime());
        if (remainingNanos <= 0) {
            throw new IOException("The idle timeout expired");
        }
        memory.suspendContent();
        long flushNanos = System.nanoTime();
        var flush = writer.startFlush(isWritten -> {
            resources.admission.load.recordHandOff(System.nanoTime() - flushNanos);
            // A read after the end of the input would close the channel before the last responses.
            if (isWritten && !isInputClosed) {
                wakeSessionBy(flushNanos + remainingNanos);
                channel.read();
            } else {
                events.release();
            }
        });
        if (memory.hasCommandLease()) {
            memory.awaitClient(
                    timeoutNanos -> events.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS), remainingNanos, () -> {});
        } else {
            // A timed wait of a virtual thread would wake the scheduler's timer thread twice.
            events.acquireUninterruptibly();
        }
        if (receiveNanos - flushNanos > 0) {
            resources.admission.load.recordHandOff(System.nanoTime() - receiveNanos);
        }
        writer.finishFlush(flush);
        TimeSlice.startSlice();
    }

    /** Keeps an earlier timer, so that most commands set none. Runs on the event loop. */
    private void wakeSessionBy(long dueNanos) {
        if (deadlineTimer.isDone() || dueNanos - timerDueNanos < 0) {
            deadlineTimer.cancel(false);
            timerDueNanos = dueNanos;
            deadlineTimer = channel.eventLoop()
                    .schedule(() -> events.release(), dueNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }
}
