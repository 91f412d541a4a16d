package io.stageflow.mail.search;

import io.stageflow.mail.mime.AsciiSplitter;

/**
 * Splits a stream of text into folded words in UTF-8, without allocation.
 *
 * <p>A word is a run of letters and digits. In a script without spaces, each character and its successor form a word,
 * and the last character of the run is a word by itself; white space does not end such a run.
 *
 * <p>Where it is unknown whether a word ends, see {@link #addOptionalBreak}, both readings count.
 */
abstract class WordTokenizer {
    /** The remainder of a longer word is ignored. */
    static final int MAX_WORD_BYTES = 256;

    static final int BLOCK_LENGTH = AsciiSplitter.BLOCK_LENGTH;

    /** Further optional breaks in a word are ignored. */
    static final int MAX_FRAGMENT_COUNT = 32;

    /** A compound with more fragments counts only if it starts with the first one. */
    private static final int MAX_INNER_COMPOUND_FRAGMENTS = 3;

    /** The unfinished word, and behind it room for one block of text. */
    private final byte[] word = new byte[MAX_WORD_BYTES + BLOCK_LENGTH + TermBytes.PADDING_BYTES];

    private final AsciiSplitter splitter = new AsciiSplitter(word, false);
    private final int[] wordBounds = new int[AsciiSplitter.BOUNDS_LENGTH];
    private int wordLength;
    private boolean isUnspaced;
    /** In an unspaced run, the offset of the second character in {@code word}, or 0 if there is only one. */
    private int secondOffset;

    /** In an unspaced run, whether white space precedes the last character, and whether it follows it. */
    private boolean hasInnerSpace;

    private boolean hasTrailingSpace;

    /** The fragments of the current word that precede an optional break. */
    private final byte[] compound = new byte[MAX_WORD_BYTES + TermBytes.PADDING_BYTES];

    private final int[] fragmentStarts = new int[MAX_FRAGMENT_COUNT + 1];
    private int fragmentCount;

    /** Receives a word, which is valid during the call and padded for {@link TermBytes}. */
    abstract void onWord(byte[] word, int offset, int length);

    /** Receives the words {@code text[bounds[2n], bounds[2n + 1])}, which are not yet truncated. */
    void onWords(byte[] text, int[] bounds, int wordCount) {
        for (int bound = 0; bound < 2 * wordCount; bound += 2) {
            onWord(text, bounds[bound], Math.min(bounds[bound + 1] - bounds[bound], MAX_WORD_BYTES));
        }
    }

    /** Receives a pair of adjacent characters. */
    void onPair(byte[] word, int length) {
        onWord(word, 0, length);
    }

    /** Receives a pair whose characters have white space between them. */
    void onSpacedPair(byte[] word, int length, int secondOffset) {
        onWord(word, 0, length);
    }

    /** Receives the last character of an unspaced run, after the pair that ends with it. */
    void onPairTail(byte[] word, int offset, int length) {
        onWord(word, offset, length);
    }

    /** Precedes the call of {@link #onWord} with the fragment at {@code index} of its word. */
    void startFragment(int index) {}

    /** Receives the concatenation of the fragments from {@code firstIndex} to the latest one. */
    void onCompound(byte[] word, int offset, int length, int firstIndex) {
        onWord(word, offset, length);
    }

    /** Makes the fragments on both sides of the position words, and their concatenation too. */
    final void addOptionalBreak() {
        if (!isUnspaced && wordLength > 0 && fragmentCount < MAX_FRAGMENT_COUNT - 1) {
            emitFragment();
        }
    }

    /** Adds text, which must not end inside a surrogate pair. */
    void addText(char[] text, int offset, int length) {
        int end = offset + length;
        int index = offset;
        while (index < end) {
            if (!isUnspaced && fragmentCount == 0 && index + 1 < end && (text[index] | text[index + 1]) < 0x80) {
                int blockLength = splitter.loadBlock(text, index, end, wordLength);
                index += blockLength;
                splitBlock(blockLength);
            } else {
                int codePoint = Character.codePointAt(text, index, end);
                index += Character.charCount(codePoint);
                addCodePoint(codePoint);
            }
        }
    }

    /** Adds text that is all ASCII, after a call of {@link #endWord}. */
    final void addAsciiText(byte[] text, int length) {
        for (int offset = 0; offset < length; offset += BLOCK_LENGTH) {
            int blockLength = Math.min(BLOCK_LENGTH, length - offset);
            System.arraycopy(text, offset, word, wordLength, blockLength);
            splitBlock(blockLength);
        }
    }

    final void endWord() {
        if (secondOffset > 0) {
            emitPair();
            onPairTail(word, 0, wordLength);
        } else if (wordLength > 0 && fragmentCount > 0) {
            emitFragment();
        } else if (wordLength > 0) {
            onWord(word, 0, wordLength);
        }
        discardWord();
    }

    final void discardWord() {
        wordLength = 0;
        secondOffset = 0;
        isUnspaced = false;
        fragmentCount = 0;
    }

    private void emitFragment() {
        startFragment(fragmentCount);
        onWord(word, 0, wordLength);
        int start = fragmentStarts[fragmentCount];
        int end = Math.min(start + wordLength, MAX_WORD_BYTES);
        System.arraycopy(word, 0, compound, start, end - start);
        for (int index = 0; index < fragmentCount && start < end; index++) {
            if (index == 0 || fragmentCount - index < MAX_INNER_COMPOUND_FRAGMENTS) {
                onCompound(compound, fragmentStarts[index], end - fragmentStarts[index], index);
            }
        }
        fragmentStarts[++fragmentCount] = end;
        wordLength = 0;
    }

    /** Emits the complete words of the {@code length} ASCII bytes after the unfinished word, and keeps the rest. */
    private void splitBlock(int length) {
        int blockEnd = wordLength + length;
        int boundCount = splitter.splitBlock(wordLength, length, wordBounds);
        onWords(word, wordBounds, boundCount / 2);
        int unfinishedStart = boundCount % 2 == 1 ? wordBounds[boundCount - 1] : blockEnd;
        wordLength = Math.min(blockEnd - unfinishedStart, MAX_WORD_BYTES);
        System.arraycopy(word, unfinishedStart, word, 0, wordLength);
    }

    private void addCodePoint(int codePoint) {
        TextFolding.Folded folded = TextFolding.foldCodePoint(codePoint);
        switch (folded.role()) {
            case SEPARATOR -> {
                hasTrailingSpace = isUnspaced && (Character.isWhitespace(codePoint) || folded.isBlank());
                if (!hasTrailingSpace) {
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
                hasInnerSpace = hasTrailingSpace;
                hasTrailingSpace = false;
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
        if (hasInnerSpace) {
            onSpacedPair(word, wordLength, secondOffset);
        } else {
            onPair(word, wordLength);
        }
        wordLength -= secondOffset;
        System.arraycopy(word, secondOffset, word, 0, wordLength);
    }

    private void appendBytes(byte[] bytes) {
        int length = Math.min(bytes.length, MAX_WORD_BYTES - wordLength);
        System.arraycopy(bytes, 0, word, wordLength, length);
        wordLength += length;
    }
}
