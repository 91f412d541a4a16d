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

/** Lists the flags of many messages from the {@link FlagIndex}, during one query. It reads no message record. */
final class FlagLister {
    /** Bounds a query for scattered UIDs. */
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
        boolean mayHaveLostUids = request.getReplayCount() != state.getReplayCount();
        if (mayHaveLostUids || request.getChangeNumber() != reader.folder.getChangeNumber()) {
            uids = reader.removeExpungedUids(uids, mayHaveLostUids);
        }
        FlagListing.Builder listing = FlagListing.newBuilder();
        ByteString.Output listedMasks = ByteString.newOutput();
        long endUid = addMessages(uids, request.getIncludesModSequences(), listing, listedMasks);
        uids.removeRange(endUid, Long.MAX_VALUE);
        return listing.addAllUids(uids.toDeltas())
                .setFlagMasks(listedMasks.toByteString())
                .setEndUid(endUid)
                .build();
    }

    /** Returns the first UID that it has omitted. */
    private long addMessages(
            SequenceSet uids,
            boolean includesModSequences,
            FlagListing.Builder listing,
            ByteString.Output listedMasks) {
        long previousModSequence = 0;
        for (SequenceSet.Range range : uids.listRanges()) {
            for (long uid = range.start(); uid < range.end(); uid++) {
                if (bitmapReadCount + reader.modSequences.getLoadedBlockCount() >= MAX_READ_COUNT) {
                    return uid;
                }
                if (uid >= windowStartUid + WINDOW_SIZE) {
                    loadWindow(uid - uid % WINDOW_SIZE);
                }
                listedMasks.write(flagMasks[(int) (uid - windowStartUid)]);
                if (keywordMasks.length > 0) {
                    listing.addKeywordMasks(keywordMasks[(int) (uid - windowStartUid)]);
                }
                if (includesModSequences) {
                    long modSequence = reader.modSequences.getValue(uid);
                    listing.addModSequenceDeltas(modSequence - previousModSequence);
                    previousModSequence = modSequence;
                }
            }
        }
        return Long.MAX_VALUE;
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
