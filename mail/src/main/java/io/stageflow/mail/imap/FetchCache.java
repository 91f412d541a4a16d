package io.stageflow.mail.imap;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.mail.mime.StructureParser.Structure;
import java.util.function.ToIntFunction;

/** What earlier commands on this node learned about messages, and what never changes. Thread-safe. */
final class FetchCache {
    private static final int MAX_DAMAGED_COUNT = 1024;

    /** A key, an entry of the cache, and the objects of a value. */
    private static final int ENTRY_OVERHEAD_BYTES = 160;

    /** Of bodies with more than one chunk. */
    final Cache<BodyReference, Structure> structures;

    /** The short values of BODYSTRUCTURE. */
    final Cache<BodyReference, String> formattedStructures;

    final Cache<SortKeyReader.BlockId, SortKeyReader.Block> sortKeys;
    /** The bodies of which a chunk was lost while a response was being written. */
    final Cache<BodyReference, Boolean> damagedBodies = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_DAMAGED_COUNT)
            .build();

    FetchCache(long capacityBytes) {
        structures = createCache(capacityBytes / 3, Structure::sizeBytes);
        formattedStructures = createCache(capacityBytes / 6, text -> ENTRY_OVERHEAD_BYTES + text.length());
        sortKeys = createCache(
                capacityBytes / 2,
                block -> 3 * ENTRY_OVERHEAD_BYTES + block.values().getSizeBytes());
    }

    private static <K, V> Cache<K, V> createCache(long capacityBytes, ToIntFunction<V> getSizeBytes) {
        return Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(capacityBytes)
                .<K, V>weigher((_, value) -> getSizeBytes.applyAsInt(value))
                .build();
    }
}
