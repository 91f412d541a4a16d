package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.IndexDocument;
import java.io.IOException;
import java.util.Arrays;

/** Reduces a message to its distinct terms and its {@link HeaderSummary}. One thread owns it and reuses its buffers. */
final class DocumentAnalyzer extends MessageTokenizer {
    /** A message with more bytes of distinct words, about 50,000 words, is scanned by each search instead. */
    private static final int MAX_TERM_BYTES = 512 * 1024;

    private static final int INITIAL_SLOT_COUNT = 2048;

    /** Random, so that a sender cannot choose words that collide. */
    private final int hashMultiplier =
            java.util.concurrent.ThreadLocalRandom.current().nextInt() | 1;

    private final HeaderSummary summary = new HeaderSummary();
    /** Entries of length, kind and word. */
    private byte[] terms = new byte[8192];

    private int termBytes;
    private int termCount;
    /** An open-addressing table of word offsets in {@code terms}; 0 is a free slot. */
    private int[] slots = new int[INITIAL_SLOT_COUNT];

    /** Returns an encoded IndexDocument. */
    byte[] analyzeMessage(byte[] headerPrefix, Body body) throws IOException {
        if (slots.length == INITIAL_SLOT_COUNT) {
            Arrays.fill(slots, 0);
        } else {
            slots = new int[INITIAL_SLOT_COUNT];
        }
        termBytes = 0;
        termCount = 0;
        summary.clear();
        tokenizeMessage(headerPrefix, body);
        return IndexDocument.newBuilder()
                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .setTerms(
                        termBytes > MAX_TERM_BYTES
                                ? IndexSchema.UNANALYZED_TERMS
                                : com.google.protobuf.UnsafeByteOperations.unsafeWrap(terms, 0, termBytes))
                .setHeaderSummary(summary.toByteString())
                .build()
                .toByteArray();
    }

    @Override
    void onMessageField(String name, String value) {
        summary.addField(name, value);
    }

    @Override
    void onWord(byte[] word, int wordLength) {
        int length = Math.min(wordLength, IndexSchema.MAX_WORD_BYTES);
        int slot = findSlot(word, 0, length);
        if (slots[slot] == 0) {
            addTerm(slot, word, length);
        } else if (isInBody) {
            terms[slots[slot] - 1] = IndexSchema.BODY_WORD;
        }
    }

    private void addTerm(int slot, byte[] word, int length) {
        if (termBytes > MAX_TERM_BYTES) {
            return;
        }
        terms = org.apache.lucene.util.ArrayUtil.grow(terms, termBytes + 2 + length);
        terms[termBytes++] = (byte) (length + 1);
        terms[termBytes++] = isInBody ? IndexSchema.BODY_WORD : IndexSchema.HEADER_WORD;
        slots[slot] = termBytes;
        System.arraycopy(word, 0, terms, termBytes, length);
        termBytes += length;
        if (++termCount * 2 > slots.length) {
            slots = new int[slots.length * 4];
            for (int offset = 0; offset < termBytes; offset += 1 + terms[offset]) {
                slots[findSlot(terms, offset + 2, terms[offset] - 1)] = offset + 2;
            }
        }
    }

    private int findSlot(byte[] bytes, int start, int length) {
        int hash = 0;
        for (int index = start; index < start + length; index++) {
            hash = (hash + bytes[index]) * hashMultiplier;
        }
        int mask = slots.length - 1;
        for (int slot = ((hash ^ (hash >>> 16)) * 0x9e3779b9) >>> Integer.numberOfLeadingZeros(mask);
                ;
                slot = (slot + 1) & mask) {
            int offset = slots[slot];
            if (offset == 0
                    || Arrays.equals(terms, offset, offset + terms[offset - 2] - 1, bytes, start, start + length)) {
                return slot;
            }
        }
    }
}
