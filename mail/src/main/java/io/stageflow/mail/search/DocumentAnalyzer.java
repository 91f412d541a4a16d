package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.mail.proto.IndexDocument;
import java.io.IOException;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;

/**
 * Reduces a message to its distinct terms and its {@link DocumentSummary}. One thread owns it and reuses its buffers.
 */
final class DocumentAnalyzer extends MessageTokenizer {
    /** A message with this many distinct words is scanned by each search instead. */
    private static final int MAX_WORD_COUNT = 40_000;

    private static final byte NOT_INVERTED = 0;
    private static final int INITIAL_SLOT_COUNT = 2048;

    private final DocumentSummary summary = new DocumentSummary();
    private byte[] encodedTerms = new byte[0];
    private final TermDictionary words = new TermDictionary(INITIAL_SLOT_COUNT);
    private final byte[] kindsByWordId = new byte[MAX_WORD_COUNT];

    /** Returns an encoded IndexDocument. */
    byte[] analyzeMessage(byte[] headerPrefix, Body body) throws IOException {
        words.clear(INITIAL_SLOT_COUNT);
        summary.clear();
        tokenizeMessage(headerPrefix, body);
        shortenWords();
        return IndexDocument.newBuilder()
                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .setTerms(words.getTermCount() < MAX_WORD_COUNT ? encodeTerms() : IndexSchema.UNANALYZED_TERMS)
                .setSummary(summary.toByteString())
                .build()
                .toByteArray();
    }

    @Override
    void onMessageField(String name, String value) {
        summary.addField(name, value);
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        int wordCount = words.getTermCount();
        if (wordCount < MAX_WORD_COUNT) {
            int wordId = words.addTerm(word, offset, Math.min(length, IndexSchema.MAX_WORD_BYTES));
            if (isInBody || wordId == wordCount) {
                kindsByWordId[wordId] = isInBody ? IndexSchema.BODY_WORD : IndexSchema.HEADER_WORD;
            }
        }
    }

    /** Moves each partly inverted word to the summary, and adds its inverted prefix as a word. */
    private void shortenWords() {
        BytesRef word = new BytesRef();
        for (int wordId = words.getTermCount() - 1; wordId >= 0; wordId--) {
            words.getTerm(wordId, word);
            int invertedLength = IndexSchema.findInvertedLength(word.bytes, word.offset, word.length);
            if (invertedLength < word.length) {
                isInBody = kindsByWordId[wordId] == IndexSchema.BODY_WORD;
                kindsByWordId[wordId] = NOT_INVERTED;
                summary.addWord(word, isInBody);
                onWord(word.bytes, word.offset, invertedLength);
            }
        }
    }

    private ByteString encodeTerms() {
        int encodedLength = 0;
        BytesRef word = new BytesRef();
        for (int wordId = 0; wordId < words.getTermCount(); wordId++) {
            if (kindsByWordId[wordId] == NOT_INVERTED) {
                continue;
            }
            words.getTerm(wordId, word);
            encodedTerms = ArrayUtil.grow(encodedTerms, encodedLength + 2 + word.length + TermDictionary.PADDING_BYTES);
            encodedTerms[encodedLength++] = (byte) (1 + word.length);
            encodedTerms[encodedLength++] = kindsByWordId[wordId];
            TermDictionary.copyTerm(word.bytes, word.offset, encodedTerms, encodedLength, word.length);
            encodedLength += word.length;
        }
        return com.google.protobuf.UnsafeByteOperations.unsafeWrap(encodedTerms, 0, encodedLength);
    }
}
