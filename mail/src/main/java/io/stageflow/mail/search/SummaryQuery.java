package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Evaluates an IndexQuery on summaries, one at a time, with the result that their documents would give. */
final class SummaryQuery implements MessageSet {
    private byte[] summary = {};
    private int headerWordsOffset;
    private int bodyWordsOffset;
    private int columnsOffset;
    private boolean isFound;

    private SummaryQuery() {}

    static DeferredStore.Answer runQuery(IndexQuery query, SortedMap<Long, ByteBuffer> summariesBySequence)
            throws IOException {
        if (query.getAnalyzerVersion() != IndexSchema.ANALYZER_VERSION) {
            return DeferredStore.Answer.createEmpty();
        }
        List<CompiledCondition> conditions = CompiledCondition.compileConditions(query);
        QueryHits hits = new QueryHits(query);
        SequenceSet coverage = new SequenceSet();
        SummaryQuery message = new SummaryQuery();
        FixedBitSet selection = new FixedBitSet(1);
        selection.set(0);
        for (Map.Entry<Long, ByteBuffer> entry : summariesBySequence.entrySet()) {
            message.loadSummary(entry.getValue());
            coverage.add(entry.getKey());
            for (int index = 0; index < conditions.size(); index++) {
                var evaluation = new ConditionEvaluation(message, new FixedBitSet(1), new FixedBitSet(1));
                evaluation.evaluateCondition(selection, conditions.get(index));
                if (evaluation.matches().get(0)) {
                    hits.matches().get(index).add(entry.getKey());
                } else if (evaluation.candidates().get(0)) {
                    hits.candidates().get(index).add(entry.getKey());
                }
            }
        }
        return new DeferredStore.Answer(coverage, hits.encodeAnswer().toByteArray());
    }

    private void loadSummary(ByteBuffer source) {
        int length = source.remaining();
        summary = ArrayUtil.growNoCopy(summary, length);
        source.get(source.position(), summary, 0, length);
        ByteBuffer input = ByteBuffer.wrap(summary, 0, length);
        MessageSummarizer.skipHeader(input);
        headerWordsOffset = input.position();
        TermList.decodeTerms(input, (_, _, _, _) -> {});
        bodyWordsOffset = input.position();
        TermList.decodeTerms(input, (_, _, _, _) -> {});
        columnsOffset = input.position();
    }

    @Override
    public FixedBitSet filterByTerm(FixedBitSet messages, List<String> fields, BytesRef term, boolean isPrefix) {
        isFound = false;
        byte[] padded = TermBytes.addPadding(term);
        for (String field : messages.get(0) ? fields : List.<String>of()) {
            TermList.decodeTerms(
                    ByteBuffer.wrap(summary)
                            .position(field.equals(IndexSchema.BODY_WORDS) ? bodyWordsOffset : headerWordsOffset),
                    (_, offset, length, count) -> {
                        if (!isFound && (isPrefix ? length >= term.length : length == term.length)) {
                            isFound = hasPrefix(offset, length, count, padded, term.length);
                        }
                    });
        }
        return isFound ? messages.clone() : new FixedBitSet(1);
    }

    /** Whether one of the {@code count} terms of {@code length} bytes at {@code offset} starts with {@code prefix}. */
    private boolean hasPrefix(int offset, int length, int count, byte[] prefix, int prefixLength) {
        long head = TermBytes.readHead(prefix, 0, prefixLength);
        for (int start = offset; start < offset + length * count; start += length) {
            if (TermBytes.readHead(summary, start, prefixLength) == head
                    && Arrays.equals(summary, start, start + prefixLength, prefix, 0, prefixLength)
                    && TextFolding.isCharacterEnd(summary, start + prefixLength, start + length)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public void visitColumn(FixedBitSet messages, String columnName, ValueVisitor visitor) {
        if (messages.get(0)) {
            ByteBuffer input = ByteBuffer.wrap(summary).position(columnsOffset);
            for (String name : IndexSchema.HEADER_COLUMNS) {
                BytesRef values = HeaderColumn.decodeValues(input);
                if (name.equals(columnName)) {
                    visitor.visitValue(0, values);
                }
            }
        }
    }
}
