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
    /** The folded form of each ASCII letter and digit, and 0 for separators. */
    private static final byte[] ASCII_LETTERS = new byte[128];

    static {
        for (char character = 0; character < ASCII_LETTERS.length; character++) {
            ASCII_LETTERS[character] =
                    Character.isLetterOrDigit(character) ? (byte) Character.toLowerCase(character) : 0;
        }
    }

    private final byte[] word = new byte[MAX_WORD_BYTES];
    private int wordLength;
    private boolean isUnspaced;
    /** In an unspaced run, the offset of the second character in {@code word}, or 0 if there is only one. */
    private int secondOffset;

    /** Receives {@code word[0, length)}, which is valid during the call. */
    abstract void onWord(byte[] word, int length);

    /** Receives the last character of an unspaced run, after the pair that ends with it. */
    void onPairTail(byte[] word, int length) {
        onWord(word, length);
    }

    /** Adds text, which must not end inside a surrogate pair. */
    final void addText(char[] text, int offset, int length) {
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
            onPairTail(word, wordLength);
        } else if (wordLength > 0) {
            onWord(word, wordLength);
        }
        discardWord();
    }

    final void discardWord() {
        wordLength = 0;
        secondOffset = 0;
        isUnspaced = false;
    }

    /** Returns the index of the first character that is not ASCII, or {@code end}. */
    private int addAsciiText(char[] text, int start, int end) {
        int length = wordLength;
        int index = start;
        for (; index < end && text[index] < ASCII_LETTERS.length; index++) {
            byte letter = ASCII_LETTERS[text[index]];
            if (letter != 0) {
                if (length < MAX_WORD_BYTES) {
                    word[length++] = letter;
                }
            } else if (length > 0) {
                onWord(word, length);
                length = 0;
            }
        }
        wordLength = length;
        return index;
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
        onWord(word, wordLength);
        wordLength -= secondOffset;
        System.arraycopy(word, secondOffset, word, 0, wordLength);
    }

    private void appendBytes(byte[] bytes) {
        int length = Math.min(bytes.length, MAX_WORD_BYTES - wordLength);
        System.arraycopy(bytes, 0, word, wordLength, length);
        wordLength += length;
    }
}
