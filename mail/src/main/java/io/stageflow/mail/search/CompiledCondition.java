package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexCondition;
import io.stageflow.mail.proto.IndexQuery;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;

/** An analyzed condition, which both the index and {@link MessageScanner} evaluate. */
sealed interface CompiledCondition {

    /**
     * Text in the body or, with {@code includesHeaders}, in a header field. At least one of {@code words} and
     * {@code literal} is not empty.
     *
     * @param words consecutive words, of which the last is a prefix
     * @param spacedPairs by their index in {@code words}
     * @param overlappingIndexes the indexes of the words whose first character is the last one of the preceding word
     * @param literal a result of {@link CompiledCondition#foldLiteral} that must occur too, which only a scan can
     *     decide
     * @param alternatives conditions of which each suffices for a match
     */
    record Phrase(
            List<byte[]> words,
            Map<Integer, SpacedPair> spacedPairs,
            BitSet overlappingIndexes,
            String literal,
            boolean includesHeaders,
            List<FieldValue> alternatives)
            implements CompiledCondition {}

    /** Two characters of an unspaced script with a space between them, which also matches punctuation. */
    record SpacedPair(byte[] first, byte[] second) {}

    /** A predicate that some folded value of the field {@code name} satisfies. It takes one or more values as lines. */
    record FieldValue(String name, Predicate<BytesRef> predicate) implements CompiledCondition {}

    /** Blank text, which every message contains. */
    record EveryMessage() implements CompiledCondition {}

    static IndexCondition encodeCondition(TextCondition condition) {
        IndexCondition.Builder builder = IndexCondition.newBuilder();
        switch (condition) {
            case TextCondition.BodyText(String text) -> builder.setBodyText(text);
            case TextCondition.MessageText(String text) -> builder.setMessageText(text);
            case TextCondition.HeaderText(String fieldName, String text) ->
                builder.setFieldName(fieldName).setHeaderText(text);
            case TextCondition.SentDate(long start, long end) ->
                builder.setStartEpochDay(start).setEndEpochDay(end);
        }
        return builder.build();
    }

    static List<CompiledCondition> compileConditions(IndexQuery query) {
        return query.getConditionsList().stream()
                .map(CompiledCondition::compileCondition)
                .toList();
    }

    static CompiledCondition compileCondition(IndexCondition condition) {
        return switch (condition.getKindCase()) {
            case BODY_TEXT, KIND_NOT_SET -> compilePhrase(condition.getBodyText(), false);
            case MESSAGE_TEXT -> compilePhrase(condition.getMessageText(), true);
            case HEADER_TEXT ->
                compileSubstring(condition.getFieldName().toLowerCase(Locale.ROOT), condition.getHeaderText());
            case START_EPOCH_DAY ->
                new FieldValue(
                        SentDays.FIELD_NAME,
                        SentDays.createPredicate(condition.getStartEpochDay(), condition.getEndEpochDay()));
        };
    }

    private static FieldValue compileSubstring(String fieldName, String text) {
        String folded = new String(TextFolding.foldText(text), StandardCharsets.ISO_8859_1);
        return new FieldValue(fieldName, values -> containsSubstring(values, folded));
    }

    private static boolean containsSubstring(BytesRef values, String folded) {
        // With one character per byte, this is a vectorized search for bytes.
        String text = new String(values.bytes, values.offset, values.length, StandardCharsets.ISO_8859_1);
        for (int index = text.indexOf(folded); index >= 0; index = text.indexOf(folded, index + 1)) {
            if (TextFolding.isCharacterEnd(
                    values.bytes, values.offset + index + folded.length(), values.offset + values.length)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Returns {@code text} folded, with one character per byte and without white space, which line wrapping changes.
     */
    static String foldLiteral(String text) {
        return new String(TextFolding.foldText(text), StandardCharsets.ISO_8859_1).replace(" ", "");
    }

    static CompiledCondition compilePhrase(String text, boolean includesHeaders) {
        List<byte[]> words = new ArrayList<>();
        Map<Integer, SpacedPair> spacedPairs = new HashMap<>();
        BitSet overlappingIndexes = new BitSet();
        WordTokenizer tokenizer = new WordTokenizer() {
            @Override
            void onWord(byte[] word, int offset, int length) {
                words.add(Arrays.copyOfRange(word, offset, offset + length));
            }

            @Override
            void onSpacedPair(byte[] word, int length, int secondOffset) {
                spacedPairs.put(
                        words.size(),
                        new SpacedPair(
                                Arrays.copyOf(word, secondOffset), Arrays.copyOfRange(word, secondOffset, length)));
                onPair(word, length);
            }

            @Override
            void onPair(byte[] word, int length) {
                onWord(word, 0, length);
                overlappingIndexes.set(words.size());
            }

            @Override
            void onPairTail(byte[] word, int offset, int length) {
                // The pair implies its tail, so that is no word.
                overlappingIndexes.clear(words.size());
            }
        };
        tokenizer.addText(text.toCharArray(), 0, text.length());
        tokenizer.endWord();
        boolean hasPunctuation = text.codePoints()
                .anyMatch(codePoint -> TextFolding.foldCodePoint(codePoint).role() == TextFolding.Role.SEPARATOR
                        && !foldLiteral(Character.toString(codePoint)).isEmpty());
        String literal = hasPunctuation || words.isEmpty() ? foldLiteral(text) : "";
        if (words.isEmpty() && literal.isEmpty()) {
            return new EveryMessage();
        }
        return new Phrase(
                words,
                spacedPairs,
                overlappingIndexes,
                literal,
                includesHeaders,
                includesHeaders ? List.of(compileSubstring(IndexSchema.SUBSTRING_COLUMN, text)) : List.of());
    }
}
