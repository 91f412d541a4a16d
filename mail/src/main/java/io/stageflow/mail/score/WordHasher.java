package io.stageflow.mail.score;

import java.util.stream.IntStream;

/** Splits text into case-folded words and adds the hash of each to a feature set. An ideograph is a word. */
final class WordHasher {
    private static final int BLOCK_LENGTH = 1024;
    private static final int[] FOLDED_ASCII =
            IntStream.range(0, 128).map(WordHasher::foldCharacter).toArray();

    private final FeatureSet features;
    private final int[] wordHashes = new int[BLOCK_LENGTH + 1];
    private int pendingHash;

    WordHasher(FeatureSet features) {
        this.features = features;
    }

    /** Adds the complete words of a chunk. One word in two values of {@code namespace} is two features. */
    void addText(int namespace, char[] text, int start, int end) {
        for (int blockStart = start; blockStart < end; blockStart += BLOCK_LENGTH) {
            int wordCount = hashBlock(text, blockStart, Math.min(end, blockStart + BLOCK_LENGTH));
            for (int index = 0; index < wordCount; index++) {
                features.addFeature(wordHashes[index] + namespace);
            }
        }
    }

    void endText(int namespace) {
        if (pendingHash != 0) {
            features.addFeature(pendingHash + namespace);
        }
        pendingHash = 0;
    }

    /** Adds all words of {@code text}, without ending the current word of the chunked text. */
    void addString(int namespace, String text) {
        int interruptedHash = pendingHash;
        pendingHash = 0;
        addText(namespace, text.toCharArray(), 0, text.length());
        endText(namespace);
        pendingHash = interruptedHash;
    }

    /** Has no branch at the end of a word, which a processor cannot predict. */
    private int hashBlock(char[] text, int start, int end) {
        int hash = pendingHash;
        int wordCount = 0;
        for (int index = start; index < end; index++) {
            char character = text[index];
            int folded;
            if (character < FOLDED_ASCII.length) {
                folded = FOLDED_ASCII[character];
            } else if (Character.isIdeographic(character)) {
                hash += character;
                folded = 0;
            } else {
                folded = foldCharacter(character);
            }
            int wordMask = -folded >> 31;
            wordHashes[wordCount] = hash;
            wordCount += ((hash | -hash) & ~wordMask) >>> 31;
            hash = (hash * 129 + folded) & wordMask;
        }
        pendingHash = hash;
        return wordCount;
    }

    /** Returns the lower case of a word character, and 0 for a separator. */
    private static int foldCharacter(int character) {
        return Character.isLetterOrDigit(character) || "$%!'".indexOf(character) >= 0
                ? Character.toLowerCase(character)
                : 0;
    }
}
