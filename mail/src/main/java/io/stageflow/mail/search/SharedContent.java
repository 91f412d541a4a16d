package io.stageflow.mail.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import java.io.IOException;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FilterCodecReader;
import org.apache.lucene.index.LeafReader;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.OneMergeWrappingMergePolicy;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.Term;
import org.apache.lucene.search.DocIdSetIterator;
import org.apache.lucene.util.Bits;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/**
 * Messages that share their content. Several recipients of a message in one range get a run of recipient documents,
 * which have only keys. One content document with the words and columns follows the run.
 */
final class SharedContent {
    private SharedContent() {}

    /** Returns the ascending {@code documents} with each recipient document replaced by its content document. */
    static int[] findContentDocuments(LeafReader segment, int[] documents) throws IOException {
        DocIdSetIterator recipients = findDocuments(segment, IndexSchema.createRecipientTerm());
        int[] contentDocuments = documents.clone();
        for (int index = 0, runEnd = 0, recipient = -1; index < documents.length; index++) {
            if (recipient <= documents[index]) {
                runEnd = documents[index];
                recipient = recipient < runEnd ? recipients.advance(runEnd) : recipient;
                for (; recipient == runEnd; recipient = recipients.nextDoc()) {
                    runEnd++;
                }
            }
            if (runEnd > documents[index]) {
                contentDocuments[index] = runEnd;
            }
        }
        return contentDocuments;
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
                return segment.hasDeletions()
                        ? selectDocuments(segment, FixedBitSet.copyOf(segment.getLiveDocs()))
                        : segment;
            }
        });
    }

    /** Returns {@code segment} with only the messages in {@code liveDocuments}, and their content. */
    static CodecReader selectDocuments(CodecReader segment, FixedBitSet liveDocuments) throws IOException {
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

    static DocIdSetIterator findDocuments(LeafReader segment, BytesRef key) throws IOException {
        PostingsEnum postings = segment.postings(new Term(IndexSchema.KEYS, key), PostingsEnum.NONE);
        return postings == null ? DocIdSetIterator.empty() : postings;
    }
}
