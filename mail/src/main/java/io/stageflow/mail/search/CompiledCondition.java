package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexCondition;
import java.time.LocalDate;
import java.time.YearMonth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;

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

    Pattern DATE = Pattern.compile("(?<![0-9])([0-9]{1,2})[ -]?([a-z]{3})[a-z]{0,6}[ -]?([0-9]{2,4})(?![0-9:])");
    List<String> MONTHS = List.of("jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec");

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
                byte[] text = TextFolding.foldText(condition.getHeaderText());
                yield new FieldValue(
                        condition.getFieldName().toLowerCase(Locale.ROOT), value -> containsBytes(value, text));
            }
            case START_EPOCH_DAY ->
                new FieldValue(
                        "date",
                        values -> values.utf8ToString()
                                .lines()
                                .map(CompiledCondition::parseDate)
                                .anyMatch(date -> date != null
                                        && date.toEpochDay() >= condition.getStartEpochDay()
                                        && date.toEpochDay() < condition.getEndEpochDay()));
        };
    }

    private static CompiledCondition compilePhrase(String text, boolean includesHeaders) {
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

    static boolean containsBytes(BytesRef value, byte[] text) {
        for (int start = value.offset; start + text.length <= value.offset + value.length; start++) {
            if (text.length == 0
                    || (((value.bytes[start] ^ text[0])
                                            | (value.bytes[start + text.length - 1] ^ text[text.length - 1]))
                                    == 0
                            && Arrays.equals(value.bytes, start, start + text.length, text, 0, text.length))) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable LocalDate parseDate(String value) {
        Matcher matcher = DATE.matcher(value);
        if (!matcher.find() || !MONTHS.contains(matcher.group(2))) {
            return null;
        }
        int day = Integer.parseInt(matcher.group(1));
        int year = Integer.parseInt(matcher.group(3));
        // RFC 5322 4.3 defines years of two and three digits.
        YearMonth month = YearMonth.of(
                year < 50 ? year + 2000 : year < 1000 ? year + 1900 : year, MONTHS.indexOf(matcher.group(2)) + 1);
        return month.isValidDay(day) ? month.atDay(day) : null;
    }
}
