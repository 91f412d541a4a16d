package io.stageflow.mail.search;

/**
 * Splits a stream of text into folded words in UTF-8, without allocation.
 *
 * <p>A word is a run of letters and digits. In a script without spaces, each character and its successor form a word,
 * and the last character of the run is a word by itself; white space does not end such a run.
 */
abstract class WordTokenizer {
    /** The remainder of a longer word is ignored. */
    private static final int MAX_WORD_BYTES = 256;

    private static final int BLOCK_LENGTH = 1024;
    /** The folded form of each ASCII letter and digit, and 0 for separators. */
    private static final byte[] ASCII_LETTERS = new byte[128];

    static {
        for (char character = 0; character < ASCII_LETTERS.length; character++) {
            ASCII_LETTERS[character] =
                    Character.isLetterOrDigit(character) ? (byte) Character.toLowerCase(character) : 0;
        }
    }

    /** The unfinished word, and behind it room for one block of folded text. */
    private final byte[] word = new byte[MAX_WORD_BYTES + BLOCK_LENGTH + TermBytes.PADDING_BYTES];

    private final int[] wordBounds = new int[BLOCK_LENGTH + 2];
    private int wordLength;
    private boolean isUnspaced;
    /** In an unspaced run, the offset of the second character in {@code word}, or 0 if there is only one. */
    private int secondOffset;

    /** Receives a word, which is valid during the call and padded for {@link TermBytes}. */
    abstract void onWord(byte[] word, int offset, int length);

    /** Receives the last character of an unspaced run, after the pair that ends with it. */
    void onPairTail(byte[] word, int offset, int length) {
        onWord(word, offset, length);
    }

    /** Adds text, which must not end inside a surrogate pair. */
    void addText(char[] text, int offset, int length) {
        int end = offset + length;
        int index = offset;
        while (index < end) {
            if (!isUnspaced) {
                index = addAsciiText(text, index, end);
            }
            if (index < end) {
                int codePoint = Character.codePointAt(text, index, end);
                index += Character.charCount(codePoint);
                addCodePoint(codePoint);
            }
        }
    }

    final void endWord() {
        if (secondOffset > 0) {
            emitPair();
            onPairTail(word, 0, wordLength);
        } else if (wordLength > 0) {
            onWord(word, 0, wordLength);
        }
        discardWord();
    }

    final void discardWord() {
        wordLength = 0;
        secondOffset = 0;
        isUnspaced = false;
    }

    /**
     * Consumes up to a block of ASCII characters and returns the next index. It finds the bounds of the words without a
     * branch, because the processor would mispredict about one for each word.
     */
    private int addAsciiText(char[] text, int start, int end) {
        int blockEnd = Math.min(end, start + BLOCK_LENGTH);
        int shift = wordLength - start;
        int previousLetterBit = Integer.signum(wordLength);
        int boundCount = previousLetterBit;
        wordBounds[0] = 0;
        int index = start;
        for (; index < blockEnd && text[index] < ASCII_LETTERS.length; index++) {
            byte letter = ASCII_LETTERS[text[index]];
            int letterBit = -letter >>> 31;
            word[index + shift] = letter;
            wordBounds[boundCount] = index + shift;
            boundCount += letterBit ^ previousLetterBit;
            previousLetterBit = letterBit;
        }
        emitWords(boundCount, index + shift);
        return index;
    }

    /** Emits the complete words of a block that ends at {@code blockEnd}, and keeps the unfinished one. */
    private void emitWords(int boundCount, int blockEnd) {
        for (int bound = 0; bound + 1 < boundCount; bound += 2) {
            onWord(word, wordBounds[bound], Math.min(wordBounds[bound + 1] - wordBounds[bound], MAX_WORD_BYTES));
        }
        int unfinishedStart = boundCount % 2 == 1 ? wordBounds[boundCount - 1] : blockEnd;
        wordLength = Math.min(blockEnd - unfinishedStart, MAX_WORD_BYTES);
        System.arraycopy(word, unfinishedStart, word, 0, wordLength);
    }

    private void addCodePoint(int codePoint) {
        TextFolding.Folded folded = TextFolding.foldCodePoint(codePoint);
        switch (folded.role()) {
            case SEPARATOR -> {
                if (!isUnspaced || !Character.isWhitespace(codePoint)) {
                    endWord();
                }
            }
            case LETTER -> {
                if (isUnspaced) {
                    endWord();
                }
                appendBytes(folded.bytes());
            }
            case UNSPACED -> {
                if (!isUnspaced) {
                    endWord();
                } else if (secondOffset > 0) {
                    emitPair();
                }
                isUnspaced = true;
                secondOffset = wordLength;
                appendBytes(folded.bytes());
            }
            case MARK -> {
                if (wordLength > 0) {
                    appendBytes(folded.bytes());
                }
            }
        }
    }

    private void emitPair() {
        onWord(word, 0, wordLength);
        wordLength -= secondOffset;
        System.arraycopy(word, secondOffset, word, 0, wordLength);
    }

    private void appendBytes(byte[] bytes) {
        int length = Math.min(bytes.length, MAX_WORD_BYTES - wordLength);
        System.arraycopy(bytes, 0, word, wordLength, length);
        wordLength += length;
    }
}
