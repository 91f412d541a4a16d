package io.stageflow.mail.imap;

/**
 * The working memory of one SORT or THREAD (I1). It is command memory up to an account's share. A node runs one larger
 * sort at a time, and that one does not wait for its client. The session's thread owns this object.
 */
final class SortMemory implements AutoCloseable {
    private final ImapConnection connection;
    private long reservedBytes;
    private boolean isLarge;

    SortMemory(ImapConnection connection) {
        this.connection = connection;
    }

    /** Waits until the sort may hold {@code sizeBytes}. Throws if it never may. */
    void reserveBytes(long sizeBytes) {
        ImapResources resources = connection.resources;
        if (sizeBytes <= reservedBytes) {
            return;
        }
        if (sizeBytes > resources.maxSortBytes) {
            throw ImapException.createNo("[LIMIT] Sorting these messages needs sizeBytes=%d, above this server's %d"
                    .formatted(sizeBytes, resources.maxSortBytes));
        }
        if (!isLarge && sizeBytes > ImapResources.MAX_ACCOUNT_MEMORY_BYTES) {
            // The holder of the permit may wait for memory.
            connection.releaseMemory();
            resources.largeSortPermit.acquireUninterruptibly();
            isLarge = true;
        }
        connection.reserveCommandMemory(sizeBytes);
        reservedBytes = sizeBytes;
    }

    /** The command memory stays reserved for the result. */
    @Override
    public void close() {
        if (isLarge) {
            connection.resources.largeSortPermit.release();
        }
    }
}
