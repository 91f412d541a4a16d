package io.stageflow.mail.score;

import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.MimePart;
import io.stageflow.mail.mime.RepeatFilter;
import java.util.function.Consumer;

/**
 * Computes the classifier's features of one message at a time. One thread owns it.
 *
 * <p>It reads only what the author's software writes. Trace fields, list fields, recipient addresses and dates identify
 * where and when a training corpus was collected, so their words are not features. Nor is the charset, which identifies
 * a language.
 */
final class FeatureExtractor implements MimeHandler, RepeatFilter.WordHandler {
    private static final int MAX_TEXT_LENGTH = 64 * 1024;
    private static final int TEXT_NAMESPACE = 0;
    private static final int LINK_NAMESPACE = 0x3c6ef372;

    private final FeatureSet features = new FeatureSet();
    private final WordHasher words = new WordHasher(features);
    private final Consumer<Rule> ruleMatches = this::addRule;

    private int remainingTextLength;
    private boolean hasPlainText;

    /** The last link up to the delimiter after its authority. Most links repeat it, and so add no feature. */
    private String lastLinkPrefix = "";

    /** Returns the empty set that the events of the next message fill. */
    FeatureSet startMessage() {
        words.endText(TEXT_NAMESPACE);
        features.clear();
        remainingTextLength = MAX_TEXT_LENGTH;
        hasPlainText = false;
        lastLinkPrefix = "";
        return features;
    }

    @Override
    public void onHeader(HeaderField field) {
        if (!field.isTopLevel()) {
            return;
        }
        String name = field.getName();
        int namespace = name.hashCode() * 0x85ebca6b;
        switch (name) {
            case "subject", "from", "x-mailer", "user-agent", "x-priority" -> {
                String value = field.decodeValue();
                words.addString(namespace, value);
                Rule.checkHeader(name, value, ruleMatches);
            }
            case "to", "cc", "date", "message-id" -> Rule.checkHeader(name, field.decodeValue(), ruleMatches);
            case "in-reply-to", "references", "organization" -> features.addFeature(namespace);
            default -> {}
        }
    }

    @Override
    public void startPart(MimePart part) {
        features.addFeature(part.mediaType().hashCode());
        Rule.checkPart(part, hasPlainText, ruleMatches);
        hasPlainText |= part.mediaType().equals("text/plain");
    }

    @Override
    public void onText(char[] text, int offset, int length) {
        int usedLength = Math.min(length, remainingTextLength);
        remainingTextLength -= usedLength;
        words.addText(TEXT_NAMESPACE, text, offset, offset + usedLength);
    }

    @Override
    public void onFilteredText(char[] text, int offset, int length, RepeatFilter.Words newWords) {
        if (length <= remainingTextLength) {
            remainingTextLength -= length;
            words.addWords(TEXT_NAMESPACE, newWords);
        } else {
            onText(text, offset, length);
        }
    }

    @Override
    public void onLink(String url) {
        if (lastLinkPrefix.isEmpty() || !url.startsWith(lastLinkPrefix)) {
            String authority = Rule.checkUrl(url, ruleMatches);
            words.addString(LINK_NAMESPACE, authority);
            int prefixLength = url.indexOf("://") + "://".length() + authority.length() + 1;
            lastLinkPrefix = authority.isEmpty() || prefixLength > url.length() ? "" : url.substring(0, prefixLength);
        }
    }

    @Override
    public void endPart() {
        words.endText(TEXT_NAMESPACE);
    }

    private void addRule(Rule rule) {
        features.addFeature(rule.name().hashCode());
    }
}
