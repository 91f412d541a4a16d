package io.stageflow.mail.mime;

import org.jsoup.nodes.Entities;

/**
 * Converts HTML to its visible text and links in one pass, without a tree. Comments and inline tags do not end a word.
 */
final class HtmlScanner implements MimeHandler {
    private static final int MAX_MARKUP_LENGTH = 2048;
    private static final int MAX_ENTITY_LENGTH = 32;

    private enum State {
        TEXT,
        TAG_START,
        TAG,
        QUOTED_VALUE,
        COMMENT,
        RAW_TEXT,
        ENTITY
    }

    private final char[] markup = new char[MAX_MARKUP_LENGTH];
    private final char[] output = new char[2 * PartDecoder.CHUNK_SIZE + MAX_MARKUP_LENGTH];
    private MimeHandler handler;
    private State state = State.TEXT;
    private int markupLength;
    private int outputLength;
    private char lastTagCharacter;
    private String rawTextEnd = "";
    private int matchedLength;
    private char lastFlushedCharacter;
    private boolean followsTag;

    /** The current chunk, with the indexes of its array. The JDK vectorizes the search of a string only. */
    private String chunk = "";

    // The results of the last searches in the chunk.
    private int ampersandIndex;
    private int apostropheIndex;

    HtmlScanner(MimeHandler handler) {
        this.handler = handler;
    }

    void startDocument(MimeHandler handler) {
        this.handler = handler;
        state = State.TEXT;
        outputLength = 0;
        lastFlushedCharacter = 0;
    }

    @Override
    public void onText(char[] text, int offset, int length) {
        int end = offset + length;
        int index = offset;
        chunk = new String(text, 0, end);
        ampersandIndex = -1;
        apostropheIndex = -1;
        while (index < end) {
            index = switch (state) {
                case TEXT -> scanText(text, index, end);
                case TAG_START -> scanTagStart(text[index], index);
                case TAG -> scanTag(text, index, end);
                case QUOTED_VALUE -> scanQuotedValue(text, index, end);
                case COMMENT -> scanComment(text, index, end);
                case RAW_TEXT -> scanRawText(text, index, end);
                case ENTITY -> scanEntity(text, index, end);
            };
        }
        flushOutput();
    }

    void endDocument() {
        if (state == State.ENTITY) {
            endEntity(false);
            flushOutput();
        }
    }

    private int scanText(char[] text, int start, int end) {
        if (ampersandIndex < start) {
            ampersandIndex = findCharacter('&', start);
        }
        int index = text[start] == '<' ? start : HtmlTag.findCharacter(chunk, start, ampersandIndex, '<');
        if (followsTag && index > start) {
            reportBoundary(text[start]);
        }
        System.arraycopy(text, start, output, outputLength, index - start);
        outputLength += index - start;
        if (index == end) {
            return end;
        }
        if (text[index] == '<' && index + 1 < end && (isAsciiLetter(text[index + 1]) || text[index + 1] == '/')) {
            // Most tags are complete in their chunk, so they need no state and no copy.
            HtmlTag tag = HtmlTag.classifyTag(text, index + 1, end);
            int tagEnd = tag == HtmlTag.SCRIPT || tag == HtmlTag.STYLE ? end : findTagEnd(text, index + 2, end);
            if (tagEnd < end) {
                if (tag == HtmlTag.LINK || tag == HtmlTag.IMAGE) {
                    reportLink(tag, chunk, index + 1, Math.min(tagEnd, index + 1 + MAX_MARKUP_LENGTH));
                }
                output[outputLength] = '\n';
                outputLength += tag == HtmlTag.BLOCK ? 1 : 0;
                followsTag = tag != HtmlTag.BLOCK;
                return tagEnd + 1;
            }
        }
        state = text[index] == '<' ? State.TAG_START : State.ENTITY;
        markupLength = 0;
        matchedLength = 0;
        lastTagCharacter = 0;
        return index + 1;
    }

    /** Reports the tags before {@code nextCharacter} if they are inside a word. */
    private void reportBoundary(char nextCharacter) {
        followsTag = false;
        if (Character.isLetterOrDigit(nextCharacter)
                && Character.isLetterOrDigit(outputLength > 0 ? output[outputLength - 1] : lastFlushedCharacter)) {
            flushOutput();
            handler.onInlineBoundary();
        }
    }

    private void reportLink(HtmlTag tag, String source, int start, int end) {
        String url = handler.usesOnlyText()
                ? ""
                : HtmlTag.findAttribute(source, start, end, tag == HtmlTag.LINK ? "href" : "src");
        if (!url.isEmpty()) {
            flushOutput();
            handler.onLink(url.replace("&amp;", "&"));
        }
    }

    private int findCharacter(char character, int start) {
        return HtmlTag.findCharacter(chunk, start, chunk.length(), character);
    }

    /** Returns the index of the first {@code >} outside a quoted value, or at least {@code end}. */
    private int findTagEnd(char[] text, int start, int end) {
        int bracketIndex = findCharacter('>', start);
        if (apostropheIndex < start) {
            apostropheIndex = findCharacter('\'', start);
        }
        boolean mayBeQuoted = mayEndInValue(text, start, bracketIndex, '"')
                || (apostropheIndex < bracketIndex && mayEndInValue(text, start, bracketIndex, '\''));
        return mayBeQuoted ? skipAttributes(text, start, end) : bracketIndex;
    }

