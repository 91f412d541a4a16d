package io.stageflow.mail.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Finds one phrase in the events of a {@link WordTokenizer}. */
final class PhraseMatcher {
    final CompiledCondition.Phrase phrase;
    /** Contains n if the text so far ends with the first n words of the phrase. */
    private final BitSet matchedLengths = new BitSet();
    /** The value of {@link #matchedLengths} before each fragment of the current word. */
    private final List<BitSet> lengthsByFragment = new ArrayList<>();

    private boolean hasWords;
    private boolean hasLiteral;
    /** The end of the folded text so far. */
    private String literalContext = "";

    PhraseMatcher(CompiledCondition.Phrase phrase) {
        this.phrase = phrase;
        this.hasWords = phrase.words().isEmpty();
        this.hasLiteral = phrase.literal().isEmpty();
    }

    boolean isMatched() {
        return hasWords && hasLiteral;
    }

    void addText(char[] text, int offset, int length) {
        if (!hasLiteral) {
            String window = literalContext + CompiledCondition.foldLiteral(new String(text, offset, length));
            hasLiteral = window.contains(phrase.literal());
            literalContext = window.substring(
                    Math.max(0, window.length() - phrase.literal().length()));
        }
    }

    void addWords(byte[] text, int[] bounds, int wordCount, boolean isInBody) {
        if (hasWords) {
            return;
        }
        byte firstByte = phrase.words().getFirst()[0];
        boolean mayStartInsideWord = EmbeddedNumbers.isDigit(firstByte);
        for (int bound = 0; bound < 2 * wordCount; bound += 2) {
            if (text[bounds[bound]] == firstByte || mayStartInsideWord || !matchedLengths.isEmpty()) {
                int length = Math.min(bounds[bound + 1] - bounds[bound], WordTokenizer.MAX_WORD_BYTES);
                addWord(text, bounds[bound], length, isInBody);
            }
        }
    }

    void addWord(byte[] word, int offset, int length, boolean isInBody) {
        if (hasWords) {
            return;
        }
        int end = offset + length;
        matchedLengths.set(0);
        for (int index = matchedLengths.length() - 1; index >= 0; index = matchedLengths.previousSetBit(index - 1)) {
            matchedLengths.clear(index);
            compareWord(index, word, offset, end);
        }
        if (isInBody && EmbeddedNumbers.isDigit(phrase.words().getFirst()[0])) {
            for (int start = offset + 1; start < end; start++) {
                if (EmbeddedNumbers.startsAt(word, start, offset, end)) {
                    compareWord(0, word, start, end);
                }
            }
        }
    }

    /** A compiled phrase has no tails, so only its own single characters can match one. */
    void addPairTail(byte[] word, int offset, int length) {
        BitSet lengthsBefore = (BitSet) matchedLengths.clone();
        addWord(word, offset, length, false);
        matchedLengths.or(lengthsBefore);
    }

    void startFragment(int index) {
        if (index == 0) {
            lengthsByFragment.clear();
        }
        lengthsByFragment.add((BitSet) matchedLengths.clone());
    }

    /** Adds a word of the body that is an alternative to the fragments from {@code firstIndex}. */
    void addCompound(byte[] word, int offset, int length, int firstIndex) {
        BitSet lengthsAfterFragments = (BitSet) matchedLengths.clone();
        matchedLengths.clear();
        matchedLengths.or(lengthsByFragment.get(firstIndex));
        addWord(word, offset, length, true);
        matchedLengths.or(lengthsAfterFragments);
    }

    void endSection() {
        matchedLengths.clear();
        literalContext = "";
    }

    /** Compares {@code text[start, end)} with the word at {@code index} of the phrase. */
    private void compareWord(int index, byte[] text, int start, int end) {
        byte[] expected = phrase.words().get(index);
        boolean isLast = index == phrase.words().size() - 1;
        int comparedEnd = isLast ? Math.min(end, start + expected.length) : end;
        if (Arrays.equals(text, start, comparedEnd, expected, 0, expected.length)) {
            if (isLast) {
                hasWords = true;
            } else {
                matchedLengths.set(index + 1);
            }
        }
    }
}
