package io.stageflow.mail.mailbox.stage;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FlagBitmaps;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads and writes {@link FlagBitmaps} during one call of the stage. A message without flags costs no write. */
final class FlagIndex {

    /** An entry's number is the flag number followed by this many bits of the bitmap's first UID. */
    private static final int UID_BIT_COUNT = 48;

    private final KeyedState state;
    private final int folderId;
    private final Map<Long, BitSet> changedBitmaps = new TreeMap<>();

    FlagIndex(KeyedState state, int folderId) {
        this.state = state;
        this.folderId = folderId;
    }

    /** Returns the lowest UID that lacks {@code flag} and is not in {@code expungedUids}. */
    static long findFirstUnflagged(KeyedView state, int folderId, SystemFlag flag, SequenceSet expungedUids) {
        long uid = expungedUids.findNextAbsent(1);
        while (true) {
            long firstUid = uid - uid % FlagBitmaps.BITMAP_UID_COUNT;
            BitSet bitmap = readBitmap(state, folderId, FlagBitmaps.getFlagNumber(flag), firstUid);
            while (uid < firstUid + FlagBitmaps.BITMAP_UID_COUNT) {
                if (!bitmap.get((int) (uid - firstUid))) {
                    return uid;
                }
                uid = expungedUids.findNextAbsent(firstUid + bitmap.nextClearBit((int) (uid - firstUid)));
            }
        }
    }

    static void readBitmaps(KeyedView state, int folderId, int flagNumber, long firstUid, MailboxReply.Builder reply) {
        long start = (long) flagNumber << UID_BIT_COUNT;
        MailboxLayout.FLAG_BITMAP.scanEntries(
                state, folderId, start + firstUid, start + (1L << UID_BIT_COUNT), (entryKey, value) -> {
                    reply.addFlagBitmapsBuilder()
                            .setFirstUid(MailboxLayout.getNumber(entryKey) - start)
                            .setBits(ByteString.copyFrom(value));
                    return reply.getFlagBitmapsCount() < FlagBitmaps.MAX_BITMAPS_PER_REPLY;
                });
    }

    /** Whether a message had the flag before this call of the stage. */
    boolean wasFlagUsed(int flagNumber) {
        long start = (long) flagNumber << UID_BIT_COUNT;
        AtomicBoolean hasBitmap = new AtomicBoolean();
        MailboxLayout.FLAG_BITMAP.scanEntries(state, folderId, start, start + (1L << UID_BIT_COUNT), (_, _) -> {
            hasBitmap.set(true);
            return false;
        });
        return hasBitmap.get();
    }

    /** Sets or clears the bit of {@code uid} for each flag of {@code message}. */
    void assignBits(long uid, StoredMessage message, boolean value) {
        assignBits(uid, message.getFlagMask(), message.getKeywordMask(), value);
    }

    void assignBits(long uid, int flagMask, long keywordMask, boolean value) {
        assignMask(uid, 0, keywordMask, value);
        assignMask(uid, Keywords.MAX_COUNT, flagMask, value);
    }

    private void assignMask(long uid, long firstFlagNumber, long mask, boolean value) {
        int offset = (int) (uid % FlagBitmaps.BITMAP_UID_COUNT);
        for (long remainingMask = mask; remainingMask != 0; remainingMask &= remainingMask - 1) {
            long flagNumber = firstFlagNumber + Long.numberOfTrailingZeros(remainingMask);
            changedBitmaps
                    .computeIfAbsent(
                            (flagNumber << UID_BIT_COUNT) + uid - offset, number -> readBitmap(state, folderId, number))
                    .set(offset, value);
        }
    }

    void saveBitmaps() {
        changedBitmaps.forEach((number, bitmap) -> {
            byte[] entryKey = MailboxLayout.FLAG_BITMAP.createKey(folderId, number);
            if (bitmap.isEmpty()) {
                state.delete(entryKey);
            } else {
                state.put(entryKey, bitmap.toByteArray());
            }
        });
    }

    static BitSet readBitmap(KeyedView state, int folderId, int flagNumber, long firstUid) {
        return readBitmap(state, folderId, ((long) flagNumber << UID_BIT_COUNT) + firstUid);
    }

    private static BitSet readBitmap(KeyedView state, int folderId, long number) {
        byte[] value = state.get(MailboxLayout.FLAG_BITMAP.createKey(folderId, number));
        return value == null ? new BitSet() : BitSet.valueOf(value);
    }
}