    /** Whether the last {@code quote} in {@code text[start, end)} can open a value. */
    private static boolean mayEndInValue(char[] text, int start, int end, char quote) {
        int index = end - 1;
        while (index >= start && text[index] != quote) {
            index--;
        }
        return index >= start && (text[index - 1] == '=' || text[index - 1] <= ' ');
    }

    /** Like {@link #findTagEnd}, but reads every attribute. */
    private int skipAttributes(char[] text, int start, int end) {
        int index = start;
        while (true) {
            while (index < end && (char) (text[index] - '=') > '>' - '=') {
                index++;
            }
            if (index >= end || text[index] == '>') {
                return index;
            }
            do {
                index++;
            } while (index < end && text[index] <= ' ');
            if (index < end && (text[index] == '"' || text[index] == '\'')) {
                index = findCharacter(text[index], index + 1);
            }
        }
    }

    private int scanTagStart(char character, int index) {
        if (character == "!--".charAt(matchedLength)) {
            state = ++matchedLength == 3 ? State.COMMENT : State.TAG_START;
            return index + 1;
        }
        if (matchedLength > 0 || isAsciiLetter(character) || character == '/' || character == '?') {
            state = State.TAG;
        } else {
            output[outputLength++] = '<';
            state = State.TEXT;
        }
        return index;
    }

    private int scanTag(char[] text, int start, int end) {
        char previous = lastTagCharacter;
        int index = start;
        while (index < end) {
            char character = text[index++];
            if (character == '>') {
                appendMarkup(text, start, index - 1);
                endTag();
                return index;
            }
            if (previous == '=' && (character == '"' || character == '\'')) {
                previous = character;
                state = State.QUOTED_VALUE;
                break;
            }
            previous = character > ' ' ? character : previous;
        }
        lastTagCharacter = previous;
        appendMarkup(text, start, index);
        return index;
    }

    private int scanQuotedValue(char[] text, int start, int end) {
        int index = findCharacter(lastTagCharacter, start);
        appendMarkup(text, start, index);
        state = index < end ? State.TAG : State.QUOTED_VALUE;
        return index;
    }

    private void endTag() {
        followsTag = true;
        state = State.TEXT;
        HtmlTag tag = HtmlTag.classifyTag(markup, 0, markupLength);
        switch (tag) {
            case INLINE -> {}
            case BLOCK -> output[outputLength++] = '\n';
            case LINK, IMAGE -> reportLink(tag, new String(markup, 0, markupLength), 0, markupLength);
            case SCRIPT, STYLE -> {
                if (markup[0] != '/') {
                    rawTextEnd = tag == HtmlTag.SCRIPT ? "</script" : "</style";
                    matchedLength = 0;
                    state = State.RAW_TEXT;
                }
            }
        }
        markupLength = 0;
        lastTagCharacter = 0;
    }

    private int scanComment(char[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (text[index] == '>' && matchedLength >= 2) {
                state = State.TEXT;
                return index + 1;
            }
            matchedLength = text[index] == '-' ? matchedLength + 1 : 0;
        }
        return end;
    }

    private int scanRawText(char[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            if (text[index] == '<') {
                matchedLength = 1;
            } else if (matchedLength > 0) {
                matchedLength = (text[index] | 0x20) == rawTextEnd.charAt(matchedLength) ? matchedLength + 1 : 0;
                if (matchedLength == rawTextEnd.length()) {
                    state = State.TAG;
                    return index + 1;
                }
            }
        }
        return end;
    }

    private int scanEntity(char[] text, int start, int end) {
        for (int index = start; index < end; index++) {
            char character = text[index];
            boolean isNameCharacter =
                    isAsciiLetter(character) || (character >= '0' && character <= '9') || character == '#';
            if (!isNameCharacter || markupLength == MAX_ENTITY_LENGTH) {
                endEntity(character == ';');
                return character == ';' ? index + 1 : index;
            }
            markup[markupLength++] = character;
        }
        return end;
    }

    private void endEntity(boolean hasSemicolon) {
        String name = new String(markup, 0, markupLength);
        String text = name.startsWith("#")
                ? decodeNumericEntity(name)
                : hasSemicolon || Entities.isBaseNamedEntity(name) ? Entities.getByName(name) : "";
        if (text.isEmpty()) {
            text = "&" + name + (hasSemicolon ? ";" : "");
        }
        if (followsTag) {
            reportBoundary(text.charAt(0));
        }
        text.getChars(0, text.length(), output, outputLength);
        outputLength += text.length();
        state = State.TEXT;
    }

    private static String decodeNumericEntity(String name) {
        boolean isHexadecimal = name.startsWith("#x") || name.startsWith("#X");
        try {
            int codePoint = Integer.parseInt(name, isHexadecimal ? 2 : 1, name.length(), isHexadecimal ? 16 : 10);
            return Character.getType(codePoint) == Character.SURROGATE
                    ? ""
                    : Character.toString(codePoint < 256 ? TextDecoder.decodeWindows1252(codePoint) : codePoint);
        } catch (IllegalArgumentException _) {
            return "";
        }
    }

    private void appendMarkup(char[] text, int start, int end) {
        int length = Math.min(end - start, markup.length - markupLength);
        System.arraycopy(text, start, markup, markupLength, length);
        markupLength += length;
    }

    private void flushOutput() {
        lastFlushedCharacter = outputLength > 0 ? output[outputLength - 1] : lastFlushedCharacter;
        handler.onText(output, 0, outputLength);
        outputLength = 0;
    }

    private static boolean isAsciiLetter(char character) {
        return (character | 0x20) >= 'a' && (character | 0x20) <= 'z';
    }
}
