package io.stageflow.mail.mailbox;

import io.stageflow.mail.proto.FolderStateOrBuilder;
import io.stageflow.mail.proto.ImportProgress;
import java.util.List;

/** Derives values from the progress of an import or a restore. */
public final class ImportProgresses {
    /** Two per range. They add up to less than 2^32, so they take less than the 1 MiB of a replicated operation. */
    private static final int MAX_DELTA_COUNT = 300_000;

    private ImportProgresses() {}

    public static ImportProgress getProgress(FolderStateOrBuilder folder) {
        return ImportProgress.newBuilder()
                .setSourceName(folder.getSourceName())
                .setSourceId(folder.getSourceId())
                .setSourceGuid(folder.getSourceGuid())
                .setSourceUidValidity(folder.getSourceUidValidity())
                .setLastSourceUid(folder.getLastSourceUid())
                .build();
    }

    /** Whether {@code sourceName} had no UID when it was imported, so that its UIDVALIDITY may change. */
    public static boolean isEmptyImport(ImportProgress progress, String sourceName) {
        return progress.getLastSourceUid() == 0
                && !sourceName.isEmpty()
                && progress.getSourceName().equals(sourceName);
    }

    /** Returns as many of the {@code deltas} of a UID set as one operation can hold. */
    public static List<Long> truncateDeltas(List<Long> deltas) {
        return deltas.subList(0, Math.min(deltas.size(), MAX_DELTA_COUNT));
    }
}
