package io.stageflow.mail.mailbox;

/**
 * The bitmaps of the UIDs that have a flag. Flags are numbered: a keyword by its index in the folder, and the system
 * flags after those.
 */
public final class FlagBitmaps {
    public static final int BITMAP_UID_COUNT = 4096;

    public static final int MAX_BITMAPS_PER_REPLY = 256;

    private FlagBitmaps() {}

    public static int getFlagNumber(SystemFlag flag) {
        return Keywords.MAX_COUNT + Integer.numberOfTrailingZeros(flag.mask);
    }
}
