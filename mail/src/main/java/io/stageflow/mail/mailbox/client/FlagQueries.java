package io.stageflow.mail.mailbox.client;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FlagBitmaps;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.UidBitmap;
import java.util.BitSet;
import java.util.List;

/** Reads {@link FlagBitmaps}. The methods block. */
final class FlagQueries {

    private FlagQueries() {}

    /** Returns the UIDs that have {@code flag}. */
    static SequenceSet readFlaggedUids(MailboxClient client, int folderId, SystemFlag flag) {
        return readUids(
                client, folderId, StateQuery.FlagRange.newBuilder().setFlagNumber(FlagBitmaps.getFlagNumber(flag)));
    }

    static SequenceSet readKeywordUids(MailboxClient client, int folderId, String keyword) {
        return readUids(client, folderId, StateQuery.FlagRange.newBuilder().setKeyword(keyword));
    }

    private static SequenceSet readUids(MailboxClient client, int folderId, StateQuery.FlagRange.Builder range) {
        SequenceSet uids = new SequenceSet();
        while (true) {
            List<UidBitmap> bitmaps = queryBitmaps(client, folderId, range);
            bitmaps.forEach(bitmap -> addUids(bitmap, uids));
            if (bitmaps.size() < FlagBitmaps.MAX_BITMAPS_PER_REPLY) {
                return uids;
            }
            range.setFirstUid(bitmaps.getLast().getFirstUid() + FlagBitmaps.BITMAP_UID_COUNT);
        }
    }

    private static List<UidBitmap> queryBitmaps(
            MailboxClient client, int folderId, StateQuery.FlagRange.Builder range) {
        return client.runQuery(StateQuery.newBuilder().setFolderId(folderId).setFlagBitmaps(range))
                .getFlagBitmapsList();
    }

    private static void addUids(UidBitmap bitmap, SequenceSet uids) {
        BitSet bits = BitSet.valueOf(bitmap.getBits().asReadOnlyByteBuffer());
        for (int start = bits.nextSetBit(0); start >= 0; ) {
            int end = bits.nextClearBit(start);
            uids.addRange(bitmap.getFirstUid() + start, bitmap.getFirstUid() + end);
            start = bits.nextSetBit(end);
        }
    }
}
