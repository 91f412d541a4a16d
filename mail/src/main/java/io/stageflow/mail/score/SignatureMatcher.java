package io.stageflow.mail.score;

import io.stageflow.mail.mime.ByteSearch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * An immutable multi-pattern matcher whose cost per byte hardly depends on the number of signatures.
 *
 * <p>The scan reads one 8-byte window every {@code stride} bytes. Each signature has {@code stride} consecutive windows
 * in the index, so every occurrence has one that the scan reads. A Bloom filter rejects nearly all other windows with
 * one memory access.
 */
final class SignatureMatcher {
    /** A longer stride is used only while the index has at most {@link #SMALL_INDEX_WINDOW_COUNT} windows. */
    private static final int LARGE_INDEX_STRIDE = 8;

    private static final int SMALL_INDEX_WINDOW_COUNT = 4096;
    private static final int MAX_ANCHOR_OFFSET = 256;

    /** Four bits each. Rotating one takes fewer instructions than setting four bits. */
    private static final long[] FILTER_PATTERNS = new SplittableRandom(0)
            .longs()
            .map(bits -> 1 | (1L << bits) | (1L << (bits >> 6)) | (1L << (bits >> 12)))
            .filter(pattern -> Long.bitCount(pattern) == 4)
            .limit(256)
            .toArray();

    private final Signature[] signatures;
    private final int stride;
    private final int[] anchorOffsets;
    private final long[] filter;

    // Chains of the windows with one hash. A window is signatureIndex * stride + its offset from the anchor.
    private final Int2IntOpenHashMap firstWindows = new Int2IntOpenHashMap();
    private final int[] nextWindows;

    SignatureMatcher(List<Signature> signatureList) {
        signatures = signatureList.toArray(Signature[]::new);
        int minLength = signatureList.stream()
                .mapToInt(signature -> signature.pattern().length)
                .min()
                .orElse(Signature.MAX_LENGTH_BYTES);
        stride = Math.min(
                Math.max(LARGE_INDEX_STRIDE, SMALL_INDEX_WINDOW_COUNT / Math.max(1, signatures.length)),
                minLength - Long.BYTES + 1);
        anchorOffsets = signatureList.stream()
                .mapToInt(signature -> selectAnchorOffset(signature.pattern(), stride))
                .toArray();
        firstWindows.defaultReturnValue(-1);
        nextWindows = new int[signatures.length * stride];
        filter = new long[Integer.highestOneBit(Math.max(16, nextWindows.length / 2))];
        for (int index = 0; index < nextWindows.length; index++) {
            long hash = hashWindow(ByteSearch.readWord(
                    signatures[index / stride].pattern(), anchorOffsets[index / stride] + index % stride));
            filter[computeFilterIndex(filter, hash)] |= computeFilterBits(hash);
            nextWindows[index] = firstWindows.put(Long.hashCode(hash), index);
        }
    }

    /** Returns a signature that lies wholly in {@code bytes[start, end)}, or null. */
    @Nullable
    Signature findSignature(byte[] bytes, int start, int end) {
        int lastOffset = end - Long.BYTES;
        for (int offset = findCandidate(bytes, start, lastOffset);
                offset <= lastOffset;
                offset = findCandidate(bytes, offset + stride, lastOffset)) {
            Signature match = verifyWindow(bytes, start, end, offset);
            if (match != null) {
                return match;
            }
        }
        return null;
    }

    /** Returns the offset of the first window that passes the filter, or one above {@code lastOffset}. */
    private int findCandidate(byte[] bytes, int start, int lastOffset) {
        long[] words = filter;
        int step = stride;
        int windowCount = Math.max(0, Math.floorDiv(lastOffset - start, step) + 1);
        int index = 0;
        for (; index < windowCount; index++) {
            long hash = hashWindow(ByteSearch.readWord(bytes, start + index * step));
            if ((computeFilterBits(hash) & ~words[computeFilterIndex(words, hash)]) == 0) {
                break;
            }
        }
        return start + index * step;
    }

    private @Nullable Signature verifyWindow(byte[] bytes, int start, int end, int offset) {
        int key = Long.hashCode(hashWindow(ByteSearch.readWord(bytes, offset)));
        for (int index = firstWindows.get(key); index >= 0; index = nextWindows[index]) {
            byte[] pattern = signatures[index / stride].pattern();
            int matchStart = offset - anchorOffsets[index / stride] - index % stride;
            if (matchStart >= start
                    && matchStart + pattern.length <= end
                    && Arrays.equals(bytes, matchStart, matchStart + pattern.length, pattern, 0, pattern.length)) {
                return signatures[index / stride];
            }
        }
        return null;
    }

    /** Selects the region with the most distinct bytes, because runs of padding occur in harmless files too. */
    private static int selectAnchorOffset(byte[] pattern, int stride) {
        int regionLength = Long.BYTES + stride - 1;
        int bestOffset = 0;
        int bestDistinctCount = 0;
        for (int offset = 0; offset <= Math.min(MAX_ANCHOR_OFFSET, pattern.length - regionLength); offset++) {
            BitSet values = new BitSet(256);
            for (int index = offset; index < offset + regionLength; index++) {
                values.set(pattern[index] & 0xff);
            }
            if (values.cardinality() >= bestDistinctCount) {
                bestDistinctCount = values.cardinality();
                bestOffset = offset;
            }
        }
        return bestOffset;
    }

    private static long hashWindow(long window) {
        return (window ^ (window >>> 29)) * 0x9e3779b97f4a7c15L;
    }

    private static int computeFilterIndex(long[] filter, long hash) {
        return (int) (hash >>> 22) & (filter.length - 1);
    }

    private static long computeFilterBits(long hash) {
        return Long.rotateLeft(FILTER_PATTERNS[(int) (hash >>> 56)], (int) (hash >>> 50));
    }
}
