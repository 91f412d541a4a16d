package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.HeaderField;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.lucene.util.BytesRef;

/** Evaluates conditions on the content of one message. It defines the results that the index must reproduce. */
final class MessageScanner extends MessageTokenizer {
    private final List<CompiledCondition> conditions;
    private final BitSet matches = new BitSet();
    /** By the index of their condition. */
    private final Map<Integer, PhraseMatcher> phraseMatchers = new LinkedHashMap<>();

    /** The lower-case names of the fields that some condition tests. */
    private final Set<String> fieldNames = new HashSet<>();

    private boolean needsHeaderText;

    private MessageScanner(List<CompiledCondition> conditions) {
        this.conditions = conditions;
        for (int index = 0; index < conditions.size(); index++) {
            switch (conditions.get(index)) {
                case CompiledCondition.Phrase phrase -> {
                    phraseMatchers.put(index, new PhraseMatcher(phrase));
                    needsHeaderText |= phrase.includesHeaders();
                }
                case CompiledCondition.FieldValue field ->
                    fieldNames.add(field.name().equals(SentDays.FIELD_NAME) ? SentDays.SOURCE_NAME : field.name());
                case CompiledCondition.EveryMessage _ -> matches.set(index);
            }
        }
    }

    /** Returns the indexes of the conditions that the message matches. */
    static BitSet scanMessage(List<CompiledCondition> conditions, MailSearch.Candidate message, Body body)
            throws IOException {
        MessageScanner scanner = new MessageScanner(conditions);
        scanner.tokenizeMessage(message.headerPrefix(), body, message.attachmentOffsets());
        scanner.phraseMatchers.forEach((index, matcher) -> {
            if (matcher.isMatched()) {
                scanner.matches.set(index);
            }
        });
        return scanner.matches;
    }

    @Override
    public boolean isFinished() {
        return isInBody && phraseMatchers.values().stream().allMatch(PhraseMatcher::isMatched);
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
            List<CompiledCondition.FieldValue> fields = switch (conditions.get(index)) {
                case CompiledCondition.FieldValue field -> List.of(field);
                case CompiledCondition.Phrase phrase -> phrase.alternatives();
                case CompiledCondition.EveryMessage _ -> List.of();
            };
            for (CompiledCondition.FieldValue field : fields) {
                if ((field.name().equals(name) || field.name().equals(IndexSchema.getColumnName(name)))
                        && field.predicate().test(new BytesRef(TextFolding.foldText(value)))) {
                    matches.set(index);
                }
            }
        }
    }

    @Override
    void onWord(byte[] word, int offset, int length) {
        updateMatchers(matcher -> matcher.addWord(word, offset, length, isInBody));
    }

    @Override
    void onWords(byte[] text, int[] bounds, int wordCount) {
        updateMatchers(matcher -> matcher.addWords(text, bounds, wordCount, isInBody));
    }

    @Override
    void onPairTail(byte[] word, int offset, int length) {
        updateMatchers(matcher -> matcher.addPairTail(word, offset, length));
    }

    @Override
    void startFragment(int index) {
        updateMatchers(matcher -> matcher.startFragment(index));
    }

    @Override
    void onCompound(byte[] word, int offset, int length, int firstIndex) {
        updateMatchers(matcher -> matcher.addCompound(word, offset, length, firstIndex));
    }

    @Override
    void addText(char[] text, int offset, int length) {
        super.addText(text, offset, length);
        updateMatchers(matcher -> matcher.addText(text, offset, length));
    }

    @Override
    void endSection() {
        phraseMatchers.values().forEach(PhraseMatcher::endSection);
    }

    private void updateMatchers(Consumer<PhraseMatcher> update) {
        for (PhraseMatcher matcher : phraseMatchers.values()) {
            if (isInBody || matcher.phrase.includesHeaders()) {
                update.accept(matcher);
            }
        }
    }
}
