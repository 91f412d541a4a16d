package io.stageflow.mail.mime;

/**
 * Removes the escapes of iCalendar and vCard (RFC 5545 3.3.11) in place. It follows the charset's decoder, because the
 * byte of a backslash can be a part of another character.
 */
final class ContentLineUnescaper implements MimeHandler {
    private final MimeHandler handler;
    private boolean isInEscape;

    ContentLineUnescaper(MimeHandler handler) {
        this.handler = handler;
    }

    @Override
    public void onText(char[] text, int offset, int length) {
        int end = offset;
        for (int index = offset; index < offset + length; index++) {
            char character = text[index];
            boolean startsEscape = character == '\\' && !isInEscape;
            if (!startsEscape) {
                text[end++] = isInEscape && (character == 'n' || character == 'N') ? '\n' : character;
            }
            isInEscape = startsEscape;
        }
        handler.onText(text, offset, end - offset);
    }
}
