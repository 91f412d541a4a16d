package io.stageflow.mail.search;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.MergeState;

/**
 * Merges the postings of ranges or segments. It copies them without decoding, unless their segment has deletions, so
 * its cost is per entry and not per posting.
 */
final class PostingsMerger {
    private final MergeState inputs;
    private final PostingsWriter writer;
    private final EntryCursor[] cursors;
    /** By input: the new number of its first document, or -1 if it has deletions. */
    private final int[] documentBases;

    private final TermEntry filteredEntry = new TermEntry(PostingsWriter.MAX_ENTRY_BYTES);
    private final int[] documents = new int[PostingsWriter.MAX_GAPS_BYTES + 1];
    /** A tree of losers: node n has the children 2n and 2n + 1, and input i is the leaf {@code cursors.length + i}. */
    private final int[] losers;
    /** By input: 63 bits of the head of its term, or {@code Long.MAX_VALUE} at its end. */
    private final long[] keys;

    private final boolean[] isExhausted;

    PostingsMerger(MergeState inputs, PostingsWriter writer) {
        if (inputs.segmentInfo.maxDoc() > TermBytes.MAX_VARINT) {
            throw new IllegalArgumentException(
                    "documentCount=" + inputs.segmentInfo.maxDoc() + " exceeds " + TermBytes.MAX_VARINT);
        }
        this.inputs = inputs;
        this.writer = writer;
        cursors = new EntryCursor[inputs.fieldsProducers.length];
        documentBases = IntStream.range(0, cursors.length)
                .map(index -> inputs.liveDocs[index] == null ? inputs.docMaps[index].get(0) : -1)
                .toArray();
        losers = new int[cursors.length];
        keys = new long[cursors.length];
        isExhausted = new boolean[cursors.length];
    }

    void mergeFields() throws IOException {
        for (FieldsProducer input : inputs.fieldsProducers) {
            input.checkIntegrity();
        }
        for (int fieldIndex = 0; fieldIndex < IndexSchema.INVERTED_FIELDS.size(); fieldIndex++) {
            for (int index = 0; index < cursors.length; index++) {
                cursors[index] = ((PostingsReader) inputs.fieldsProducers[index]).openCursor(fieldIndex);
                advanceInput(index);
            }
            int winner = buildTree(1);
            while (!isExhausted[winner]) {
                winner = moveEntry(winner);
            }
            writer.endField();
        }
    }

    /** Moves the entry of input {@code index} to the output, and returns the input with the next entry. */
    private int moveEntry(int index) throws IOException {
        if (documentBases[index] >= 0) {
            writer.addEntry(cursors[index], documentBases[index]);
        } else {
            addLiveDocuments(cursors[index], inputs.docMaps[index]);
        }
        advanceInput(index);
        int winner = index;
        for (int node = (cursors.length + index) >> 1; node > 0; node >>= 1) {
            // An exchange without a branch, because the processor cannot predict the winner.
            int difference = (losers[node] ^ winner) & computePrecedenceMask(losers[node], winner);
            losers[node] ^= difference;
            winner ^= difference;
        }
        return winner;
    }

    private void advanceInput(int index) throws IOException {
        isExhausted[index] = !cursors[index].readEntry();
        keys[index] = isExhausted[index] ? Long.MAX_VALUE : cursors[index].head >>> 1;
    }

    /** Returns the winner of the subtree at {@code node}. */
    private int buildTree(int node) {
        if (node >= cursors.length) {
            return node - cursors.length;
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

    private void addLiveDocuments(TermEntry entry, MergeState.DocMap documentMap) throws IOException {
        int count = entry.decodeDocuments(documents);
        boolean isEmpty = true;
        for (int index = 0; index < count; index++) {
            int newDocument = documentMap.get(documents[index]);
            if (newDocument >= 0 && isEmpty) {
                filteredEntry.startEntry(entry.bytes, entry.termOffset, entry.termLength, newDocument);
                isEmpty = false;
            } else if (newDocument >= 0) {
                filteredEntry.addDocument(newDocument);
            }
        }
        if (!isEmpty) {
            writer.addEntry(filteredEntry, 0);
        }
    }
}
