package io.stageflow.mail.score;

import io.stageflow.mail.mime.AsciiSplitter;
import io.stageflow.mail.mime.ByteSearch;
import io.stageflow.mail.mime.RepeatFilter;
import java.util.stream.IntStream;

/** Splits text into case-folded words and adds the hash of each to a feature set. An ideograph is a word. */
final class WordHasher {
    /** A word's hash is the number whose digits in this base are its characters. */
    private static final int BASE = 129;

    private static final int[] BASE_POWERS =
            IntStream.iterate(1, power -> power * BASE).limit(Long.BYTES + 1).toArray();

    private final FeatureSet features;
    private final byte[] block = new byte[AsciiSplitter.BLOCK_LENGTH + Long.BYTES];
    private final AsciiSplitter splitter = new AsciiSplitter(block, true);
    private final int[] wordBounds = new int[AsciiSplitter.BOUNDS_LENGTH];
    private final int[] wordHashes = new int[wordBounds.length / 2];
    private int pendingHash;

    WordHasher(FeatureSet features) {
        this.features = features;
    }

    /** Adds the complete words of a chunk. One word in two values of {@code namespace} is two features. */
    void addText(int namespace, char[] text, int start, int end) {
        int index = start;
        while (index < end) {
            if (index + 2 < end && (text[index] | text[index + 1] | text[index + 2]) < 0x80) {
                int length = splitter.loadBlock(text, index, end, 0);
                addBlock(namespace, length);
                index += length;
            } else {
                addCharacter(namespace, text[index++]);
            }
        }
    }

    /** Adds {@code words}, which must not interrupt a word of the chunked text. */
    void addWords(int namespace, RepeatFilter.Words words) {
        for (int index = 0; index < words.count(); index++) {
            wordHashes[index] = hashWord(words.bytes(), words.bounds()[2 * index], words.bounds()[2 * index + 1]);
        }
        features.addWords(namespace, wordHashes, words.count());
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

    private void addBlock(int namespace, int length) {
        int boundCount = splitter.splitBlock(0, length, wordBounds);
        wordBounds[boundCount] = length;
        if (wordBounds[0] > 0) {
            endText(namespace);
        }
        int wordCount = (boundCount + 1) / 2;
        wordHashes[0] = wordCount == 0 ? 0 : extendHash(pendingHash, block, wordBounds[0], wordBounds[1]);
        for (int index = 1; index < wordCount; index++) {
            wordHashes[index] = hashWord(block, wordBounds[2 * index], wordBounds[2 * index + 1]);
        }
        features.addWords(namespace, wordHashes, boundCount / 2);
        pendingHash = boundCount % 2 == 0 ? 0 : wordHashes[wordCount - 1];
    }

    private static int hashWord(byte[] text, int start, int end) {
        return end - start <= Long.BYTES ? hashBytes(text, start, end - start) : extendHash(0, text, start, end);
    }

    private static int extendHash(int prefixHash, byte[] text, int start, int end) {
        int hash = prefixHash;
        int offset = start;
        while (offset < end) {
            int length = Math.min(Long.BYTES, end - offset);
            hash = hash * BASE_POWERS[length] + hashBytes(text, offset, length);
            offset += length;
        }
        return hash;
    }

    /** Hashes one to eight bytes by combining adjacent bytes, then pairs, then halves. */
    private static int hashBytes(byte[] text, int offset, int length) {
        long bytes = ByteSearch.readWord(text, offset) << (Long.SIZE - Byte.SIZE * length);
        long pairs = (bytes & 0x00ff00ff00ff00ffL) * BASE + ((bytes >>> 8) & 0x00ff00ff00ff00ffL);
        long halves = (pairs & 0x0000ffff0000ffffL) * (BASE * BASE) + ((pairs >>> 16) & 0x0000ffff0000ffffL);
        return (int) halves * (BASE * BASE * BASE * BASE) + (int) (halves >>> 32);
    }

    private void addCharacter(int namespace, char character) {
        if (Character.isIdeographic(character)) {
            pendingHash += character;
            endText(namespace);
        } else if (Character.isLetterOrDigit(character) || "$%!'".indexOf(character) >= 0) {
            pendingHash = pendingHash * BASE + Character.toLowerCase(character);
        } else {
            endText(namespace);
        }
    }
}
