package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairShareLimiter;
import io.stageflow.mail.net.TimeSlice;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The memory that one session has reserved for its current command. The session's thread owns it.
 *
 * <p>Content memory covers what can be read again, so a session gives it up while its client is slow. Command memory
 * covers the rest. A session has one lease of each, and never waits for command memory while it holds content memory,
 * so sessions cannot deadlock.
 */
final class SessionMemory {
    /** What a command without message content holds while it runs. */
    static final int MIN_CONTENT_BYTES = 64 * 1024;

    /** The data of a command up to this size are within the memory that each connection has. */
    static final int UNRESERVED_BYTES = 32 * 1024;

    /** A range in a set of UIDs and in the sets or the text that a command derives from it. */
    private static final int UID_RANGE_BYTES = 96;

    private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

    /** How long one read or write may keep memory that other sessions wait for. */
    private static final long CONTENDED_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

    /** A wait for the client. */
    interface ClientWait {
        /** Returns false if {@code timeoutNanos} passed first. */
        boolean awaitClient(long timeoutNanos) throws InterruptedException;
    }

    private final ImapResources resources;
    private String owner;
    private FairShareLimiter<String>.@Nullable Lease commandLease;
    private FairShareLimiter<String>.@Nullable Lease contentLease;
    private long commandBytes;
    /** The command's sets of UIDs, below which no later reservation of that command goes. */
    private long retainedBytes;

    private long contentBytes;
    private Runnable dropBuffers = () -> {};

    SessionMemory(ImapResources resources, String owner) {
        this.resources = resources;
        this.owner = owner;
    }

    String getOwner() {
        return owner;
    }

    void setOwner(String owner) {
        this.owner = owner;
    }

    void retainUidSetMemory(long rangeCount) {
        long sizeBytes = rangeCount * UID_RANGE_BYTES - UNRESERVED_BYTES;
        if (sizeBytes > retainedBytes) {
            retainedBytes = sizeBytes;
            reserveCommandMemory(commandLease == null ? 0 : commandBytes);
        }
    }

    void reserveCommandMemory(long requestedBytes) {
        long sizeBytes = Math.max(requestedBytes, retainedBytes);
        if (commandLease != null && sizeBytes <= commandBytes) {
            commandLease.shrinkTo(sizeBytes);
        } else if (sizeBytes > 0) {
            releaseCommandLease();
            var grant = resources.commandMemory.acquire(owner, sizeBytes);
            if (!grant.isDone()) {
                suspendContent();
            }
            commandLease = grant.join();
            resumeContent();
        }
        commandBytes = sizeBytes;
    }

    /** If this waits, it first runs {@code dropBuffers}, because the command may have read ahead. */
    void reserveContentMemory(long sizeBytes, Runnable dropBuffers) {
        releaseContentLease();
        this.contentBytes = Math.max(sizeBytes, MIN_CONTENT_BYTES);
        this.dropBuffers = dropBuffers;
        var grant = resources.contentMemory.acquire(owner, contentBytes);
        if (!grant.isDone()) {
            dropBuffers.run();
        }
        contentLease = grant.join();
    }

    void releaseAll() {
        releaseCommandLease();
        releaseContentLease();
        retainedBytes = 0;
        contentBytes = 0;
        dropBuffers = () -> {};
    }

    /** Drops the content buffers and releases their memory until {@link #resumeContent}. */
    void suspendContent() {
        if (contentLease != null) {
            dropBuffers.run();
            releaseContentLease();
        }
    }

    void resumeContent() {
        if (contentLease == null && contentBytes > 0) {
            contentLease = resources.contentMemory.acquire(owner, contentBytes).join();
        }
    }

    /** Waits until {@code reply} is done. A command that holds no content gives up its content memory meanwhile. */
    void awaitMailbox(CompletableFuture<?> reply) {
        if (!reply.isDone() && contentBytes <= MIN_CONTENT_BYTES) {
            suspendContent();
        }
        TimeSlice.awaitResult(reply.exceptionally(_ -> null));
        resumeContent();
    }

    boolean hasCommandLease() {
        return commandLease != null;
    }

    /** Whether this session holds content memory while another one waits for some. */
    boolean isContentContended() {
        return contentLease != null && resources.contentMemory.getWaitingCount() > 0;
    }

    /**
     * Waits for the client, and runs {@code onContention} whenever {@link #isContentContended}. Returns false after
     * {@code timeoutNanos}, and throws earlier if the session keeps memory of an exhausted pool.
     */
    boolean awaitClient(ClientWait wait, long timeoutNanos, Runnable onContention) throws IOException {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        try {
            for (long contendedNanos = 0; contendedNanos < CONTENDED_TIMEOUT_NANOS; ) {
                if (isContentContended()) {
                    onContention.run();
                }
                long remainingNanos = deadlineNanos - System.nanoTime();
                if ((commandLease == null && contentLease == null) || remainingNanos <= POLL_INTERVAL_NANOS) {
                    return wait.awaitClient(remainingNanos);
                }
                if (wait.awaitClient(POLL_INTERVAL_NANOS)) {
                    return true;
                }
                if ((commandLease != null && resources.commandMemory.isExhausted())
                        || (contentLease != null && resources.contentMemory.isExhausted())) {
                    contendedNanos += POLL_INTERVAL_NANOS;
                }
            }
        } catch (InterruptedException exception) {
            throw new IOException("The session was interrupted", exception);
        }
        throw new IOException("[UNAVAILABLE] The client has stalled, and other sessions need its memory");
    }

    private void releaseCommandLease() {
        if (commandLease != null) {
            commandLease.close();
            commandLease = null;
        }
    }

    private void releaseContentLease() {
        if (contentLease != null) {
            contentLease.close();
            contentLease = null;
        }
    }
}
