package io.stageflow.mail.sender;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/** A map by sender key whose slots can be loaded into the processor's cache before a lookup. Not thread-safe. */
@SuppressWarnings("serial") // It is never serialized.
final class SenderMap extends Long2LongLinkedOpenHashMap {
    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads that fill the cache.
    private long prefetchedBits;

    /** Loads the first slot that a lookup of {@code senderKey} probes. */
    void prefetchKey(long senderKey) {
        prefetchedBits |= key[(int) HashCommon.mix(senderKey) & mask];
    }
}
