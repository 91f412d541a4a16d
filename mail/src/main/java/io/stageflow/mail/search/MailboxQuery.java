package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Evaluates an IndexQuery on the documents of one mailbox, one segment at a time. */
final class MailboxQuery {
    private record Hits(CompiledCondition condition, SequenceBitmap matches, SequenceBitmap candidates) {}

    private final byte[] mailboxTerm;
    private final List<Hits> hitsByCondition;

    MailboxQuery(String mailbox, IndexQuery query) {
        this.mailboxTerm = IndexSchema.createMailboxTerm(mailbox);
        this.hitsByCondition = query.getConditionsList().stream()
                .map(condition -> new Hits(
                        CompiledCondition.compileCondition(condition), new SequenceBitmap(), new SequenceBitmap()))
                .toList();
    }

    byte[] encodeAnswer() throws IOException {
        IndexAnswer.Builder answer = IndexAnswer.newBuilder();
        for (Hits hits : hitsByCondition) {
            answer.addHitsBuilder()
                    .setMatches(hits.matches().encodeWords())
                    .setCandidates(hits.candidates().encodeWords());
        }
        return answer.build().toByteArray();
    }

    void searchSegment(SegmentView segment) {
        FixedBitSet documents = segment.findKey(mailboxTerm);
        if (documents == null) {
            return;
        }
        segment.visitKey(IndexSchema.createUnanalyzedTerm(), document -> {
            if (documents.getAndClear(document)) {
                hitsByCondition.forEach(hits -> hits.candidates().add(segment.getSequence(document)));
            }
        });
        for (Hits hits : hitsByCondition) {
            switch (hits.condition()) {
                case CompiledCondition.EveryMessage _ -> collectSequences(segment, documents, hits.matches());
                case CompiledCondition.Symbols _ -> collectSequences(segment, documents, hits.candidates());
                case CompiledCondition.FieldValue field -> searchField(segment, documents, field, hits);
                case CompiledCondition.Phrase phrase -> {
                    boolean isExact = phrase.words().size() == 1
                            && phrase.words().getFirst().length <= IndexSchema.MAX_TERM_BYTES;
                    collectSequences(
                            segment,
                            filterByWords(segment, phrase, documents),
                            isExact ? hits.matches() : hits.candidates());
                }
            }
        }
    }

    private static void searchField(
            SegmentView segment, FixedBitSet documents, CompiledCondition.FieldValue field, Hits hits) {
        int fieldIndex = DocumentSummary.FIELD_NAMES.indexOf(field.name());
        if (fieldIndex < 0) {
            collectSequences(segment, documents, hits.candidates());
            return;
        }
        BytesRef summary = new BytesRef();
        BitSet.valueOf(documents.getBits()).stream().forEach(document -> {
            segment.readSummary(document, summary);
            switch (DocumentSummary.evaluateField(summary, fieldIndex, field.predicate())) {
                case MATCH -> hits.matches().add(segment.getSequence(document));
                case UNKNOWN -> hits.candidates().add(segment.getSequence(document));
                case NO_MATCH -> {}
            }
        });
    }

    /** Returns the {@code documents} that contain every word of {@code phrase}, at any position. */
    private static FixedBitSet filterByWords(
            SegmentView segment, CompiledCondition.Phrase phrase, FixedBitSet documents) {
        FixedBitSet remaining = documents;
        for (int index = 0; index < phrase.words().size() && !remaining.scanIsEmpty(); index++) {
            byte[] word = phrase.words().get(index);
            byte[] term = Arrays.copyOf(word, Math.min(word.length, IndexSchema.MAX_TERM_BYTES));
            boolean isPrefix = index == phrase.words().size() - 1;
            FixedBitSet matches = segment.findWord(IndexSchema.Field.BODY_WORDS, term, isPrefix, remaining);
            if (phrase.includesHeaders()) {
                matches.or(segment.findWord(IndexSchema.Field.HEADER_WORDS, term, isPrefix, remaining));
            }
            remaining = matches;
        }
        return remaining;
    }

    private static void collectSequences(SegmentView segment, FixedBitSet documents, SequenceBitmap sequences) {
        long[] words = documents.getBits();
        for (int index = 0; index < words.length; index++) {
            for (long word = words[index]; word != 0; word &= word - 1) {
                sequences.add(segment.getSequence(Long.SIZE * index + Long.numberOfTrailingZeros(word)));
            }
        }
    }
}
