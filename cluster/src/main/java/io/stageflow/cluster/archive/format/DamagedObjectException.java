package io.stageflow.cluster.archive.format;

import java.io.IOException;

/** An object of the archive is missing, or fails its checksum. */
public final class DamagedObjectException extends IOException {
    public final boolean isMissing;

    public DamagedObjectException(BlockId block, ObjectName name, boolean isMissing) {
        super("object=" + block.getPath() + name + (isMissing ? " is missing" : " is damaged"));
        this.isMissing = isMissing;
    }
}
