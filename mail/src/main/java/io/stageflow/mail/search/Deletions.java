package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.document.NumericDocValuesField;
import org.apache.lucene.search.BooleanClause;
import org.apache.lucene.search.BooleanQuery;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.TermInSetQuery;
import org.apache.lucene.util.BytesRef;

/** The deletions that await a commit. Not thread-safe. */
final class Deletions {
    private static final int BYTES_PER_RETRACTION = 256;

    private final List<Query> partitionQueries = new ArrayList<>();
    private final Map<Integer, List<DeferredStore.Retraction>> retractionsByPartition = new HashMap<>();
    private long sizeBytes;

    void addPartition(int partitionId) {
        partitionQueries.add(new PartitionQuery(partitionId));
    }

    void addRetraction(int partitionId, DeferredStore.Retraction retraction) {
        retractionsByPartition
                .computeIfAbsent(partitionId, _ -> new ArrayList<>())
                .add(retraction);
        sizeBytes += BYTES_PER_RETRACTION;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns queries that match the deleted documents. During a split, two partitions have the same outputs. */
    List<Query> createQueries() {
        List<Query> queries = new ArrayList<>(partitionQueries);
        retractionsByPartition.forEach((partitionId, retractions) -> {
            List<BytesRef> mailboxes = retractions.stream()
                    .map(DeferredStore.Retraction::key)
                    .distinct()
                    .map(IndexSchema::createMailboxTerm)
                    .toList();
            long[] sequences = retractions.stream()
                    .mapToLong(DeferredStore.Retraction::sequence)
                    .toArray();
            queries.add(new BooleanQuery.Builder()
                    .add(new PartitionQuery(partitionId), BooleanClause.Occur.FILTER)
                    .add(new TermInSetQuery(IndexSchema.KEYS, mailboxes), BooleanClause.Occur.FILTER)
                    .add(
                            NumericDocValuesField.newSlowSetQuery(IndexSchema.SEQUENCE, sequences),
                            BooleanClause.Occur.FILTER)
                    .build());
        });
        return queries;
    }
}
