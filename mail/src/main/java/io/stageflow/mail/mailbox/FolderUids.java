package io.stageflow.mail.mailbox;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.proto.MailboxReply;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The limits of UIDs, and their sets in commands and replies. */
public final class FolderUids {
    /** The most messages that one command names. It is also the stored length of a SequenceBlock. */
    public static final int BATCH_SIZE = 256;

    /** The UIDs that a folder skips per replay, because operations that were lost unnoticed may have assigned them. */
    public static final long REPLAY_UID_GAP = 1 << 20;

    /** No gap extends beyond this UID, since some clients store UIDs as signed 32-bit integers. */
    public static final long MAX_SKIPPED_UID = Integer.MAX_VALUE / 2;

    /** UIDNEXT has 32 bits too. */
    public static final long MAX_CLIENT_UID = 0xfffffffeL;

    private FolderUids() {}

    public static SequenceSet collectExistingUids(MailboxReply snapshot) {
        return SequenceSets.computeDifference(
                SequenceSets.createRange(1, snapshot.getState().getLastUid() + 1), collectExpungedUids(snapshot));
    }

    public static SequenceSet collectExpungedUids(MailboxReply reply) {
        SequenceSet uids = new SequenceSet();
        reply.getChangesList().forEach(change -> uids.addAll(SequenceSet.fromDeltas(change.getExpungedUidsList())));
        return uids;
    }

    /** Returns the lowest of {@code uids}, up to both limits. */
    public static SequenceSet selectPrefix(SequenceSet uids, long maxCount, int maxRangeCount) {
        SequenceSet prefix = new SequenceSet();
        long count = 0;
        for (int index = 0; index < Math.min(uids.getRangeCount(), maxRangeCount) && count < maxCount; index++) {
            SequenceSet.Range range = uids.getRange(index);
            long length = Math.min(range.end() - range.start(), maxCount - count);
            prefix.addRange(range.start(), range.start() + length);
            count += length;
        }
        return prefix;
    }

    /** Splits {@code uids} into the ascending batches of single commands or queries. */
    public static Stream<List<Long>> splitBatches(SequenceSet uids) {
        return splitBatches(uids, BATCH_SIZE);
    }

    /** The stream's iterator holds one batch at a time. That of a {@code flatMap} would buffer a whole range. */
    public static Stream<List<Long>> splitBatches(SequenceSet uids, int batchSize) {
        SequenceSet snapshot = uids.copy();
        Supplier<List<Long>> batches = new Supplier<>() {
            private int rangeIndex;
            private long nextUid = Long.MIN_VALUE;

            @Override
            public List<Long> get() {
                List<Long> batch = new ArrayList<>();
                while (batch.size() < batchSize && rangeIndex < snapshot.getRangeCount()) {
                    SequenceSet.Range range = snapshot.getRange(rangeIndex);
                    nextUid = Math.max(nextUid, range.start());
                    batch.add(nextUid++);
                    if (nextUid == range.end()) {
                        rangeIndex++;
                    }
                }
                return Collections.unmodifiableList(batch);
            }
        };
        return Stream.iterate(batches.get(), batch -> !batch.isEmpty(), _ -> batches.get());
    }
}
