package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.HeaderField;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.lucene.util.BytesRef;

/** Evaluates conditions on the content of one message. It defines the results that the index must reproduce. */
final class MessageScanner extends MessageTokenizer {
    private final List<CompiledCondition> conditions;
    private final BitSet matches = new BitSet();
    private final List<PhraseMatcher> phraseMatchers = new ArrayList<>();

    /** By the index of each unmatched condition without words: the end of the text so far. */
    private final Map<Integer, String> symbolContexts = new HashMap<>();

    /** The lower-case names of the fields that some condition tests. */
    private final Set<String> fieldNames = new HashSet<>();

    private boolean needsHeaderText;

    private MessageScanner(List<CompiledCondition> conditions) {
        this.conditions = conditions;
        for (int index = 0; index < conditions.size(); index++) {
            switch (conditions.get(index)) {
                case CompiledCondition.Phrase phrase -> {
                    phraseMatchers.add(new PhraseMatcher(index, phrase));
                    needsHeaderText |= phrase.includesHeaders();
                }
                case CompiledCondition.Symbols symbols -> {
                    symbolContexts.put(index, "");
                    needsHeaderText |= symbols.includesHeaders();
                }
                case CompiledCondition.FieldValue field ->
                    fieldNames.add(field.name().equals(SentDays.FIELD_NAME) ? SentDays.SOURCE_NAME : field.name());
                case CompiledCondition.EveryMessage _ -> matches.set(index);
            }
        }
    }

    /** Returns the indexes of the conditions that the message matches. */
    static BitSet scanMessage(List<CompiledCondition> conditions, byte[] headerPrefix, Body body) throws IOException {
        MessageScanner scanner = new MessageScanner(conditions);
        scanner.tokenizeMessage(headerPrefix, body, 0);
        return scanner.matches;
    }

    @Override
    public boolean isFinished() {
        return isInBody
                && symbolContexts.isEmpty()
                && phraseMatchers.stream().allMatch(matcher -> matches.get(matcher.conditionIndex));
    }

    @Override
    public void onHeader(HeaderField field) {
        if (needsHeaderText || isDisplayed(field) || fieldNames.contains(field.getName())) {
            super.onHeader(field);
        }
    }

    @Override
    void onMessageField(String name, String value) {
        for (int index = 0; index < conditions.size(); index++) {
            if (conditions.get(index) instanceof CompiledCondition.FieldValue field
                    && field.name().equals(name)
                    && field.predicate().test(new BytesRef(TextFolding.foldText(value)))) {
                matches.set(index);
            }
        }
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        for (PhraseMatcher matcher : phraseMatchers) {
            matcher.addWord(word, offset, length);
        }
    }

    @Override
    void onWords(byte[] text, int[] bounds, int wordCount) {
        for (PhraseMatcher matcher : phraseMatchers) {
            for (int bound = 0; bound < 2 * wordCount; bound += 2) {
                if (text[bounds[bound]] == matcher.firstByte || !matcher.matchedLengths.isEmpty()) {
                    matcher.addWord(text, bounds[bound], Math.min(bounds[bound + 1] - bounds[bound], MAX_WORD_BYTES));
                }
            }
        }
    }

    @Override
    void onPairTail(byte[] word, int offset, int length) {
        // A compiled phrase has no tails, so only its own single characters can match one.
        for (PhraseMatcher matcher : phraseMatchers) {
            BitSet lengthsBefore = (BitSet) matcher.matchedLengths.clone();
            matcher.addWord(word, offset, length);
            matcher.matchedLengths.or(lengthsBefore);
        }
    }

    @Override
    void addText(char[] text, int offset, int length) {
        super.addText(text, offset, length);
        for (Map.Entry<Integer, String> context : symbolContexts.entrySet()) {
            if (conditions.get(context.getKey()) instanceof CompiledCondition.Symbols symbols
                    && (isInBody || symbols.includesHeaders())) {
                String window = context.getValue() + new String(text, offset, length);
                matches.set(context.getKey(), window.contains(symbols.text()));
                context.setValue(window.substring(
                        Math.max(0, window.length() - symbols.text().length())));
            }
        }
        symbolContexts.keySet().removeIf(matches::get);
    }

    @Override
    void endSection() {
        symbolContexts.replaceAll((_, _) -> "");
        phraseMatchers.forEach(matcher -> matcher.matchedLengths.clear());
    }

    private final class PhraseMatcher {
        final int conditionIndex;
        final byte firstByte;
        /** Contains n if the text so far ends with the first n words of the phrase. */
        final BitSet matchedLengths = new BitSet();

        private final CompiledCondition.Phrase phrase;

        PhraseMatcher(int conditionIndex, CompiledCondition.Phrase phrase) {
            this.conditionIndex = conditionIndex;
            this.phrase = phrase;
            this.firstByte = phrase.words().getFirst()[0];
        }

        void addWord(byte[] word, int offset, int length) {
            if (!isInBody && !phrase.includesHeaders()) {
                return;
            }
            matchedLengths.set(0);
            for (int index = matchedLengths.length() - 1;
                    index >= 0;
                    index = matchedLengths.previousSetBit(index - 1)) {
                byte[] expected = phrase.words().get(index);
                boolean isLast = index == phrase.words().size() - 1;
                matchedLengths.clear(index);
                if (Arrays.equals(
                        word,
                        offset,
                        offset + (isLast ? Math.min(length, expected.length) : length),
                        expected,
                        0,
                        expected.length)) {
                    if (isLast) {
                        matches.set(conditionIndex);
                    } else {
                        matchedLengths.set(index + 1);
                    }
                }
            }
        }
    }
}
