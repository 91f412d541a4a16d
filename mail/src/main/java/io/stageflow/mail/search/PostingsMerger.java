package io.stageflow.mail.search;

import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.lucene.codecs.FieldsProducer;
import org.apache.lucene.index.MergeState;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

/**
 * Merges the postings of ranges or segments. It copies them without decoding, unless their segment has deletions, so
 * its cost is per entry and not per posting.
 */
final class PostingsMerger {
    private final MergeState inputs;
    private final PostingsWriter writer;
    private final @Nullable BytesRef partitionTerm;
    private final EntryCursor[] cursors;
    /** By input: the new number of its first document, or -1 if it has deletions. */
    private final int[] documentBases;

    private final TermEntry filteredEntry = new TermEntry(PostingsWriter.MAX_ENTRY_BYTES);
    private final int[] documents = new int[PostingsWriter.MAX_GAPS_BYTES + 1];

    /** See {@link IndexCodec#IndexCodec(BytesRef)} for {@code partitionTerm}. */
    PostingsMerger(MergeState inputs, PostingsWriter writer, @Nullable BytesRef partitionTerm) {
        if (inputs.segmentInfo.maxDoc() > TermBytes.MAX_VARINT) {
            throw new IllegalArgumentException(
                    "documentCount=" + inputs.segmentInfo.maxDoc() + " exceeds " + TermBytes.MAX_VARINT);
        }
        this.inputs = inputs;
        this.partitionTerm = partitionTerm;
        this.writer = writer;
        cursors = new EntryCursor[inputs.fieldsProducers.length];
        documentBases = IntStream.range(0, cursors.length)
                .map(index -> inputs.liveDocs[index] == null ? inputs.docMaps[index].get(0) : -1)
                .toArray();
    }

    void mergeFields() throws IOException {
        for (FieldsProducer input : inputs.fieldsProducers) {
            input.checkIntegrity();
        }
        for (int fieldIndex = 0; fieldIndex < IndexSchema.INVERTED_FIELDS.size(); fieldIndex++) {
            for (int index = 0; index < cursors.length; index++) {
                cursors[index] = ((PostingsReader) inputs.fieldsProducers[index]).openCursor(fieldIndex);
            }
            BytesRef replacement =
                    IndexSchema.INVERTED_FIELDS.get(fieldIndex).equals(IndexSchema.KEYS) ? partitionTerm : null;
            for (EntryTree tree = new EntryTree(cursors); !tree.isExhausted(); ) {
                moveEntry(tree, replacement);
            }
            writer.endField();
        }
    }

    private void moveEntry(EntryTree tree, @Nullable BytesRef replacement) throws IOException {
        int index = tree.getWinnerIndex();
        EntryCursor entry = cursors[index];
        if (replacement != null && entry.bytes[entry.termOffset] == IndexSchema.PARTITION_PREFIX) {
            addLiveDocuments(entry, inputs.docMaps[index], TermBytes.addPadding(replacement), 0, replacement.length);
        } else if (documentBases[index] >= 0) {
            writer.addEntry(entry, documentBases[index]);
        } else {
            addLiveDocuments(entry, inputs.docMaps[index], entry.bytes, entry.termOffset, entry.termLength);
        }
        tree.advanceWinner();
    }

    private void addLiveDocuments(TermEntry entry, MergeState.DocMap documentMap, byte[] term, int offset, int length)
            throws IOException {
        int count = entry.decodeDocuments(documents);
        boolean isEmpty = true;
        for (int index = 0; index < count; index++) {
            int newDocument = documentMap.get(documents[index]);
            if (newDocument >= 0 && isEmpty) {
                filteredEntry.startEntry(term, offset, length, newDocument);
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
