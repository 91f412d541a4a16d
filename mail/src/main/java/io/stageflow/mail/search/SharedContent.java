package io.stageflow.mail.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.OneMergeWrappingMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.BitSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * The messages of one mailbox in one segment that share their content. Several recipients of a message in one range get
 * a run of recipient documents, which have only keys. One content document with the words and columns follows the run.
 */
final class SharedContent {
    private final IntList recipientDocuments = new IntArrayList();
    /** By index in {@code recipientDocuments}. */
    private final IntList contentDocuments = new IntArrayList();

    /** Replaces each recipient document among {@code documents} by its content document. */
    static SharedContent replaceRecipients(LeafReader segment, FixedBitSet documents) throws IOException {
        SharedContent shared = new SharedContent();
        DocIdSetIterator recipients = findDocuments(segment, IndexSchema.createRecipientTerm());
        DocIdSetIterator selected = new BitSetIterator(documents, 0);
        int runEnd = 0;
        for (int document = selected.nextDoc(); document != NO_MORE_DOCS; ) {
            if (document >= runEnd) {
                runEnd = document;
                int recipient = recipients.docID() < document ? recipients.advance(document) : recipients.docID();
                for (; recipient == runEnd; recipient = recipients.nextDoc()) {
                    runEnd++;
                }
            }
            if (document < runEnd) {
                shared.recipientDocuments.add(document);
                shared.contentDocuments.add(runEnd);
                document = selected.nextDoc();
            } else {
                document = selected.advance(recipients.docID());
            }
        }
        shared.recipientDocuments.intStream().forEach(documents::clear);
        shared.contentDocuments.intStream().forEach(documents::set);
        return shared;
    }

    /** Returns {@code documents} with the mailbox's recipient documents in place of content documents. */
    FixedBitSet restoreRecipients(FixedBitSet documents) {
        FixedBitSet restored = contentDocuments.isEmpty() ? documents : documents.clone();
        for (int index = 0; index < contentDocuments.size(); index++) {
            if (documents.get(contentDocuments.getInt(index))) {
                restored.clear(contentDocuments.getInt(index));
                restored.set(recipientDocuments.getInt(index));
            }
        }
        return restored;
    }

    /** Makes each content document live exactly if one of its recipient documents is. */
    static void updateLiveContent(LeafReader segment, FixedBitSet liveDocuments) throws IOException {
        liveDocuments.andNot(findDocuments(segment, IndexSchema.createContentTerm()));
        DocIdSetIterator recipients = findDocuments(segment, IndexSchema.createRecipientTerm());
        for (int document = recipients.nextDoc(); document != NO_MORE_DOCS; document = recipients.docID()) {
            boolean isLive = false;
            do {
                isLive |= liveDocuments.get(document++);
            } while (recipients.nextDoc() == document);
            if (isLive) {
                liveDocuments.set(document);
            }
        }
    }

    /** Returns {@code policy} with merges that also drop the content documents whose recipients are all deleted. */
    static MergePolicy wrapMergePolicy(MergePolicy policy) {
        return new OneMergeWrappingMergePolicy(policy, merge -> new MergePolicy.OneMerge(merge.segments) {
            @Override
            public CodecReader wrapForMerge(CodecReader segment) throws IOException {
                return segment.hasDeletions() ? deleteUnusedContent(segment) : segment;
            }
        });
    }

    private static CodecReader deleteUnusedContent(CodecReader segment) throws IOException {
        FixedBitSet liveDocuments = FixedBitSet.copyOf(segment.getLiveDocs());
        updateLiveContent(segment, liveDocuments);
        return new FilterCodecReader(segment) {
            @Override
            public Bits getLiveDocs() {
                return liveDocuments;
            }

            @Override
            public int numDocs() {
                return liveDocuments.cardinality();
            }

            @Override
            public @Nullable CacheHelper getCoreCacheHelper() {
                return null;
            }

            @Override
            public @Nullable CacheHelper getReaderCacheHelper() {
                return null;
            }
        };
    }

    private static DocIdSetIterator findDocuments(LeafReader segment, BytesRef key) throws IOException {
        PostingsEnum postings = segment.postings(new Term(IndexSchema.KEYS, key), PostingsEnum.NONE);
        return postings == null ? DocIdSetIterator.empty() : postings;
    }
}
