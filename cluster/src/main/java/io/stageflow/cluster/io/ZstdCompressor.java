package io.stageflow.cluster.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A compression context of libzstd, which is never freed. Not thread-safe.
 *
 * <p>RocksDB's library exports zstd's symbols too. zstd-jni may create its context in that library, but always sets
 * parameters other than the level in its own, so this class calls the three functions itself
 * (journal/body-compression.md).
 */
final class ZstdCompressor {
    // The values of ZSTD_cParameter in zstd.h.
    private static final int LEVEL = 100;
    private static final int HASH_LOG = 102;
    private static final int MIN_MATCH = 105;
    private static final int TARGET_LENGTH = 106;
    private static final int LITERAL_COMPRESSION_MODE = 1002;

    private static final List<MemorySegment> SYMBOLS = findSymbols();
    private static final MethodHandle CREATE_CONTEXT = linkFunction(0, FunctionDescriptor.of(JAVA_LONG));
    private static final MethodHandle SET_PARAMETER =
            linkFunction(1, FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT));
    private static final MethodHandle COMPRESS =
            linkFunction(2, FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, ADDRESS, JAVA_LONG));

    private final long context;

    ZstdCompressor(Compression.Effort effort) {
        // The search for matches advances by TARGET_LENGTH bytes, which by default also disables Huffman coding.
        Map<Integer, Integer> parameters = switch (effort) {
            case NORMAL -> Map.of(LEVEL, 1);
            case LOW -> Map.of(LEVEL, 1, HASH_LOG, 11, MIN_MATCH, 7, TARGET_LENGTH, 5, LITERAL_COMPRESSION_MODE, 1);
        };
        try {
            context = (long) CREATE_CONTEXT.invokeExact();
            if (context == 0) {
                throw new OutOfMemoryError("ZSTD_createCCtx failed");
            }
            for (Map.Entry<Integer, Integer> entry : parameters.entrySet()) {
                checkResult((long) SET_PARAMETER.invokeExact(context, (int) entry.getKey(), (int) entry.getValue()));
            }
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot create a zstd context with parameters=" + parameters, failure);
        }
    }

    /**
     * Initializes this class. Before RocksDB's library is loaded, that binds it to zstd-jni's, which compresses 3-6%
     * faster.
     */
    static void bindLibrary() {}

    /** Compresses {@code source[start, end)} to {@code targetOffset}, and returns the offset after the frame. */
    int appendFrame(byte[] source, int start, int end, byte[] target, int targetOffset) {
        MemorySegment input = MemorySegment.ofArray(source).asSlice(start, end - start);
        MemorySegment output = MemorySegment.ofArray(target).asSlice(targetOffset);
        long result;
        try {
            result = (long) COMPRESS.invokeExact(context, output, output.byteSize(), input, input.byteSize());
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call ZSTD_compress2", failure);
        }
        return targetOffset + (int) checkResult(result);
    }

    private static long checkResult(long result) {
        if (result < 0) {
            throw new ZstdException(result, Zstd.getErrorName(result));
        }
        return result;
    }

    /** Two equal results are from one library, even if another thread loads RocksDB's meanwhile. */
    private static List<MemorySegment> findSymbols() {
        Native.load();
        List<MemorySegment> symbols = List.of();
        List<MemorySegment> previousSymbols;
        do {
            previousSymbols = symbols;
            symbols = Stream.of("ZSTD_createCCtx", "ZSTD_CCtx_setParameter", "ZSTD_compress2")
                    .map(SymbolLookup.loaderLookup()::findOrThrow)
                    .toList();
        } while (!symbols.equals(previousSymbols));
        return symbols;
    }

    @SuppressWarnings("restricted") // The launcher enables native access.
    private static MethodHandle linkFunction(int symbolIndex, FunctionDescriptor descriptor) {
        return Linker.nativeLinker()
                .downcallHandle(
                        SYMBOLS.get(symbolIndex), descriptor, Linker.Option.critical(/* allowHeapAccess= */ true));
    }
}
