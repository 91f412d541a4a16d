package io.stageflow.mail.imap;

import io.stageflow.control.admission.FairShareLimiter;
import org.jspecify.annotations.Nullable;

/** Counts one connection toward the share of its current owner. Thread-safe. */
final class ConnectionLease implements AutoCloseable {
    private final FairShareLimiter<String> connections;
    private FairShareLimiter<String>.@Nullable Lease lease;
    private boolean isClosed;

    ConnectionLease(FairShareLimiter<String> connections) {
        this.connections = connections;
    }

    /** Returns false if {@code owner} has used its share. The caller must then close the connection. */
    synchronized boolean assignOwner(String owner) {
        if (lease != null) {
            lease.close();
        }
        lease = isClosed ? null : connections.tryAcquire(owner, 1);
        return lease != null;
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        if (lease != null) {
            lease.close();
        }
    }
}
