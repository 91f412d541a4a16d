package io.stageflow.mail.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.NumericDocValues;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.jspecify.annotations.Nullable;

/**
 * The {@code segments} of one export, which have every document of the partition's {@code sequences}. Filtering a
 * segment reads all of it, so an export takes all requested documents of few segments, and not a range of sequences.
 */
record ExportSelection(int partitionId, List<CodecReader> segments, SequenceSet sequences) {
    private static final int MAX_SEGMENT_COUNT = 64;

    interface MessageVisitor {
        void visitMessage(int document, long sequence);
    }

    /** A segment whose messages of the partition have sequences in {@code span}. */
    record Candidate(CodecReader segment, SequenceSet.Range span) {}

    /**
     * Selects the segments with the lowest of the covered sequences {@code requested}, until they have
     * {@code minMessageCount} of them. {@code candidates} has all segments of the index.
     */
    static ExportSelection selectSegments(
            int partitionId, List<Candidate> candidates, SequenceSet requested, int minMessageCount)
            throws IOException {
        List<CodecReader> segments = new ArrayList<>();
        LongStream.Builder selected = LongStream.builder();
        LongStream.Builder others = LongStream.builder();
        long startSequence =
                requested.isEmpty() ? Long.MAX_VALUE : requested.getRange(0).start();
        long selectedEnd = 0;
        long endSequence = Long.MAX_VALUE;
        int messageCount = 0;
        for (Candidate candidate : candidates.stream()
                .filter(candidate -> candidate.span().end() > startSequence)
                .sorted(Comparator.comparingLong(candidate -> candidate.span().start()))
                .toList()) {
            boolean isFull = messageCount >= minMessageCount || segments.size() == MAX_SEGMENT_COUNT;
            if (isFull && candidate.span().start() >= selectedEnd) {
                endSequence = candidate.span().start();
                break;
            }
            LongStream.Builder target = isFull ? others : selected;
            LongSummaryStatistics found = new LongSummaryStatistics();
            visitMessages(candidate.segment(), partitionId, (_, sequence) -> {
                if (requested.contains(sequence)) {
                    target.add(sequence);
                    found.accept(sequence);
                }
            });
            if (!isFull && found.getCount() > 0) {
                segments.add(candidate.segment());
                messageCount += (int) found.getCount();
                selectedEnd = Math.max(selectedEnd, found.getMax() + 1);
            }
        }
        SequenceSet sequences = requested.copy();
        sequences.removeRange(endSequence, Long.MAX_VALUE);
        removeRuns(
                sequences,
                others.build().sorted().toArray(),
                selected.build().sorted().toArray());
        return new ExportSelection(partitionId, segments, sequences);
    }

    /**
     * Removes each run of {@code others} between two of {@code selected}. The sequences without a document inside a run
     * go with it, so that expunges do not fragment the receiver's coverage.
     */
    private static void removeRuns(SequenceSet sequences, long[] others, long[] selected) {
        int selectedIndex = 0;
        for (int index = 0; index < others.length; ) {
            long start = others[index++];
            while (selectedIndex < selected.length && selected[selectedIndex] < start) {
                selectedIndex++;
            }
            long nextSelected = selectedIndex < selected.length ? selected[selectedIndex] : Long.MAX_VALUE;
            while (index < others.length && others[index] < nextSelected) {
                index++;
            }
            // A message that is stored twice counts as selected.
            sequences.removeRange(start, Math.min(others[index - 1] + 1, nextSelected));
        }
    }

    /** Includes deleted documents, so that the result holds for every reader of the segment. */
    static SequenceSet.Range findSpan(CodecReader segment, int partitionId) throws IOException {
        LongSummaryStatistics found = new LongSummaryStatistics();
        visitMessages(segment, null, partitionId, (_, sequence) -> found.accept(sequence));
        return found.getCount() == 0
                ? new SequenceSet.Range(0, 0)
                : new SequenceSet.Range(found.getMin(), found.getMax() + 1);
    }

    /** Visits the live documents of {@code partitionId}, except for those of {@link SharedContent}. */
    static void visitMessages(CodecReader segment, int partitionId, MessageVisitor visitor) throws IOException {
        visitMessages(segment, segment.getLiveDocs(), partitionId, visitor);
    }

    private static void visitMessages(
            CodecReader segment, @Nullable Bits liveDocuments, int partitionId, MessageVisitor visitor)
            throws IOException {
        DocIdSetIterator documents = SharedContent.findDocuments(segment, IndexSchema.createPartitionTerm(partitionId));
        DocIdSetIterator contents = SharedContent.findDocuments(segment, IndexSchema.createContentTerm());
        NumericDocValues sequences = segment.getNumericDocValues(IndexSchema.SEQUENCE);
        for (int document = documents.nextDoc(); document != NO_MORE_DOCS; document = documents.nextDoc()) {
            if (contents.docID() < document) {
                contents.advance(document);
            }
            if (contents.docID() != document && (liveDocuments == null || liveDocuments.get(document))) {
                sequences.advanceExact(document);
                visitor.visitMessage(document, sequences.longValue());
            }
        }
    }
}
