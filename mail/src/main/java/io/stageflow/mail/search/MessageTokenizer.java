package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.HeaderParser;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.MimePart;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * Passes the words of a message to {@link #onWord}. Indexing and scanning share it, so they see the same words.
 *
 * <p>The body consists of the visible text of all text parts, attachment names, and the address and subject fields of
 * attached messages. The name and value of every other field are header words.
 */
abstract class MessageTokenizer extends WordTokenizer implements MimeHandler {
    private static final Set<String> DISPLAYED_FIELDS = Set.of("from", "to", "cc", "subject");
    private static final Set<String> ADDRESS_FIELDS = Set.of("from", "to", "cc", "bcc");

    /** Whether the current word belongs to the body. */
    boolean isInBody;

    private boolean hasDate;

    /** Receives a decoded field of the message's own header. */
    abstract void onMessageField(String name, String value);

    /** Ends a field or a part. No phrase continues past it. */
    void endSection() {}

    @Override
    public void onHeader(HeaderField field) {
        String value = field.decodeValue();
        isInBody = false;
        addWords(field.getName() + ":");
        isInBody = isDisplayed(field);
        addWords(value);
        endSection();
        if (field.isTopLevel()) {
            addMessageField(field.getName(), value);
        }
    }

    /** Whether the value of {@code field} belongs to the body. */
    static boolean isDisplayed(HeaderField field) {
        return !field.isTopLevel() && DISPLAYED_FIELDS.contains(field.getName());
    }

    final void addMessageField(String name, String value) {
        onMessageField(name, value);
        if (name.equals(SentDays.SOURCE_NAME)) {
            addSentDay(value);
        }
        if (ADDRESS_FIELDS.contains(name) && value.endsWith(">") && value.lastIndexOf('(') > value.lastIndexOf('<')) {
            // IMAP searches the addresses of the envelope, which have no comments.
            onMessageField(name, value.replaceAll(" ?\\([^()]*+\\) ?", ""));
        }
    }

    @Override
    public final boolean usesOnlyText() {
        return true;
    }

    @Override
    public final void onInlineBoundary() {
        addOptionalBreak();
    }

    @Override
    public final void startPart(MimePart part) {
        addFileName(part.fileName());
    }

    @Override
    public final void onAttachedMessage(String fileName) {
        addFileName(fileName);
    }

    private void addFileName(String fileName) {
        isInBody = true;
        addWords(fileName);
        endSection();
    }

    @Override
    public final void onText(char[] text, int offset, int length) {
        addText(text, offset, length);
    }

    @Override
    public final void endPart() {
        endWord();
        endSection();
    }

    /** As in ENVELOPE, the first Date field counts. */
    private void addSentDay(String dateValue) {
        if (!hasDate) {
            hasDate = true;
            onMessageField(SentDays.FIELD_NAME, SentDays.parseDay(dateValue).toString());
        }
    }

    private void addWords(String text) {
        addText(text.toCharArray(), 0, text.length());
        endWord();
    }

    /**
     * Tokenizes {@code headerPrefix}, which holds complete fields that do not describe the content, and then
     * {@code body}. The content at {@code attachmentOffsets} is not read.
     */
    final void tokenizeMessage(byte[] headerPrefix, Body body, List<Long> attachmentOffsets) throws IOException {
        startMessage();
        HeaderParser.parseFields(headerPrefix, this);
        MimeExtractor.extractMessage(body, attachmentOffsets, this);
        endMessage();
    }

    void startMessage() {
        hasDate = false;
        discardWord();
    }

    final void endMessage() {
        addSentDay("");
    }
}
