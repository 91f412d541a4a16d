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
    private final MarkupText chunk = new MarkupText(2 * PartDecoder.CHUNK_SIZE);

    /** A tag that was collected in {@code markup}. */
    private final MarkupText collectedTag = new MarkupText(MAX_MARKUP_LENGTH);

    private MimeHandler handler;
    private State state = State.TEXT;
    private int markupLength;
    private int outputLength;
    private char lastTagCharacter;
    private String rawTextEnd = "";
    private int matchedLength;
    private char lastFlushedCharacter;
    private boolean followsTag;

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
        chunk.loadText(text, offset, end);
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

    /** Scans text and the tags that are complete in the chunk, which need no state and no copy. */
    private int scanText(char[] text, int start, int end) {
        int index = start;
        while (true) {
            int textEnd = chunk.findMarkup(index);
            if (textEnd > index) {
                appendText(text, index, textEnd);
            }
            if (textEnd == end) {
                return end;
            }
            index = textEnd + 1;
            int tagEnd = text[textEnd] == '<' && index < end ? skipTag(text[index], index, end) : end;
            if (tagEnd >= end) {
                state = text[textEnd] == '<' ? State.TAG_START : State.ENTITY;
                markupLength = 0;
                matchedLength = 0;
                lastTagCharacter = 0;
                return index;
            }
            index = tagEnd + 1;
        }
    }

    private void appendText(char[] text, int start, int end) {
        if (followsTag) {
            reportBoundary(text[start]);
        }
        System.arraycopy(text, start, output, outputLength, end - start);
        outputLength += end - start;
    }

    /** Returns the index of the tag's {@code >}, or at least {@code end} if the tag needs the state machine. */
    private int skipTag(char firstCharacter, int start, int end) {
        if (!isAsciiLetter(firstCharacter) && firstCharacter != '/') {
            return end;
        }
        HtmlTag tag = chunk.classifyTag(start);
        int tagEnd = tag == HtmlTag.SCRIPT || tag == HtmlTag.STYLE ? end : chunk.findTagEnd(start + 1);
        if (tagEnd < end) {
            if (tag == HtmlTag.LINK || tag == HtmlTag.IMAGE) {
                reportLink(tag, chunk, start, Math.min(tagEnd, start + MAX_MARKUP_LENGTH));
            }
            output[outputLength] = '\n';
            outputLength += tag == HtmlTag.BLOCK ? 1 : 0;
            followsTag = tag != HtmlTag.BLOCK;
        }
        return tagEnd;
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

    private void reportLink(HtmlTag tag, MarkupText source, int start, int end) {
        String url =
                handler.usesOnlyText() ? "" : source.findAttribute(start, end, tag == HtmlTag.LINK ? "href" : "src");
        if (!url.isEmpty()) {
            handler.onLink(url.indexOf('&') < 0 ? url : url.replace("&amp;", "&"));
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
        int index = chunk.findCharacter(start, lastTagCharacter);
        appendMarkup(text, start, index);
        state = index < end ? State.TAG : State.QUOTED_VALUE;
        return index;
    }

    private void endTag() {
        followsTag = true;
        state = State.TEXT;
        collectedTag.loadText(markup, 0, markupLength);
        HtmlTag tag = collectedTag.classifyTag(0);
        switch (tag) {
            case INLINE -> {}
            case BLOCK -> output[outputLength++] = '\n';
            case LINK, IMAGE -> reportLink(tag, collectedTag, 0, markupLength);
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
        int index = start;
        while (index < end) {
            char character = text[index++];
            if (character == '>' && matchedLength >= 2) {
                state = State.TEXT;
                return index;
            }
            matchedLength = character == '-' ? matchedLength + 1 : 0;
            index = matchedLength == 0 ? chunk.findCharacter(index, '-') : index;
        }
        return end;
    }

    private int scanRawText(char[] text, int start, int end) {
        int index = start;
        while (index < end) {
            char character = text[index++];
            if (character == '<') {
                matchedLength = 1;
            } else if (matchedLength == 0 || (character | 0x20) != rawTextEnd.charAt(matchedLength)) {
                matchedLength = 0;
                index = chunk.findCharacter(index, '<');
            } else if (++matchedLength == rawTextEnd.length()) {
                state = State.TAG;
                return index;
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
