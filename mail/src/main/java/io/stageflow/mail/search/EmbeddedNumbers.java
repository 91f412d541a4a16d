package io.stageflow.mail.search;

import io.stageflow.mail.mime.AsciiSplitter;
import io.stageflow.mail.mime.ByteSearch;

/** In the body, a further word starts at each digit that follows a letter, so that 0042 finds INV0042. */
final class EmbeddedNumbers {
    /** Longer words are hashes and tokens, whose many suffixes would only enlarge the index. */
    private static final int MAX_WORD_BYTES = 24;

    /** In a folded word, only digits have neither of the two highest bits. */
    private static final long LETTER_BITS = 0x4040404040404040L;

    private static final long LOW_BITS = 0x0101010101010101L;

    private EmbeddedNumbers() {}

    static boolean isDigit(byte value) {
        return value >= '0' && value <= '9';
    }

    /** Whether a further word starts at {@code index} of the folded word {@code text[start, end)}. */
    static boolean startsAt(byte[] text, int index, int start, int end) {
        return index > start && end - start <= MAX_WORD_BYTES && isDigit(text[index]) && !isDigit(text[index - 1]);
    }

    /**
     * Stores the bounds of the further words in {@code numberBounds} and returns their count. The other parameters are
     * those of {@link WordTokenizer#onWords}.
     */
    static int findAll(byte[] text, int[] bounds, int wordCount, int[] numberBounds) {
        int end = wordCount == 0 ? 0 : bounds[2 * wordCount - 1];
        if (!hasMarks(text, bounds[0] + 1, end)) {
            return 0;
        }
        int boundCount = 0;
        int bound = 0;
        for (int offset = bounds[0] + 1; offset < end; offset += Long.BYTES) {
            long marks = markStarts(text, offset);
            for (; marks != 0; marks &= marks - 1) {
                int index = offset + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
                if (index >= end) {
                    break;
                }
                while (bounds[bound + 1] <= index) {
                    bound += 2;
                }
                if (startsAt(text, index, bounds[bound], bounds[bound + 1])) {
                    numberBounds[boundCount++] = index;
                    numberBounds[boundCount++] = bounds[bound + 1];
                }
            }
        }
        return boundCount / 2;
    }

    /** Most blocks of prose have no mark, and the compiler vectorizes this loop. */
    private static boolean hasMarks(byte[] text, int start, int end) {
        long marks = 0;
        for (int index = 0; index < (end - start + 7) >> 3; index++) {
            marks |= markStarts(text, start + Long.BYTES * index);
        }
        return marks != 0;
    }

    /** Marks each of the eight bytes at {@code offset} that is a digit after a letter, and a few others. */
    private static long markStarts(byte[] text, int offset) {
        long previous = ByteSearch.readWord(text, offset - 1);
        long digits = AsciiSplitter.markRange(ByteSearch.readWord(text, offset) & (0x7f * LOW_BITS), '0', '9');
        return (previous | (previous >>> 1)) & (digits >>> 1) & LETTER_BITS;
    }
}
