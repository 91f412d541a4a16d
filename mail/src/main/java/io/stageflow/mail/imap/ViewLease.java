package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairShareLimiter;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a session's selected folder holds between commands. A selection can last for days, so nothing waits
 * for this memory. The session's thread owns it, but any session can evict its search cache.
 */
final class ViewLease {
    private final ImapResources resources;
    private FairShareLimiter<String>.@Nullable Lease lease;
    private long leasedBytes;

    /** The folder whose search cache is part of the lease. */
    private @Nullable SelectedFolder cachedFolder;

    private long leasedBytesWithoutCache;

    ViewLease(ImapResources resources) {
        this.resources = resources;
    }

    /** Returns false if {@code folder} does not fit, even without the search caches of all sessions. */
    boolean tryReserveMemory(SelectedFolder folder) {
        if (tryUpdateLease(folder)) {
            return true;
        }
        // No thread holds the locks of two leases.
        resources.leasesWithSearchCache.forEach(ViewLease::evictSearchCache);
        return tryUpdateLease(folder);
    }

    private synchronized boolean tryUpdateLease(SelectedFolder folder) {
        String owner = ImapResources.formatAccountOwner(folder.client.mailbox());
        leasedBytesWithoutCache = computeLeaseBytes(folder.getViewSizeBytes());
        if (folder.getSearchCacheBytes() > 0) {
            // Before the reservation, so that a session that it displaces finds this lease.
            cachedFolder = folder;
            resources.leasesWithSearchCache.add(this);
            long sizeBytes = computeLeaseBytes(folder.getViewSizeBytes() + folder.getSearchCacheBytes());
            if ((sizeBytes <= leasedBytes
                            || resources.viewMemory.getUsedAmount() + sizeBytes - leasedBytes
                                    <= resources.getMaxViewBytes())
                    && tryResizeLease(owner, sizeBytes)) {
                return true;
            }
        }
        evictSearchCache();
        return tryResizeLease(owner, leasedBytesWithoutCache);
    }

    private synchronized void evictSearchCache() {
        if (cachedFolder != null) {
            cachedFolder.dropSearchCache();
            cachedFolder = null;
            leasedBytes = Math.min(leasedBytes, leasedBytesWithoutCache);
            if (lease != null) {
                lease.shrinkTo(leasedBytes);
            }
            resources.leasesWithSearchCache.remove(this);
        }
    }

    synchronized void releaseMemory() {
        evictSearchCache();
        closeLease();
    }

    private void closeLease() {
        if (lease != null) {
            lease.close();
            lease = null;
        }
        leasedBytes = 0;
    }

    private boolean tryResizeLease(String owner, long sizeBytes) {
        if (sizeBytes > leasedBytes) {
            closeLease();
            lease = sizeBytes > resources.getMaxViewBytes() ? null : resources.viewMemory.tryAcquire(owner, sizeBytes);
            if (lease == null) {
                return false;
            }
        } else if (lease != null && sizeBytes < leasedBytes) {
            lease.shrinkTo(sizeBytes);
        }
        leasedBytes = sizeBytes;
        return true;
    }

    /** The remainder is within the memory that each connection has. */
    private static long computeLeaseBytes(long sizeBytes) {
        return sizeBytes - sizeBytes % SessionMemory.UNRESERVED_BYTES;
    }
}
