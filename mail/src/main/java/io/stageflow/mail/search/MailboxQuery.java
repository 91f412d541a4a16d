package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.index.BinaryDocValues;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;

/** Evaluates an IndexQuery on the documents of one mailbox, one segment at a time. */
final class MailboxQuery {
    private record Hits(CompiledCondition condition, SequenceBitmap matches, SequenceBitmap candidates) {}

    /** Postings are skipped in blocks of this many documents. */
    private static final int BLOCK_LENGTH = 1024;

    /** Several cores share the documents of a segment if each gets at least this many. */
    private static final int MIN_SLICE_LENGTH = 32_768;

    private static final int VALUE_BATCH_SIZE = 1024;

    private final Term mailboxTerm;
    private final List<Hits> hitsByCondition;
    /** Of the current segment. */
    private SharedContent sharedContent = new SharedContent();

    private final SequenceBitmap indexedSequences = new SequenceBitmap();
    private boolean listsMessages;

    MailboxQuery(String mailbox, IndexQuery query) {
        this.mailboxTerm = new Term(IndexSchema.KEYS, IndexSchema.createMailboxTerm(mailbox));
        this.hitsByCondition = query.getConditionsList().stream()
                .map(condition -> new Hits(
                        CompiledCondition.compileCondition(condition), new SequenceBitmap(), new SequenceBitmap()))
                .toList();
    }

    /** Sets whether the answer lists the mailbox's indexed messages, because the coverage may lack some. */
    void setListsMessages(boolean listsMessages) {
        this.listsMessages = listsMessages;
    }

    byte[] encodeAnswer() throws IOException {
        IndexAnswer.Builder answer = IndexAnswer.newBuilder().setIndexedSequences(indexedSequences.encodeWords());
        for (Hits hits : hitsByCondition) {
            answer.addHitsBuilder()
                    .setMatches(hits.matches().encodeWords())
                    .setCandidates(hits.candidates().encodeWords());
        }
        return answer.build().toByteArray();
    }

