package io.stageflow.mail.search;

import io.stageflow.mail.proto.SegmentTrailer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.util.FixedBitSet;

/**
 * Merges segments into one that has their live documents in order. It copies postings without decoding them, unless
 * their segment has deletions, so its cost is per entry and not per posting.
 */
final class SegmentMerger {
    /** One input and its current entry. */
    private static final class Input {
        final SegmentView view;
        final int documentBase;

        /** By 64-bit word of the deletions: the number of earlier deleted documents. */
        final int[] deletedCounts;

        Input(SegmentView view, int documentBase) {
            this.view = view;
            this.documentBase = documentBase;
            FixedBitSet deletions = view.deletions();
            long[] words = deletions == null ? new long[0] : deletions.getBits();
            deletedCounts = new int[words.length + 1];
            for (int index = 0; index < words.length; index++) {
                deletedCounts[index + 1] = deletedCounts[index] + Long.bitCount(words[index]);
            }
        }
    }

    private final Input[] inputs;
    private final EntryCursor[] cursors;
    private final SegmentWriter writer;
    private final TermEntry filteredEntry = new TermEntry(SegmentWriter.MAX_ENTRY_BYTES);
    private final int[] documents = new int[SegmentWriter.MAX_GAPS_BYTES + 1];

    /** A tree of losers: node n has the children 2n and 2n + 1, and input i is the leaf {@code inputs.length + i}. */
    private final int[] losers;

    /** By input: 63 bits of the head of its term, or {@code Long.MAX_VALUE} at its end. */
    private final long[] keys;

    private final boolean[] isExhausted;

    private SegmentMerger(List<SegmentView> views, OutputStream output) throws IOException {
        inputs = new Input[views.size()];
        int documentCount = 0;
        for (int index = 0; index < inputs.length; index++) {
            inputs[index] = new Input(views.get(index), documentCount);
            documentCount += views.get(index).countLiveDocuments();
        }
        if (documentCount > Segment.MAX_DOCUMENT_COUNT) {
            throw new IllegalArgumentException(
                    "documentCount=" + documentCount + " exceeds " + Segment.MAX_DOCUMENT_COUNT);
        }
        cursors = new EntryCursor[inputs.length];
        losers = new int[inputs.length];
        keys = new long[inputs.length];
        isExhausted = new boolean[inputs.length];
        writer = new SegmentWriter(output);
    }

    /** Merges {@code views}, which is not empty. */
    static void mergeSegments(List<SegmentView> views, OutputStream output) throws IOException {
        SegmentMerger merger = new SegmentMerger(views, output);
        for (IndexSchema.Field field : IndexSchema.Field.values()) {
            merger.mergeField(field);
        }
        Map<Integer, SegmentTrailer.Span> spans = new TreeMap<>();
        for (SegmentView view : views) {
            view.segment()
                    .listSpans()
                    .forEach(span -> spans.merge(span.getPartitionId(), span, SegmentMerger::joinSpans));
        }
        merger.writer.finishSegment(views, spans.values());
    }

    private static SegmentTrailer.Span joinSpans(SegmentTrailer.Span left, SegmentTrailer.Span right) {
        return left.toBuilder()
                .setFirstSequence(Math.min(left.getFirstSequence(), right.getFirstSequence()))
                .setLastSequence(Math.max(left.getLastSequence(), right.getLastSequence()))
                .build();
    }

    private void mergeField(IndexSchema.Field field) throws IOException {
        for (int index = 0; index < inputs.length; index++) {
            cursors[index] = inputs[index].view.segment().openCursor(field, new byte[0]);
            advanceInput(index);
        }
        int winner = buildTree(1);
        while (!isExhausted[winner]) {
            winner = moveEntry(winner);
        }
        writer.endField();
    }

    /** Moves the entry of input {@code index} to the output, and returns the input with the next entry. */
    private int moveEntry(int index) throws IOException {
        Input input = inputs[index];
        FixedBitSet deletions = input.view.deletions();
        if (deletions == null) {
            writer.addEntry(cursors[index], input.documentBase);
        } else {
            addLiveDocuments(input, cursors[index], deletions);
        }
        advanceInput(index);
        int winner = index;
        for (int node = (inputs.length + index) >> 1; node > 0; node >>= 1) {
            // An exchange without a branch, because the processor cannot predict the winner.
            int difference = (losers[node] ^ winner) & computePrecedenceMask(losers[node], winner);
            losers[node] ^= difference;
            winner ^= difference;
        }
        return winner;
    }

    private void advanceInput(int index) {
        isExhausted[index] = !cursors[index].readEntry();
        keys[index] = isExhausted[index] ? Long.MAX_VALUE : cursors[index].head >>> 1;
    }

    /** Returns the winner of the subtree at {@code node}. */
    private int buildTree(int node) {
        if (node >= inputs.length) {
            return node - inputs.length;
        }
        int left = buildTree(2 * node);
        int right = buildTree(2 * node + 1);
        boolean isLeftFirst = computePrecedenceMask(left, right) != 0;
        losers[node] = isLeftFirst ? right : left;
        return isLeftFirst ? left : right;
    }

    /** Returns -1 if the entry of input {@code left} precedes that of input {@code right}, and otherwise 0. */
    private int computePrecedenceMask(int left, int right) {
        if (keys[left] != keys[right]) {
            return (int) ((keys[left] - keys[right]) >> 63);
        }
        int order = isExhausted[left] || isExhausted[right]
                ? Boolean.compare(isExhausted[left], isExhausted[right])
                : cursors[left].compareTerms(cursors[right]);
        return (order == 0 ? left - right : order) >> 31;
    }

    private void addLiveDocuments(Input input, TermEntry entry, FixedBitSet deletions) throws IOException {
        int count = entry.decodeDocuments(documents);
        boolean isEmpty = true;
        for (int index = 0; index < count; index++) {
            int document = documents[index];
            if (deletions.get(document)) {
                continue;
            }
            int wordIndex = document / Long.SIZE;
            int newDocument = document
                    - input.deletedCounts[wordIndex]
                    - Long.bitCount(deletions.getBits()[wordIndex] & ((1L << document) - 1));
            if (isEmpty) {
                filteredEntry.startEntry(entry.bytes, entry.termOffset, entry.termLength, newDocument);
                isEmpty = false;
            } else {
                filteredEntry.addDocument(newDocument);
            }
        }
        if (!isEmpty) {
            writer.addEntry(filteredEntry, input.documentBase);
        }
    }
}
