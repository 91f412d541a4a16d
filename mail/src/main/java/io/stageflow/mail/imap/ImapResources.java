package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairShareLimiter;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.net.IpRange;
import java.net.InetAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * The connections, memory and CPU that all IMAP listeners of a node share (I1). The owner of a session is its account,
 * and its address only until it logs in, so a webmail host has the shares of all its users. Thread-safe.
 */
public final class ImapResources {
    /** A few devices with a few connections each. */
    private static final int BASE_CONNECTION_COUNT = 16;

    /** A few ordinary commands, or one message that is not chunked. */
    private static final int BASE_MEMORY_BYTES = 640 * 1024;

    /** Every running command holds content memory, so this also bounds an account's share of the CPU. */
    static final int MAX_ACCOUNT_MEMORY_BYTES = 8 << 20;

    final FairShareLimiter<String> connections;
    final FairShareLimiter<String> contentMemory;
    final FairShareLimiter<String> commandMemory;
    final FairShareLimiter<String> viewMemory;
    final Set<ViewLease> leasesWithSearchCache = ConcurrentHashMap.newKeySet();
    final FetchCache fetchCache;
    final Semaphore largeSortPermit = new Semaphore(1, /* fair= */ true);
    final long maxSortBytes;
    final ReaderAdmission admission;
    final LongSupplier nanoClock;
    private final long viewMemoryBytes;
    private final long commandMemoryBytes;

    public ImapResources(int maxConnectionCount, long memoryBytes, DoubleSupplier coreLimit, Metrics metrics) {
        this(maxConnectionCount, memoryBytes, coreLimit, System::nanoTime, metrics);
    }

    ImapResources(
            int maxConnectionCount,
            long memoryBytes,
            DoubleSupplier coreLimit,
            LongSupplier nanoClock,
            Metrics metrics) {
        this.nanoClock = nanoClock;
        admission = new ReaderAdmission(maxConnectionCount, coreLimit, nanoClock, metrics);
        connections =
                new FairShareLimiter<>(maxConnectionCount, BASE_CONNECTION_COUNT, Math.ceilDiv(maxConnectionCount, 2));
        long cacheBytes = memoryBytes / 8;
        maxSortBytes = Math.max(MAX_ACCOUNT_MEMORY_BYTES, memoryBytes / 2);
        fetchCache = new FetchCache(cacheBytes);
        viewMemoryBytes = memoryBytes / 8;
        viewMemory = new FairShareLimiter<>(viewMemoryBytes, BASE_MEMORY_BYTES, getMaxViewBytes());
        registerGauges("view", viewMemory, metrics);
        contentMemory = createMemoryPool("content", memoryBytes * 2 / 3 - cacheBytes - viewMemoryBytes, metrics);
        commandMemoryBytes = memoryBytes / 3;
        commandMemory = createMemoryPool("command", commandMemoryBytes, metrics);
    }

    /** Counts an accepted message, which entitles readers to as much CPU. */
    public void recordMessage() {
        admission.load.recordMessage();
    }

    /** Limits the views of one account, and the usage up to which sessions keep search caches. */
    long getMaxViewBytes() {
        return viewMemoryBytes / 2;
    }

    boolean isCommandMemoryScarce() {
        return commandMemory.getUsedAmount() > commandMemoryBytes / 2;
    }

    /** Returns the owner of a session that is not authenticated: its IPv4 address or its IPv6 /64 prefix. */
    static String formatAddressOwner(InetAddress address) {
        IpRange range = IpRange.fromAddress(address);
        return "address " + (IpRange.isIpv4(range.high(), range.low()) ? range : new IpRange(range.high(), 0, 64));
    }

    static String formatAccountOwner(String mailbox) {
        return "account " + mailbox;
    }

    private static FairShareLimiter<String> createMemoryPool(String name, long capacityBytes, Metrics metrics) {
        FairShareLimiter<String> pool = new FairShareLimiter<>(
                capacityBytes, BASE_MEMORY_BYTES, Math.min(MAX_ACCOUNT_MEMORY_BYTES, capacityBytes / 2));
        registerGauges(name, pool, metrics);
        return pool;
    }

    private static void registerGauges(String name, FairShareLimiter<String> pool, Metrics metrics) {
        metrics.registerGauge(
                "imap_memory_bytes", "Bytes reserved by IMAP commands", pool::getUsedAmount, "pool", name);
        metrics.registerGauge(
                "imap_waiting_commands", "IMAP commands that wait for memory", pool::getWaitingCount, "pool", name);
    }
}
