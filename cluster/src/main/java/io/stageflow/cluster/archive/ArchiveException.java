package io.stageflow.cluster.archive;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A failure of the archive that an operator must resolve. */
public final class ArchiveException extends IOException {
    /** The label of the gauge {@code archive_failing}. */
    public enum Reason {
        /** The store does not answer in time, or answers with an error. */
        STORE_UNAVAILABLE,
        /** The store refuses the credentials or the operation. */
        ACCESS_DENIED,
        /**
         * The bucket or directory does not exist, is not the one that the cluster has archived to, or may belong to
         * another copy of the cluster.
         */
        WRONG_STORE,
        /** All nodes were down, and no operator has confirmed since that this cluster is not a clone. */
        NOT_RESUMED,
        /** The bucket keeps deleted objects, and with them the keys of erased records. */
        BUCKET_VERSIONED,
        DAMAGED_OBJECT
    }

    public final Reason reason;

    public ArchiveException(Reason reason, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }
}
