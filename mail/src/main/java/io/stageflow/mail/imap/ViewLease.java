package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairShareLimiter;
import org.jspecify.annotations.Nullable;

/**
 * The memory that a session's selected folder holds between commands. A selection can last for days, so nothing waits
 * for this memory. The session's thread owns it.
 */
final class ViewLease {
    private final ImapResources resources;
    private FairShareLimiter<String>.@Nullable Lease lease;
    private long leasedBytes;

    ViewLease(ImapResources resources) {
        this.resources = resources;
    }

    /** Returns false if {@code folder} does not fit, even without its search cache. */
    boolean tryReserveMemory(SelectedFolder folder) {
        String owner = ImapResources.formatAccountOwner(folder.client.mailbox());
        if (folder.getSearchCacheBytes() > 0) {
            long sizeBytes = computeLeaseBytes(folder);
            if ((sizeBytes <= leasedBytes
                            || resources.viewMemory.getUsedAmount() + sizeBytes - leasedBytes
                                    <= resources.getMaxViewBytes())
                    && tryResizeLease(owner, sizeBytes)) {
                return true;
            }
            folder.dropSearchCache();
        }
        return tryResizeLease(owner, computeLeaseBytes(folder));
    }

    void releaseMemory() {
        if (lease != null) {
            lease.close();
            lease = null;
        }
        leasedBytes = 0;
    }

    private boolean tryResizeLease(String owner, long sizeBytes) {
        if (sizeBytes > leasedBytes) {
            releaseMemory();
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
    private static long computeLeaseBytes(SelectedFolder folder) {
        long sizeBytes = folder.getViewSizeBytes() + folder.getSearchCacheBytes();
        return sizeBytes - sizeBytes % SessionMemory.UNRESERVED_BYTES;
    }
}
