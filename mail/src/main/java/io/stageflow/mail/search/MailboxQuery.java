package io.stageflow.mail.search;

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

    /** The results go to {@code hits}. With {@code listsMessages}, so do the sequences of all searched messages. */
    MailboxQuery(int partitionId, String mailbox, IndexQuery query, boolean listsMessages, QueryHits hits) {
        this.partitionId = partitionId;
        this.mailboxTerm = IndexSchema.createMailboxTerm(mailbox);
        this.query = query;
        this.conditions = query.getConditionsList().stream()
                .map(CompiledCondition::compileCondition)
                .toList();
        this.listsMessages = listsMessages;
        this.hits = hits;
    }

    void searchRange(RangeReader range) throws IOException {
        searchDocuments(range, MailboxSegment.listDocuments(range, mailboxTerm), hits);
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
            if (documents.length < SegmentAnswerCache.MIN_MESSAGE_COUNT) {
                searchDocuments(segment, documents, hits);
                return;
            }
            QueryHits segmentHits = new QueryHits(query);
            searchDocuments(segment, documents, segmentHits);
            answer = segmentHits.encodeAnswer();
            cache.answers.put(key, answer);
        }
        hits.addAnswer(answer);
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
            Evaluation evaluation = new Evaluation(slice, slice.selectNone(), unanalyzed.clone());
            switch (conditions.get(index)) {
                case CompiledCondition.EveryMessage _ -> evaluation.matches().or(messages);
                case CompiledCondition.FieldValue field -> evaluation.searchField(messages, field);
                case CompiledCondition.Phrase phrase -> evaluation.searchPhrase(messages, phrase);
            }
            slice.collectSequences(evaluation.matches(), target.matches().get(index));
            slice.collectSequences(evaluation.candidates(), target.candidates().get(index));
        }
    }

    /** The results of one condition in one slice. */
    private record Evaluation(MailboxSegment slice, FixedBitSet matches, FixedBitSet candidates) {
        void searchPhrase(FixedBitSet messages, CompiledCondition.Phrase phrase) throws IOException {
            boolean isExact = phrase.words().size() == 1
                    && phrase.spacedPairs().isEmpty()
                    && phrase.literal().isEmpty()
                    && phrase.words().getFirst().length <= IndexSchema.MAX_TERM_BYTES;
            FixedBitSet withWords = filterByWords(messages, phrase);
            (isExact ? matches : candidates).or(withWords);
            FixedBitSet others = messages.clone();
            others.andNot(withWords);
            for (CompiledCondition.FieldValue field : phrase.alternatives()) {
                searchField(others, field);
            }
        }

        void searchField(FixedBitSet messages, CompiledCondition.FieldValue field) throws IOException {
            String columnName = IndexSchema.getColumnName(field.name());
            if (!IndexSchema.HEADER_COLUMNS.contains(columnName)) {
                // The name of a field is among the header words.
                boolean isAscii = field.name().chars().allMatch(character -> character < 0x80);
                candidates.or(
                        isAscii
                                        && CompiledCondition.compilePhrase(field.name(), true)
                                                instanceof CompiledCondition.Phrase name
                                ? filterByWords(messages, name)
                                : messages);
                return;
            }
            slice.visitColumn(messages, columnName, (index, values) -> {
                if (HeaderColumn.hasMatch(values, field)) {
                    matches.set(index);
                } else if (HeaderColumn.hasOmission(values, field.name())) {
                    candidates.set(index);
                }
            });
        }

        /** Returns the {@code messages} that contain every word of {@code phrase}, at any position. */
        private FixedBitSet filterByWords(FixedBitSet messages, CompiledCondition.Phrase phrase) throws IOException {
            List<String> fields = phrase.includesHeaders()
                    ? List.of(IndexSchema.BODY_WORDS, IndexSchema.HEADER_WORDS)
                    : List.of(IndexSchema.BODY_WORDS);
            FixedBitSet remaining = messages;
            for (int index = 0; index < phrase.words().size(); index++) {
                CompiledCondition.SpacedPair pair = phrase.spacedPairs().get(index);
                boolean isLast = index == phrase.words().size() - 1;
                FixedBitSet withWord = slice.filterByTerm(
                        remaining, fields, createTerm(phrase.words().get(index)), /* isPrefix= */ isLast);
                if (pair != null) {
                    FixedBitSet withFirst =
                            slice.filterByTerm(remaining, fields, createTerm(pair.first()), /* isPrefix= */ false);
                    withWord.or(slice.filterByTerm(withFirst, fields, createTerm(pair.second()), /* isPrefix= */ true));
                }
                remaining = withWord;
            }
            return remaining;
        }

        private static BytesRef createTerm(byte[] word) {
            return new BytesRef(word, 0, Math.min(word.length, IndexSchema.MAX_TERM_BYTES));
        }
    }
}
