package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.Disk;
import java.io.IOException;

/**
 * Keeps disk space for what a node has accepted, which {@code memoryBudgetBytes} bounds.
 *
 * <p>As the free space falls, the node first refuses new bodies, then stops deferred stages, and at last frees space
 * that it holds physically. That last part helps when another process fills the disk.
 */
record DiskReserve(Disk disk, long memoryBudgetBytes) {
    private static final long MAX_RESERVED_BYTES = 256 << 20;
    private static final long GROWTH_STEP_BYTES = 4 << 20;
    private static final int ALMOST_FULL_COPY_RATIO = 9;
    private static final int FULL_COPY_RATIO = 99;

    boolean allowsNewBodies(long freeBytes) {
        return freeBytes > memoryBudgetBytes;
    }

    boolean allowsRepair(long freeBytes) {
        return freeBytes > memoryBudgetBytes / 2;
    }

    /** Whether compaction may copy {@code liveBytes} out of segments that it deletes afterwards. */
    static boolean allowsSegmentCopy(long freeBytes, long liveBytes) {
        return liveBytes <= freeBytes - freeBytes / 4;
    }

    /** Returns how many bytes compaction may copy for each byte that it gains, in a log of {@code logSizeBytes}. */
    int getMaxCopyRatio(long freeBytes, long logSizeBytes) {
        if (!allowsNewBodies(freeBytes)) {
            return FULL_COPY_RATIO;
        }
        return allowsNewBodies(freeBytes - logSizeBytes / 4) ? 1 : ALMOST_FULL_COPY_RATIO;
    }

    boolean allowsDeferredWrites(long freeBytes) {
        return freeBytes > memoryBudgetBytes / 4;
    }

    /** Frees or occupies a part of the physical reserve if necessary, and returns the free bytes. Blocks. */
    long adjustReserve() throws IOException {
        long targetBytes = Math.min(MAX_RESERVED_BYTES, memoryBudgetBytes / 8);
        long freeBytes = disk.getFreeBytes();
        long reservedBytes = disk.getReservedBytes();
        if (freeBytes < targetBytes / 4 && reservedBytes > 0) {
            // Half holds a memtable. The rest stays reserved in case the other process takes this half too.
            disk.setReservedBytes(Math.max(0, reservedBytes - targetBytes / 2));
        } else if (reservedBytes < targetBytes && allowsNewBodies(freeBytes - GROWTH_STEP_BYTES)) {
            disk.setReservedBytes(Math.min(targetBytes, reservedBytes + GROWTH_STEP_BYTES));
        }
        return freeBytes;
    }
}
