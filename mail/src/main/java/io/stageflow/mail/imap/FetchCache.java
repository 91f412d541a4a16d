package io.stageflow.mail.imap;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.mail.mime.StructureParser.Structure;

/** What earlier FETCH commands of this node learned about bodies of more than one chunk. Thread-safe. */
final class FetchCache {
    private static final int MAX_DAMAGED_COUNT = 1024;

    final Cache<BodyReference, Structure> structures;
    /** The bodies of which a chunk was lost while a response was being written. */
    final Cache<BodyReference, Boolean> damagedBodies = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_DAMAGED_COUNT)
            .build();

    FetchCache(long capacityBytes) {
        structures = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(capacityBytes)
                .<BodyReference, Structure>weigher((_, structure) -> structure.sizeBytes())
                .build();
    }
}
