package io.stageflow.mail.mailbox.stage;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FlagBitmaps;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FlagListing;
import io.stageflow.mail.proto.StateQuery;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Lists the flags of many messages from the {@link FlagIndex}, during one call of the stage. It reads no message
 * record.
 */
final class FlagLister {
    interface FlagVisitor {
        /** Returns whether to list the message. */
        boolean visitFlags(long uid, int flagMask, long keywordMask);
    }

    /** Bounds a call for scattered UIDs. */
    private static final int MAX_READ_COUNT = 512;

    private static final int WINDOW_SIZE = FlagBitmaps.BITMAP_UID_COUNT;

    private final KeyedView state;
    private final FolderReader reader;

    /** The masks of the UIDs from {@code windowStartUid} on. */
    private final byte[] flagMasks = new byte[WINDOW_SIZE];

    private final long[] keywordMasks;
    private long windowStartUid = -WINDOW_SIZE;
    private int bitmapReadCount;

    FlagLister(KeyedView state, FolderReader reader) {
        this.state = state;
        this.reader = reader;
        keywordMasks = new long[reader.folder.getKeywordsCount() == 0 ? 0 : WINDOW_SIZE];
    }

    FlagListing listFlags(StateQuery.FlagListingRequest request) {
        SequenceSet uids = SequenceSet.fromDeltas(request.getUidsList());
        // A loss can have removed the last UIDs, and moved the change number back to the requested one.
        uids.removeRange(reader.folder.getLastUid() + 1, Long.MAX_VALUE);
        if (request.getReplayCount() != state.getReplayCount()
                || request.getChangeNumber() != reader.folder.getChangeNumber()) {
            uids = reader.removeExpungedUids(uids);
        }
        return listFlags(uids, request.getIncludesModSequences(), (_, _, _) -> true);
    }

    /**
     * Visits a bounded prefix of {@code uids}, which must all have messages, and lists those that {@code visitor}
     * accepts.
     */
    FlagListing listFlags(SequenceSet uids, boolean includesModSequences, FlagVisitor visitor) {
        FlagListing.Builder listing = FlagListing.newBuilder();
        ByteString.Output listedMasks = ByteString.newOutput();
        SequenceSet listedUids = new SequenceSet();
        long endUid = Long.MAX_VALUE;
        long previousModSequence = 0;
        for (int rangeIndex = 0; rangeIndex < uids.getRangeCount() && endUid == Long.MAX_VALUE; rangeIndex++) {
            SequenceSet.Range range = uids.getRange(rangeIndex);
            long runStartUid = range.start();
            long uid = range.start();
            for (; uid < range.end(); uid++) {
                if (bitmapReadCount + reader.modSequences.getLoadedBlockCount() >= MAX_READ_COUNT) {
                    endUid = uid;
                    break;
                }
                if (uid >= windowStartUid + WINDOW_SIZE) {
                    loadWindow(uid - uid % WINDOW_SIZE);
                }
                int index = (int) (uid - windowStartUid);
                if (!visitor.visitFlags(uid, flagMasks[index], keywordMasks.length == 0 ? 0 : keywordMasks[index])) {
                    listedUids.addRange(runStartUid, uid);
                    runStartUid = uid + 1;
                    continue;
                }
                listedMasks.write(flagMasks[index]);
                if (keywordMasks.length > 0) {
                    listing.addKeywordMasks(keywordMasks[index]);
                }
                if (includesModSequences) {
                    long modSequence = reader.modSequences.getValue(uid);
                    listing.addModSequenceDeltas(modSequence - previousModSequence);
                    previousModSequence = modSequence;
                }
            }
            listedUids.addRange(runStartUid, uid);
        }
        return listing.addAllUids(listedUids.toDeltas())
                .setFlagMasks(listedMasks.toByteString())
                .setEndUid(endUid)
                .build();
    }

    /** Called by a visitor that has changed the flags of {@code uid}, so that the listing has the new ones. */
    void replaceFlags(long uid, int flagMask, long keywordMask) {
        flagMasks[(int) (uid - windowStartUid)] = (byte) flagMask;
        if (keywordMasks.length > 0) {
            keywordMasks[(int) (uid - windowStartUid)] = keywordMask;
        }
    }

    private void loadWindow(long startUid) {
        windowStartUid = startUid;
        Arrays.fill(flagMasks, (byte) 0);
        Arrays.fill(keywordMasks, 0);
        for (SystemFlag flag : SystemFlag.values()) {
            BitSet bitmap = readBitmap(FlagBitmaps.getFlagNumber(flag));
            for (int index = bitmap.nextSetBit(0); index >= 0; index = bitmap.nextSetBit(index + 1)) {
                flagMasks[index] |= (byte) flag.mask;
            }
        }
        for (int keywordIndex = 0; keywordIndex < reader.folder.getKeywordsCount(); keywordIndex++) {
            long mask = 1L << keywordIndex;
            readBitmap(keywordIndex).stream().forEach(index -> keywordMasks[index] |= mask);
        }
    }

    private BitSet readBitmap(int flagNumber) {
        bitmapReadCount++;
        return FlagIndex.readBitmap(state, reader.folderId, flagNumber, windowStartUid);
    }
}
