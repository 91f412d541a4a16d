package io.stageflow.mail.search;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.lucene.index.PostingsEnum;
import org.apache.lucene.index.TermsEnum;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.apache.lucene.store.ByteBuffersIndexInput;
import org.apache.lucene.store.ByteBuffersIndexOutput;
import org.apache.lucene.store.FilterIndexInput;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.BytesRef;
import org.junit.jupiter.api.Test;

/** Checks the results and the cost of skipping within and across long postings lists. */
class PostingsSkipTest {
    private static final int DOCUMENT_COUNT = 4_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final TreeMap<String, BitSet> documentsByTerm = new TreeMap<>();
    private long readByteCount;

    @Test
    void skipsToTheSameTermsAndDocumentsAsABitSet() throws IOException {
        // The seek table has only the first 8 bytes of a term.
        for (String prefix : List.of("a", "b".repeat(8), "b".repeat(16), "b".repeat(31))) {
            for (int index = 0; index < 8; index++) {
                addTerm(prefix + index, 2 << (3 * (index * 5 % 8)));
            }
        }
        List<String> names = new ArrayList<>(documentsByTerm.keySet());
        TermsEnum terms = writeTerms();
        PostingsEnum postings = null;
        for (int round = 0; round < 2000; round++) {
            String name = names.get(random.nextInt(names.size()));
            assertThat(terms.seekCeil(new BytesRef(name + "x"))).isNotEqualTo(TermsEnum.SeekStatus.FOUND);
            assertThat(terms.seekCeil(new BytesRef(name))).isEqualTo(TermsEnum.SeekStatus.FOUND);
            postings = terms.postings(postings, PostingsEnum.NONE);
            while (postings.docID() != NO_MORE_DOCS) {
                int target = postings.docID() + 1 + random.nextInt(1 << random.nextInt(23));
                int expected = documentsByTerm.get(name).nextSetBit(target);
                assertThat(postings.advance(target)).isEqualTo(expected < 0 ? NO_MORE_DOCS : expected);
            }
            BytesRef next = terms.next();
            assertThat(next == null ? null : next.utf8ToString()).isEqualTo(documentsByTerm.higherKey(name));
        }
    }

    @Test
    void readsUnderOnePercentOfALongListPerSkip() throws IOException {
        addTerm("common", 1);
        addTerm("rare", 1 << 20);
        TermsEnum terms = writeTerms();
        assertThat(terms.seekExact(new BytesRef("common"))).isTrue();

        readByteCount = 0;
        assertThat(terms.postings(null, PostingsEnum.NONE).advance(3_000_000)).isEqualTo(3_000_000);
        assertThat(readByteCount).isBetween(1L, DOCUMENT_COUNT / 100L);

        readByteCount = 0;
        assertThat(terms.next()).isEqualTo(new BytesRef("rare"));
        assertThat(readByteCount).isBetween(1L, DOCUMENT_COUNT / 100L);
    }

    private void addTerm(String name, int maxGap) {
        BitSet documents = new BitSet();
        for (int document = 0; document < DOCUMENT_COUNT; document += 1 + random.nextInt(maxGap)) {
            documents.set(document);
        }
        documentsByTerm.put(name, documents);
    }

    private TermsEnum writeTerms() throws IOException {
        ByteBuffersDataOutput content = new ByteBuffersDataOutput();
        PostingsWriter writer = new PostingsWriter(new ByteBuffersIndexOutput(content, "postings", "postings"));
        TermEntry entry = new TermEntry(PostingsWriter.MAX_ENTRY_BYTES);
        for (Map.Entry<String, BitSet> term : documentsByTerm.entrySet()) {
            byte[] name = TermBytes.addPadding(new BytesRef(term.getKey()));
            for (int document : term.getValue().stream().toArray()) {
                entry.startEntry(name, 0, term.getKey().length(), document);
                writer.addEntry(entry, 0);
            }
        }
        for (String _ : IndexSchema.INVERTED_FIELDS) {
            writer.endField();
        }
        IndexInput input = new CountingInput(new ByteBuffersIndexInput(content.toDataInput(), "postings"));
        return new PostingsReader(input, input.length(), DOCUMENT_COUNT)
                .terms(IndexSchema.BODY_WORDS)
                .iterator();
    }

    private final class CountingInput extends FilterIndexInput {
        CountingInput(IndexInput input) {
            super("counted", input);
        }

        @Override
        public byte readByte() throws IOException {
            readByteCount++;
            return in.readByte();
        }

        @Override
        public void readBytes(byte[] bytes, int offset, int length) throws IOException {
            readByteCount += length;
            in.readBytes(bytes, offset, length);
        }

        @Override
        public IndexInput clone() {
            return new CountingInput(in.clone());
        }
    }
}
