package io.stageflow.mail.search;

/** A condition on the content of a message. Text is compared after decoding and after case and diacritic folding. */
public sealed interface TextCondition {
    /**
     * IMAP BODY: the words of {@code text} occur consecutively in the body. The last one may be a word prefix. Text
     * with punctuation must also be a substring, apart from white space.
     */
    record BodyText(String text) implements TextCondition {}

    /**
     * IMAP TEXT: as {@link BodyText}, in the body or in one header field, or a substring of the subject or of an
     * address field.
     */
    record MessageText(String text) implements TextCondition {}

    /**
     * IMAP HEADER, FROM, TO, CC, BCC and SUBJECT: a field named {@code fieldName} contains {@code text}, which may be
     * empty.
     */
    record HeaderText(String fieldName, String text) implements TextCondition {}

    /**
     * IMAP SENTBEFORE, SENTON and SENTSINCE: the day of the Date field, disregarding time and zone, is in
     * {@code [startEpochDay, endEpochDay)}. Without a valid Date field, the day is 1970-01-01.
     */
    record SentDate(long startEpochDay, long endEpochDay) implements TextCondition {}
}
