package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexCondition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRef;

/** An analyzed condition, which both the index and {@link MessageScanner} evaluate. */
sealed interface CompiledCondition {
    /** Consecutive words, of which the last is a prefix. */
    record Phrase(List<byte[]> words, boolean includesHeaders) implements CompiledCondition {}

    /** A predicate that some folded value of the field {@code name} satisfies. It takes one or more values as lines. */
    record FieldValue(String name, Predicate<BytesRef> predicate) implements CompiledCondition {}

    /** Blank text, which every message contains. */
    record EveryMessage() implements CompiledCondition {}

    /** Text without any word, such as {@code $$$}. It matches as a substring, which only a scan can decide. */
    record Symbols(String text, boolean includesHeaders) implements CompiledCondition {}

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

    static CompiledCondition compileCondition(IndexCondition condition) {
        return switch (condition.getKindCase()) {
            case BODY_TEXT, KIND_NOT_SET -> compilePhrase(condition.getBodyText(), false);
            case MESSAGE_TEXT -> compilePhrase(condition.getMessageText(), true);
            case HEADER_TEXT -> {
                String text = new String(TextFolding.foldText(condition.getHeaderText()), StandardCharsets.ISO_8859_1);
                yield new FieldValue(
                        condition.getFieldName().toLowerCase(Locale.ROOT),
                        // With one character per byte, this is a vectorized search for bytes.
                        values -> new String(values.bytes, values.offset, values.length, StandardCharsets.ISO_8859_1)
                                .contains(text));
            }
            case START_EPOCH_DAY ->
                new FieldValue(
                        SentDays.FIELD_NAME,
                        SentDays.createPredicate(condition.getStartEpochDay(), condition.getEndEpochDay()));
        };
    }

    static CompiledCondition compilePhrase(String text, boolean includesHeaders) {
        List<byte[]> words = new ArrayList<>();
        WordTokenizer tokenizer = new WordTokenizer() {
            @Override
            void onWord(byte[] word, int offset, int length) {
                words.add(Arrays.copyOfRange(word, offset, offset + length));
            }

            @Override
            void onPairTail(byte[] word, int offset, int length) {
                // The pair implies its tail.
            }
        };
        tokenizer.addText(text.toCharArray(), 0, text.length());
        tokenizer.endWord();
        if (words.isEmpty()) {
            return text.isBlank() ? new EveryMessage() : new Symbols(text, includesHeaders);
        }
        return new Phrase(words, includesHeaders);
    }
}
