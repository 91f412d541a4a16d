package io.stageflow.mail.search;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Evaluates an IndexQuery on the documents of one mailbox, one segment at a time. */
final class MailboxQuery {
    /** Several cores share the documents of a segment if each gets at least this many. */
    private static final int MIN_SLICE_LENGTH = 32_768;

    private final int partitionId;
    private final BytesRef mailboxTerm;
    private final IndexQuery query;
    private final List<CompiledCondition> conditions;
    private final QueryHits hits;
    private final boolean listsMessages;
    private final SequenceSet answered;

    /**
     * The results go to {@code hits}. With {@code listsMessages}, so do the sequences of all searched messages. Those
     * in {@code answered} may be left out.
     */
    MailboxQuery(
            int partitionId,
            String mailbox,
            IndexQuery query,
            boolean listsMessages,
            QueryHits hits,
            SequenceSet answered) {
        this.answered = answered;
        this.partitionId = partitionId;
        this.mailboxTerm = IndexSchema.createMailboxTerm(mailbox);
        this.query = query;
        this.conditions = CompiledCondition.compileConditions(query);
        this.listsMessages = listsMessages;
        this.hits = hits;
    }

    void searchRange(RangeReader range) throws IOException {
        searchDocuments(range, removeAnswered(range, MailboxSegment.listDocuments(range, mailboxTerm)), hits);
    }

    void searchSegment(LeafReader segment, SegmentAnswerCache cache, long partitionRemovalCount) throws IOException {
        var key = new SegmentAnswerCache.Key(
                segment.getCoreCacheHelper().getKey(),
                partitionId,
                partitionRemovalCount,
                mailboxTerm,
                query,
                listsMessages);
        IndexAnswer answer = cache.answers.getIfPresent(key);
        if (answer == null) {
            int[] documents = MailboxSegment.listDocuments(segment, mailboxTerm);
            int[] remaining = removeAnswered(segment, documents);
            // Only a complete answer can be cached.
            if (remaining.length < Math.max(SegmentAnswerCache.MIN_MESSAGE_COUNT, documents.length / 2)) {
                searchDocuments(segment, remaining, hits);
                return;
            }
            QueryHits segmentHits = new QueryHits(query);
            searchDocuments(segment, documents, segmentHits);
            answer = segmentHits.encodeAnswer();
            cache.answers.put(key, answer);
        }
        hits.addAnswer(answer);
    }

    private int[] removeAnswered(LeafReader segment, int[] documents) throws IOException {
        if (answered.isEmpty() || documents.length == 0) {
            return documents;
        }
        long[] sequences = new long[documents.length];
        segment.getNumericDocValues(IndexSchema.SEQUENCE).longValues(documents.length, documents, sequences, 0);
        return IntStream.range(0, documents.length)
                .filter(index -> !answered.contains(sequences[index]))
                .map(index -> documents[index])
                .toArray();
    }

    private void searchDocuments(LeafReader segment, int[] documents, QueryHits target) {
        if (documents.length == 0) {
            return;
        }
        int sliceCount = Math.clamp(
                documents.length / MIN_SLICE_LENGTH, 1, Runtime.getRuntime().availableProcessors());
        int sliceLength = Math.ceilDiv(documents.length, sliceCount);
        IntStream.range(0, sliceCount).parallel().forEach(index -> {
            int[] slice = Arrays.copyOfRange(
                    documents, index * sliceLength, Math.min((index + 1) * sliceLength, documents.length));
            try {
                searchSlice(new MailboxSegment(segment, slice), target);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private void searchSlice(MailboxSegment slice, QueryHits target) throws IOException {
        // During a split, another partition has documents of the mailbox, whose sequences a replay may have reassigned.
        FixedBitSet messages = slice.filterByTerm(
                slice.selectAll(),
                List.of(IndexSchema.KEYS),
                IndexSchema.createPartitionTerm(partitionId),
                /* isPrefix= */ false);
        if (listsMessages) {
            slice.collectSequences(messages, target.indexedSequences());
        }
        FixedBitSet unanalyzed = slice.filterByTerm(
                messages, List.of(IndexSchema.KEYS), IndexSchema.createUnanalyzedTerm(), /* isPrefix= */ false);
        messages.andNot(unanalyzed);
        for (int index = 0; index < conditions.size(); index++) {
            ConditionEvaluation evaluation = new ConditionEvaluation(slice, slice.selectNone(), unanalyzed.clone());
            evaluation.evaluateCondition(messages, conditions.get(index));
            slice.collectSequences(evaluation.matches(), target.matches().get(index));
            slice.collectSequences(evaluation.candidates(), target.candidates().get(index));
        }
    }
}
