package io.stageflow.mail.search;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexQuery;
import java.time.Duration;
import org.apache.lucene.index.IndexReader;
import org.apache.lucene.util.BytesRef;

/**
 * The answers that segments have given about many messages. Clients repeat a search for each page of its result and
 * each refresh of a saved search, which then reads only the new segments. An answer may include messages that were
 * expunged since. Thread-safe.
 */
final class SegmentAnswerCache {
    /** An answer about fewer messages costs under a millisecond. */
    static final int MIN_MESSAGE_COUNT = 1024;

    private static final int ENTRY_OVERHEAD_BYTES = 512;

    /** A removed partition can reuse its sequences while its documents are still in {@code segment}. */
    record Key(
            IndexReader.CacheKey segment,
            int partitionId,
            long partitionRemovalCount,
            BytesRef mailboxTerm,
            IndexQuery query,
            boolean listsMessages) {}

    final Cache<Key, IndexAnswer> answers;

    SegmentAnswerCache(long capacityBytes) {
        answers = Caffeine.newBuilder()
                .executor(Runnable::run)
                .expireAfterAccess(Duration.ofMinutes(5))
                .maximumWeight(capacityBytes)
                .<Key, IndexAnswer>weigher((key, answer) ->
                        ENTRY_OVERHEAD_BYTES + key.query().getSerializedSize() + answer.getSerializedSize())
                .build();
    }
}