    void searchSegment(LeafReader segment) throws IOException {
        FixedBitSet documents = findDocuments(segment, mailboxTerm);
        if (documents == null) {
            return;
        }
        if (segment.hasDeletions()) {
            segment.getLiveDocs().applyMask(documents, 0);
        }
        sharedContent = SharedContent.replaceRecipients(segment, documents);
        if (listsMessages) {
            collectSequences(segment, documents, indexedSequences);
        }
        FixedBitSet unanalyzed = findDocuments(segment, new Term(IndexSchema.KEYS, IndexSchema.createUnanalyzedTerm()));
        if (unanalyzed != null) {
            unanalyzed.and(documents);
            documents.andNot(unanalyzed);
            for (Hits hits : hitsByCondition) {
                collectSequences(segment, unanalyzed, hits.candidates());
            }
        }
        int sliceCount = Math.clamp(
                documents.cardinality() / MIN_SLICE_LENGTH,
                1,
                Runtime.getRuntime().availableProcessors());
        IntStream.range(0, sliceCount).parallel().forEach(index -> {
            int sliceLength = Math.ceilDiv(documents.length(), sliceCount);
            FixedBitSet slice = new FixedBitSet(documents.length());
            slice.set(index * sliceLength, Math.min((index + 1) * sliceLength, documents.length()));
            slice.and(documents);
            try {
                searchDocuments(segment, slice);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private void searchDocuments(LeafReader segment, FixedBitSet documents) throws IOException {
        for (Hits hits : hitsByCondition) {
            switch (hits.condition()) {
                case CompiledCondition.EveryMessage _ -> collectSequences(segment, documents, hits.matches());
                case CompiledCondition.FieldValue field -> searchField(segment, documents, field, hits);
                case CompiledCondition.Phrase phrase -> {
                    boolean isExact = phrase.words().size() == 1
                            && phrase.literal().isEmpty()
                            && phrase.words().getFirst().length <= IndexSchema.MAX_TERM_BYTES;
                    FixedBitSet withWords = filterByWords(segment, phrase, documents);
                    collectSequences(segment, withWords, isExact ? hits.matches() : hits.candidates());
                    FixedBitSet others = documents.clone();
                    others.andNot(withWords);
                    for (CompiledCondition.FieldValue field : phrase.alternatives()) {
                        searchField(segment, others, field, hits);
                    }
                }
            }
        }
    }

    /** Returns null if the segment lacks {@code term}. */
    private static @Nullable FixedBitSet findDocuments(LeafReader segment, Term term) throws IOException {
        PostingsEnum postings = segment.postings(term, PostingsEnum.NONE);
        if (postings == null) {
            return null;
        }
        FixedBitSet documents = new FixedBitSet(segment.maxDoc());
        documents.or(postings);
        return documents;
    }

    private void searchField(LeafReader segment, FixedBitSet documents, CompiledCondition.FieldValue field, Hits hits)
            throws IOException {
        String columnName = IndexSchema.getColumnName(field.name());
        if (!IndexSchema.HEADER_COLUMNS.contains(columnName)) {
            // The name of a field is among the header words.
            boolean isAscii = field.name().chars().allMatch(character -> character < 0x80);
            collectSequences(
                    segment,
                    isAscii
                                    && CompiledCondition.compilePhrase(field.name(), true)
                                            instanceof CompiledCondition.Phrase name
                            ? filterByWords(segment, name, documents)
                            : documents,
                    hits.candidates());
            return;
        }
        BinaryDocValues column = segment.getBinaryDocValues(columnName);
        FixedBitSet matches = new FixedBitSet(segment.maxDoc());
        FixedBitSet candidates = new FixedBitSet(segment.maxDoc());
        documents.forEach(0, documents.length(), 0, document -> {
            column.advanceExact(document);
            BytesRef values = column.binaryValue();
            if (HeaderColumn.hasMatch(values, field)) {
                matches.set(document);
            } else if (HeaderColumn.hasOmission(values, field.name())) {
                candidates.set(document);
            }
        });
        collectSequences(segment, matches, hits.matches());
        collectSequences(segment, candidates, hits.candidates());
    }

    /** Returns the {@code documents} that contain every word of {@code phrase}, at any position. */
    private static FixedBitSet filterByWords(LeafReader segment, CompiledCondition.Phrase phrase, FixedBitSet documents)
            throws IOException {
        FixedBitSet remaining = documents;
        for (int index = 0; index < phrase.words().size() && !remaining.scanIsEmpty(); index++) {
            byte[] word = phrase.words().get(index);
            BytesRef term = new BytesRef(word, 0, Math.min(word.length, IndexSchema.MAX_TERM_BYTES));
            boolean isPrefix = index == phrase.words().size() - 1;
            BitSet blocks = findOccupiedBlocks(remaining);
            FixedBitSet matches = new FixedBitSet(segment.maxDoc());
            addMatches(segment.terms(IndexSchema.BODY_WORDS).iterator(), term, isPrefix, blocks, matches);
            if (phrase.includesHeaders()) {
                addMatches(segment.terms(IndexSchema.HEADER_WORDS).iterator(), term, isPrefix, blocks, matches);
            }
            matches.and(remaining);
            remaining = matches;
        }
        return remaining;
    }

    /** Returns the indexes of the blocks that have one of {@code documents}. */
    private static BitSet findOccupiedBlocks(FixedBitSet documents) {
        long[] words = documents.getBits();
        BitSet blocks = new BitSet(words.length);
        for (int index = 0; index < words.length; index++) {
            if (words[index] != 0) {
                blocks.set(index / (BLOCK_LENGTH / Long.SIZE));
            }
        }
        return blocks;
    }

    /**
     * Adds the documents in {@code blocks} that have {@code term}, or if {@code isPrefix} a term that starts with it,
     * to {@code matches}. Lucene's {@code PrefixQuery} would decode the postings of all mailboxes.
     */
    private static void addMatches(TermsEnum terms, BytesRef term, boolean isPrefix, BitSet blocks, FixedBitSet matches)
            throws IOException {
        PostingsEnum postings = null;
        for (BytesRef current = terms.seekCeil(term) == TermsEnum.SeekStatus.END ? null : terms.term();
                current != null && (isPrefix ? StringHelper.startsWith(current, term) : current.equals(term));
                current = terms.next()) {
            postings = terms.postings(postings, PostingsEnum.NONE);
            for (int block = blocks.nextSetBit(0);
                    block >= 0;
                    block = blocks.nextSetBit(postings.docID() / BLOCK_LENGTH)) {
                if (postings.docID() < BLOCK_LENGTH * block) {
                    postings.advance(BLOCK_LENGTH * block);
                }
                postings.intoBitSet(BLOCK_LENGTH * blocks.nextClearBit(block), matches, 0);
            }
        }
    }

    private void collectSequences(LeafReader segment, FixedBitSet hits, SequenceBitmap sequences) throws IOException {
        FixedBitSet documents = sharedContent.restoreRecipients(hits);
        NumericDocValues values = segment.getNumericDocValues(IndexSchema.SEQUENCE);
        int[] batch = new int[VALUE_BATCH_SIZE + 1];
        long[] batchSequences = new long[VALUE_BATCH_SIZE];
        for (int start = 0; start < documents.length(); start += VALUE_BATCH_SIZE) {
            int count = documents.intoArray(start, Math.min(start + VALUE_BATCH_SIZE, documents.length()), 0, batch);
            values.longValues(count, batch, batchSequences, 0);
            synchronized (sequences) {
                sequences.addAll(batchSequences, count);
            }
        }
    }
}
