package io.stageflow.mail.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexCondition;
import io.stageflow.mail.proto.IndexHits;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;

/** Evaluates an IndexQuery on the documents of one mailbox, one segment at a time. */
final class MailboxQuery {
    private final BytesRef mailboxTerm;
    private final List<Hits> hitsByCondition;
    private final List<byte[]> indexedWords = new ArrayList<>();

    private static final class Hits {
        final CompiledCondition condition;
        final IndexHits.Builder builder = IndexHits.newBuilder();
        private long lastMatch;
        private long lastCandidate;

        Hits(IndexCondition condition) {
            this.condition = CompiledCondition.compileCondition(condition);
        }

        void addMatch(long sequence) {
            builder.addMatchDeltas(sequence - lastMatch);
            lastMatch = sequence;
        }

        void addCandidate(long sequence) {
            builder.addCandidateDeltas(sequence - lastCandidate);
            lastCandidate = sequence;
        }
    }

    MailboxQuery(String mailbox, IndexQuery query) {
        this.mailboxTerm = IndexSchema.createMailboxTerm(mailbox);
        this.hitsByCondition = query.getConditionsList().stream().map(Hits::new).toList();
        for (Hits hits : hitsByCondition) {
            if (hits.condition instanceof CompiledCondition.Phrase phrase) {
                phrase.words().forEach(word -> indexedWords.add(truncateWord(word)));
            }
        }
    }

    byte[] encodeAnswer() {
        IndexAnswer.Builder answer = IndexAnswer.newBuilder();
        hitsByCondition.forEach(hits -> answer.addHits(hits.builder));
        return answer.build().toByteArray();
    }

    /** Whether the answer may depend on {@code term}. */
    boolean usesTerm(BytesRef term) {
        for (byte[] word : indexedWords) {
            if (term.length > word.length
                    && Arrays.equals(
                            term.bytes, term.offset + 1, term.offset + 1 + word.length, word, 0, word.length)) {
                return true;
            }
        }
        return term.bytes[term.offset] == IndexSchema.UNANALYZED || term.equals(mailboxTerm);
    }

    private static byte[] truncateWord(byte[] word) {
        return Arrays.copyOf(
                word,
                IndexSchema.findInvertedLength(
                        Arrays.copyOf(word, word.length + TermDictionary.PADDING_BYTES),
                        0,
                        Math.min(word.length, IndexSchema.MAX_WORD_BYTES)));
    }

    void searchSegment(LeafReader segment) throws IOException {
        TermsEnum terms = segment.terms(IndexSchema.TERMS_FIELD).iterator();
        if (!terms.seekExact(mailboxTerm)) {
            return;
        }
        FixedBitSet documents = new FixedBitSet(segment.maxDoc());
        documents.or(terms.postings(null, PostingsEnum.NONE));
        if (segment.getLiveDocs() != null) {
            segment.getLiveDocs().applyMask(documents, 0);
        }
        FixedBitSet unanalyzed =
                filterByTerm(terms, IndexSchema.createTerm(IndexSchema.UNANALYZED, new byte[0]), false, documents);
        documents.andNot(unanalyzed);
        for (Hits hits : hitsByCondition) {
            collectSequences(segment, unanalyzed, hits::addCandidate);
            switch (hits.condition) {
                case CompiledCondition.EveryMessage _ -> collectSequences(segment, documents, hits::addMatch);
                case CompiledCondition.Symbols _ -> collectSequences(segment, documents, hits::addCandidate);
                case CompiledCondition.FieldValue field -> searchField(segment, documents, field, hits);
                case CompiledCondition.Phrase phrase -> {
                    boolean isExact = phrase.words().size() == 1
                            && phrase.words().getFirst().length <= IndexSchema.MAX_WORD_BYTES;
                    collectSequences(
                            segment,
                            filterByWords(segment, terms, phrase, documents),
                            isExact ? hits::addMatch : hits::addCandidate);
                }
            }
        }
    }

    private static void searchField(
            LeafReader segment, FixedBitSet documents, CompiledCondition.FieldValue field, Hits hits)
            throws IOException {
        int fieldIndex = DocumentSummary.FIELD_NAMES.indexOf(field.name());
        if (fieldIndex < 0) {
            collectSequences(segment, documents, hits::addCandidate);
            return;
        }
        FixedBitSet matches = new FixedBitSet(documents.length());
        FixedBitSet candidates = new FixedBitSet(documents.length());
        BinaryDocValues summaries = segment.getBinaryDocValues(IndexSchema.SUMMARY_FIELD);
        DocIdSetIterator iterator = new BitSetIterator(documents, 0);
        while (iterator.nextDoc() != NO_MORE_DOCS && summaries.advanceExact(iterator.docID())) {
            switch (DocumentSummary.evaluateField(summaries.binaryValue(), fieldIndex, field.predicate())) {
                case MATCH -> matches.set(iterator.docID());
                case UNKNOWN -> candidates.set(iterator.docID());
                case NO_MATCH -> {}
            }
        }
        collectSequences(segment, matches, hits::addMatch);
        collectSequences(segment, candidates, hits::addCandidate);
    }

