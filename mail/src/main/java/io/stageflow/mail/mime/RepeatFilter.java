package io.stageflow.mail.mime;

import java.util.Arrays;

/**
 * Splits the text of one message once for consumers that need only its distinct words, and drops most repeats. It
 * handles the inner words of long runs of ASCII, and passes all other text on. Not thread-safe.
 */
public final class RepeatFilter {
    /** A shorter run of ASCII does not repay the calls for its edges. */
    private static final int MIN_RUN_LENGTH = 128;

    private static final int CACHE_BITS = 12;
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    /** Receives all text in order, each character through one of the two methods. */
    public interface WordHandler {
        /** See {@link MimeHandler#onText}. */
        void onText(char[] text, int offset, int length);

        /**
         * Receives ASCII text that follows a word and a separator, and ends with a separator. {@code words} has at
         * least the first occurrence in the message of each of its words.
         */
        void onFilteredText(char[] text, int offset, int length, Words words);
    }

    /**
     * The words {@code bytes[bounds[2n], bounds[2n + 1])}, in lower case and in order. They consist of letters, digits
     * and {@code $%!'}. Sixteen more bytes follow the last.
     */
    public record Words(byte[] bytes, int[] bounds, int count) {}

    private final byte[] block = new byte[AsciiSplitter.BLOCK_LENGTH + 3 * Long.BYTES];
    private final AsciiSplitter splitter = new AsciiSplitter(block, /* includesSymbols= */ true);
    private final int[] starts = new int[AsciiSplitter.BOUNDS_LENGTH / 2 + 8];
    private final int[] bounds = new int[AsciiSplitter.BOUNDS_LENGTH];

    /** A direct-mapped cache of words of up to eight bytes. */
    private final long[] recentWords = new long[1 << CACHE_BITS];

    private boolean hasRecentWords;

    public void startMessage() {
        if (hasRecentWords) {
            Arrays.fill(recentWords, 0);
            hasRecentWords = false;
        }
    }

    public void filterText(char[] text, int offset, int length, WordHandler handler) {
        int end = offset + length;
        int passedEnd = offset;
        int index = offset;
        while (end - index >= MIN_RUN_LENGTH) {
            int blockLength = splitter.loadBlock(text, index, end, 0);
            int wordCount = blockLength < MIN_RUN_LENGTH ? 0 : splitter.isolateWords(blockLength, starts);
            if (wordCount < 3) {
                index += Math.max(blockLength, MIN_RUN_LENGTH);
                continue;
            }
            // The first and the last word may continue outside the block, or join characters of an unspaced script.
            int innerStart = index + starts[1];
            int innerEnd = index + starts[wordCount - 1];
            handler.onText(text, passedEnd, innerStart - passedEnd);
            hasRecentWords = true;
            int keptCount = dropRepeats(wordCount - 1);
            storeBounds(keptCount);
            handler.onFilteredText(text, innerStart, innerEnd - innerStart, new Words(block, bounds, keptCount));
            passedEnd = innerEnd;
            index += blockLength;
        }
        handler.onText(text, passedEnd, end - passedEnd);
    }

    /**
     * Moves the starts of the new and the long words among {@code starts[1, endIndex)} to the front, and counts them.
     * The processor would mispredict a branch for every third word.
     */
    private int dropRepeats(int endIndex) {
        long[] cache = recentWords;
        int[] wordStarts = starts;
        int keptCount = 0;
        for (int index = 1; index < endIndex; index++) {
            int start = wordStarts[index];
            long endMarks = markZeros(start + 1);
            long longBit = (endMarks - 1) & ~endMarks & Long.MIN_VALUE;
            long word = (ByteSearch.readWord(block, start) & (endMarks ^ (endMarks - 1))) | longBit;
            int slot = (int) ((word * 0x9e3779b97f4a7c15L) >>> (Long.SIZE - CACHE_BITS)) & (cache.length - 1);
            long difference = (cache[slot] ^ word) | longBit;
            cache[slot] = word;
            wordStarts[keptCount] = start;
            keptCount += (int) ((difference | -difference) >>> 63);
        }
        return keptCount;
    }

    private void storeBounds(int count) {
        for (int index = 0; index < count; index++) {
            int end = starts[index] + 1;
            long endMarks = markZeros(end);
            while (endMarks == 0) {
                end += Long.BYTES;
                endMarks = markZeros(end);
            }
            bounds[2 * index] = starts[index];
            bounds[2 * index + 1] = end + (Long.numberOfTrailingZeros(endMarks) >>> 3);
        }
    }

    /** Sets the high bit of the first zero among the eight bytes at {@code offset}, and of none before it. */
    private long markZeros(int offset) {
        return (ByteSearch.readWord(block, offset) - LOW_BITS) & HIGH_BITS;
    }
}
