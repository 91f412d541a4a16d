package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.mail.proto.IndexDocument;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;

/**
 * The documents since the last commit, each as a list of term ids. Adding one costs a dictionary lookup per term; the
 * postings come from one counting sort in {@link BufferReader}. Not thread-safe while documents are added.
 */
final class DocumentBuffer {
    /** Estimated heap bytes, with what {@link BufferReader} needs to invert the buffer. */
    private static final int BYTES_PER_POSTING = 8;

    private static final int BYTES_PER_TERM = 16;
    private static final int BYTES_PER_DOCUMENT = 64;

    final TermDictionary dictionary = new TermDictionary(1024);
    final List<int[]> termIdsByDocument = new ArrayList<>();
    final List<byte[]> summaries = new ArrayList<>();
    final LongArrayList sequences = new LongArrayList();
    private final IntArrayList mailboxHashes = new IntArrayList();
    private final IntArrayList documentTermIds = new IntArrayList();
    private byte[] paddedTerms = new byte[0];
    private long documentBytes;

    void addDocument(int partitionId, DeferredStore.Result result) throws IOException {
        IndexDocument document = IndexDocument.parseFrom(result.value());
        ByteString terms = document.getAnalyzerVersion() == IndexSchema.ANALYZER_VERSION
                ? document.getTerms()
                : IndexSchema.UNANALYZED_TERMS;
        int termBytes = terms.size();
        paddedTerms =
                org.apache.lucene.util.ArrayUtil.growNoCopy(paddedTerms, termBytes + TermDictionary.PADDING_BYTES);
        terms.copyTo(paddedTerms, 0);
        dictionary.prefetchTerms(paddedTerms, termBytes);
        for (int offset = 0; offset < termBytes; offset += 1 + paddedTerms[offset]) {
            documentTermIds.add(dictionary.addTerm(paddedTerms, offset + 1, paddedTerms[offset]));
        }
        for (BytesRef term : List.of(
                IndexSchema.createMailboxTerm(result.key()),
                IndexSchema.createIdentifierTerm(partitionId, result.sequence()))) {
            documentTermIds.add(dictionary.addTerm(
                    Arrays.copyOf(term.bytes, term.length + TermDictionary.PADDING_BYTES), 0, term.length));
        }
        endDocument(
                result.key().hashCode(),
                result.sequence(),
                document.getSummary().toByteArray());
    }

    /**
     * Returns a copy for one query: at least the documents of {@code mailbox}, with the terms that {@code filter}
     * accepts.
     */
    DocumentBuffer selectDocuments(String mailbox, Predicate<BytesRef> filter) {
        DocumentBuffer selection = new DocumentBuffer();
        BitSet rejectedTermIds = new BitSet();
        BytesRef term = new BytesRef();
        for (int document = 0; document < getDocumentCount(); document++) {
            if (mailboxHashes.getInt(document) != mailbox.hashCode()) {
                continue;
            }
            for (int termId : termIdsByDocument.get(document)) {
                if (rejectedTermIds.get(termId)) {
                    continue;
                }
                if (filter.test(dictionary.getTerm(termId, term))) {
                    selection.documentTermIds.add(selection.dictionary.addTerm(term.bytes, term.offset, term.length));
                } else {
                    rejectedTermIds.set(termId);
                }
            }
            selection.endDocument(mailbox.hashCode(), sequences.getLong(document), summaries.get(document));
        }
        return selection;
    }

    int getDocumentCount() {
        return sequences.size();
    }

    long getSizeBytes() {
        return documentBytes + dictionary.getSizeBytes() + (long) BYTES_PER_TERM * dictionary.getTermCount();
    }

    private void endDocument(int mailboxHash, long sequence, byte[] summary) {
        documentBytes += BYTES_PER_DOCUMENT + summary.length + (long) BYTES_PER_POSTING * documentTermIds.size();
        termIdsByDocument.add(documentTermIds.toIntArray());
        documentTermIds.clear();
        mailboxHashes.add(mailboxHash);
        sequences.add(sequence);
        summaries.add(summary);
    }
}