    /** Returns the {@code documents} that contain every word of {@code phrase}, at any position. */
    private static FixedBitSet filterByWords(
            LeafReader segment, TermsEnum terms, CompiledCondition.Phrase phrase, FixedBitSet documents)
            throws IOException {
        FixedBitSet remaining = documents;
        for (int index = 0; index < phrase.words().size() && !remaining.scanIsEmpty(); index++) {
            byte[] indexedWord = truncateWord(phrase.words().get(index));
            boolean isPrefix = index == phrase.words().size() - 1;
            FixedBitSet matches = filterByTerm(
                    terms, IndexSchema.createTerm(IndexSchema.BODY_WORD, indexedWord), isPrefix, remaining);
            if (phrase.includesHeaders()) {
                matches.or(filterByTerm(
                        terms, IndexSchema.createTerm(IndexSchema.HEADER_WORD, indexedWord), isPrefix, remaining));
            }
            byte[] word = phrase.words().get(index);
            int storedLength = Math.min(word.length, IndexSchema.MAX_WORD_BYTES);
            if (indexedWord.length < storedLength) {
                retainStoredWord(segment, Arrays.copyOf(word, storedLength), phrase.includesHeaders(), matches);
            }
            remaining = matches;
        }
        return remaining;
    }

    /** Clears the {@code documents} whose summary has no word that starts with {@code word}. */
    private static void retainStoredWord(
            LeafReader segment, byte[] word, boolean includesHeaders, FixedBitSet documents) throws IOException {
        byte[] bodyEntry = IndexSchema.createTerm(DocumentSummary.BODY_SEPARATOR, word).bytes;
        byte[] headerEntry = IndexSchema.createTerm(DocumentSummary.HEADER_SEPARATOR, word).bytes;
        Predicate<BytesRef> hasWord = words -> CompiledCondition.containsBytes(words, bodyEntry)
                || (includesHeaders && CompiledCondition.containsBytes(words, headerEntry));
        BinaryDocValues summaries = segment.getBinaryDocValues(IndexSchema.SUMMARY_FIELD);
        DocIdSetIterator iterator = new BitSetIterator(documents, 0);
        while (iterator.nextDoc() != NO_MORE_DOCS && summaries.advanceExact(iterator.docID())) {
            if (DocumentSummary.evaluateField(summaries.binaryValue(), DocumentSummary.WORDS_INDEX, hasWord)
                    != DocumentSummary.Verdict.MATCH) {
                documents.clear(iterator.docID());
            }
        }
    }

    /**
     * Skips through each postings list along {@code documents}, so other mailboxes' postings are mostly not decoded.
     */
    private static FixedBitSet filterByTerm(TermsEnum terms, BytesRef target, boolean isPrefix, FixedBitSet documents)
            throws IOException {
        FixedBitSet matches = new FixedBitSet(documents.length());
        PostingsEnum postings = null;
        BytesRef term = terms.seekCeil(target) == TermsEnum.SeekStatus.END ? null : terms.term();
        for (;
                term != null && (isPrefix ? StringHelper.startsWith(term, target) : term.equals(target));
                term = terms.next()) {
            postings = terms.postings(postings, PostingsEnum.NONE);
            int document = postings.nextDoc();
            while (document != NO_MORE_DOCS) {
                if (documents.get(document)) {
                    matches.set(document);
                    document = postings.nextDoc();
                } else {
                    // For a rare term, finding the next set bit costs more than reading the whole list.
                    document = postings.cost() < 128
                            ? postings.nextDoc()
                            : postings.advance(documents.nextSetBit(document));
                }
            }
        }
        return matches;
    }

    private static void collectSequences(
            LeafReader segment, FixedBitSet documents, java.util.function.LongConsumer consumer) throws IOException {
        NumericDocValues sequences = segment.getNumericDocValues(IndexSchema.SEQUENCE_FIELD);
        DocIdSetIterator iterator = new BitSetIterator(documents, 0);
        while (iterator.nextDoc() != NO_MORE_DOCS && sequences.advanceExact(iterator.docID())) {
            consumer.accept(sequences.longValue());
        }
    }
}
