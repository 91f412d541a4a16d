package io.stageflow.mail.score;

import io.stageflow.mail.mime.ByteSearch;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An immutable multi-pattern matcher whose cost per byte hardly depends on the number of signatures.
 *
 * <p>The scan reads one 8-byte window every {@code stride} bytes. Each signature has {@code stride} consecutive windows
 * in the index, so every occurrence has one that the scan reads. A Bloom filter rejects nearly all other windows with
 * one memory access.
 */
public final class SignatureSet {
    private static final int MAX_STRIDE = 8;
    private static final int MAX_ANCHOR_OFFSET = 256;

    private final Signature[] signatures;
    private final int stride;
    private final int maxLengthBytes;
    private final int[] anchorOffsets;
    // Text has its own filter. Unless most signatures are text, that one is small enough to stay in the cache.
    private final long[] asciiFilter;
    private final long[] binaryFilter;
    // Chains of the windows with one hash. A window is signatureIndex * stride + its offset from the anchor.
    private final Int2IntOpenHashMap firstWindows = new Int2IntOpenHashMap();
    private final int[] nextWindows;

    SignatureSet(List<Signature> signatureList) {
        signatures = signatureList.toArray(Signature[]::new);
        var lengths = signatureList.stream()
                .mapToInt(signature -> signature.pattern().length)
                .summaryStatistics();
        stride = Math.min(MAX_STRIDE, lengths.getMin() - Long.BYTES + 1);
        maxLengthBytes = lengths.getMax();
        anchorOffsets = signatureList.stream()
                .mapToInt(signature -> selectAnchorOffset(signature.pattern(), stride))
                .toArray();
        firstWindows.defaultReturnValue(-1);
        nextWindows = new int[signatures.length * stride];
        long[] windows = new long[nextWindows.length];
        Arrays.setAll(
                windows,
                index -> ByteSearch.readWord(
                        signatures[index / stride].pattern(), anchorOffsets[index / stride] + index % stride));
        int asciiCount =
                (int) Arrays.stream(windows).filter(SignatureSet::isAscii).count();
        asciiFilter = new long[Integer.highestOneBit(Math.max(16, asciiCount / 2))];
        binaryFilter = new long[Integer.highestOneBit(Math.max(16, (windows.length - asciiCount) / 2))];
        for (int index = 0; index < windows.length; index++) {
            long hash = hashWindow(windows[index]);
            long[] filter = selectFilter(windows[index]);
            filter[computeFilterIndex(filter, hash)] |= computeFilterBits(hash);
            nextWindows[index] = firstWindows.put(Long.hashCode(hash), index);
        }
    }

    /**
     * Returns GTUBE, EICAR and the signatures of the ClamAV {@code .ndb} files in {@code files}, except those that its
     * {@code .ign2} files name.
     */
    public static SignatureSet loadFiles(List<Path> files) throws IOException {
        List<Signature> signatures = new ArrayList<>();
        Set<String> ignoredNames = new HashSet<>();
        for (Path file : files) {
            if (file.toString().endsWith(".ign2")) {
                ignoredNames.addAll(Signature.parseIgnoredNames(file));
            } else {
                signatures.addAll(Signature.parseFile(file));
            }
        }
        signatures.removeIf(signature -> ignoredNames.contains(signature.name()));
        signatures.addAll(Signature.TEST_SIGNATURES);
        return new SignatureSet(signatures);
    }

    int getSignatureCount() {
        return signatures.length;
    }

    int getMaxLengthBytes() {
        return maxLengthBytes;
    }

    /** Returns a signature that lies wholly in {@code bytes[start, end)}, or null. */
    @Nullable
    Signature findSignature(byte[] bytes, int start, int end) {
        for (int offset = start; offset <= end - Long.BYTES; offset += stride) {
            long window = ByteSearch.readWord(bytes, offset);
            long hash = hashWindow(window);
            long[] filter = selectFilter(window);
            if ((computeFilterBits(hash) & ~filter[computeFilterIndex(filter, hash)]) == 0) {
                Signature match = verifyWindow(bytes, start, end, offset);
                if (match != null) {
                    return match;
                }
            }
        }
        return null;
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

    private static boolean isAscii(long window) {
        return (window & 0x8080808080808080L) == 0;
    }

    private long[] selectFilter(long window) {
        return isAscii(window) ? asciiFilter : binaryFilter;
    }

    private static long hashWindow(long window) {
        return (window ^ (window >>> 29)) * 0x9e3779b97f4a7c15L;
    }

    private static int computeFilterIndex(long[] filter, long hash) {
        return (int) (hash >>> 22) & (filter.length - 1);
    }

    private static long computeFilterBits(long hash) {
        return (1L << (hash >>> 58)) | (1L << (hash >>> 52)) | (1L << (hash >>> 46)) | (1L << (hash >>> 40));
    }
}
