package io.stageflow.mail.search;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/** Finds one phrase in the events of a {@link WordTokenizer}. */
final class PhraseMatcher {
    final CompiledCondition.Phrase phrase;
    /** Contains n if the text so far ends with the first n words of the phrase. */
    private final BitSet matchedLengths = new BitSet();
    /** The value of {@link #matchedLengths} before each fragment of the current word. */
    private final List<BitSet> lengthsByFragment = new ArrayList<>();

    /** Contains n if the text ends with the first n words, and a run ends with the first character of the next one. */
    private final BitSet splitPairIndexes = new BitSet();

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
            if (text[bounds[bound]] == firstByte
                    || mayStartInsideWord
                    || !matchedLengths.isEmpty()
                    || !splitPairIndexes.isEmpty()) {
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
        BitSet lengthsAfterSplitPairs = splitPairIndexes.isEmpty() ? null : completeSplitPairs(word, offset, end);
        matchedLengths.set(0);
        for (int index = matchedLengths.length() - 1; index >= 0; index = matchedLengths.previousSetBit(index - 1)) {
            matchedLengths.clear(index);
            compareWord(index, word, offset, end);
        }
        if (lengthsAfterSplitPairs != null) {
            matchedLengths.or(lengthsAfterSplitPairs);
        }
        if (isInBody && EmbeddedNumbers.isDigit(phrase.words().getFirst()[0])) {
            for (int start = offset + 1; start < end; start++) {
                if (EmbeddedNumbers.startsAt(word, start, offset, end)) {
                    compareWord(0, word, start, end);
                }
            }
        }
    }

    /**
     * A compiled phrase has no tails, so only its own single characters can match one. No later word overlaps a tail.
     */
    void addPairTail(byte[] word, int offset, int length) {
        BitSet lengthsBefore = (BitSet) matchedLengths.clone();
        addWord(word, offset, length, false);
        lengthsBefore.andNot(phrase.overlappingIndexes());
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
        splitPairIndexes.clear();
        literalContext = "";
    }

    /**
     * Matches the second characters of the split pairs with the start of a word. A longer word overlaps the pair, and
     * is compared with the phrase's next one. Returns the lengths that match after a word of only that character.
     */
    private BitSet completeSplitPairs(byte[] text, int start, int end) {
        BitSet lengths = new BitSet();
        splitPairIndexes.stream().forEach(index -> {
            byte[] second =
                    Objects.requireNonNull(phrase.spacedPairs().get(index)).second();
            if (startsWith(text, start, end, second)) {
                hasWords |= index == phrase.words().size() - 1;
                matchedLengths.set(index + 1, !hasWords);
                lengths.set(index + 1, end - start == second.length);
            }
        });
        splitPairIndexes.clear();
        lengths.andNot(phrase.overlappingIndexes());
        return lengths;
    }

    private static boolean startsWith(byte[] text, int start, int end, byte[] prefix) {
        int prefixEnd = Math.min(end, start + prefix.length);
        return Arrays.equals(text, start, prefixEnd, prefix, 0, prefix.length)
                && TextFolding.isCharacterEnd(text, prefixEnd, end);
    }

    /** Compares {@code text[start, end)} with the word at {@code index} of the phrase. */
    private void compareWord(int index, byte[] text, int start, int end) {
        byte[] expected = phrase.words().get(index);
        boolean isLast = index == phrase.words().size() - 1;
        CompiledCondition.SpacedPair pair = phrase.spacedPairs().get(index);
        if (pair != null && Arrays.equals(text, start, end, pair.first(), 0, pair.first().length)) {
            splitPairIndexes.set(index);
        }
        if (isLast
                ? startsWith(text, start, end, expected)
                : Arrays.equals(text, start, end, expected, 0, expected.length)) {
            if (isLast) {
                hasWords = true;
            } else {
                matchedLengths.set(index + 1);
            }
        }
    }
}
