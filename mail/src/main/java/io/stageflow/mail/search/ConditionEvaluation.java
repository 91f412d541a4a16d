package io.stageflow.mail.search;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** Finds the messages of {@code slice} that match one condition, and the candidates that only a scan can decide. */
record ConditionEvaluation(MessageSet slice, FixedBitSet matches, FixedBitSet candidates) {
    void evaluateCondition(FixedBitSet messages, CompiledCondition condition) throws IOException {
        switch (condition) {
            case CompiledCondition.EveryMessage _ -> matches.or(messages);
            case CompiledCondition.FieldValue field -> searchField(messages, field);
            case CompiledCondition.Phrase phrase -> searchPhrase(messages, phrase);
        }
    }

    private void searchPhrase(FixedBitSet messages, CompiledCondition.Phrase phrase) throws IOException {
        boolean isExact = phrase.words().size() == 1
                && phrase.spacedPairs().isEmpty()
                && phrase.literal().isEmpty()
                && phrase.words().getFirst().length <= IndexSchema.MAX_TERM_BYTES;
        FixedBitSet withWords = filterByWords(messages, phrase);
        (isExact ? matches : candidates).or(withWords);
        FixedBitSet others = messages.clone();
        others.andNot(withWords);
        for (CompiledCondition.FieldValue field : phrase.alternatives()) {
            searchField(others, field);
        }
    }

    private void searchField(FixedBitSet messages, CompiledCondition.FieldValue field) throws IOException {
        String columnName = IndexSchema.getColumnName(field.name());
        if (!IndexSchema.HEADER_COLUMNS.contains(columnName)) {
            // The name of a field is among the header words.
            boolean isAscii = field.name().chars().allMatch(character -> character < 0x80);
            candidates.or(
                    isAscii
                                    && CompiledCondition.compilePhrase(field.name(), true)
                                            instanceof CompiledCondition.Phrase name
                            ? filterByWords(messages, name)
                            : messages);
            return;
        }
        slice.visitColumn(messages, columnName, (index, values) -> {
            if (HeaderColumn.hasMatch(values, field)) {
                matches.set(index);
            } else if (HeaderColumn.hasOmission(values, field.name())) {
                candidates.set(index);
            }
        });
    }

    /** Returns the {@code messages} that contain every word of {@code phrase}, at any position. */
    private FixedBitSet filterByWords(FixedBitSet messages, CompiledCondition.Phrase phrase) throws IOException {
        List<String> fields = phrase.includesHeaders()
                ? List.of(IndexSchema.BODY_WORDS, IndexSchema.HEADER_WORDS)
                : List.of(IndexSchema.BODY_WORDS);
        FixedBitSet remaining = messages;
        for (int index = 0; index < phrase.words().size(); index++) {
            CompiledCondition.SpacedPair pair = phrase.spacedPairs().get(index);
            boolean isLast = index == phrase.words().size() - 1;
            FixedBitSet withWord = slice.filterByTerm(
                    remaining, fields, createTerm(phrase.words().get(index)), /* isPrefix= */ isLast);
            if (pair != null) {
                FixedBitSet withFirst =
                        slice.filterByTerm(remaining, fields, createTerm(pair.first()), /* isPrefix= */ false);
                withWord.or(slice.filterByTerm(withFirst, fields, createTerm(pair.second()), /* isPrefix= */ true));
            }
            remaining = withWord;
        }
        return remaining;
    }

    private static BytesRef createTerm(byte[] word) {
        return new BytesRef(word, 0, Math.min(word.length, IndexSchema.MAX_TERM_BYTES));
    }
}
