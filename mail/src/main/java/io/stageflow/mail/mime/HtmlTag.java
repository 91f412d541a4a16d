package io.stageflow.mail.mime;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;

/** The effect of an HTML tag on the visible text. The methods take the characters between the angle brackets. */
enum HtmlTag {
    BLOCK(""),
    INLINE("abbr b big cite code del em font i ins mark nobr s small span strike strong sub sup tt u wbr"),
    LINK("a area"),
    IMAGE("img iframe"),
    SCRIPT("script"),
    STYLE("style");

    // A name is packed into a long, so that a lookup does not allocate.
    private static final Long2ObjectOpenHashMap<HtmlTag> TAGS_BY_NAME = new Long2ObjectOpenHashMap<>(128);

    static {
        for (HtmlTag tag : values()) {
            Arrays.stream(tag.names.split(" "))
                    .forEach(name -> TAGS_BY_NAME.put(packName(name.toCharArray(), 0, name.length()), tag));
        }
    }

    private final String names;

    HtmlTag(String names) {
        this.names = names;
    }

    static HtmlTag classifyTag(char[] markup, int offset, int end) {
        return TAGS_BY_NAME.getOrDefault(packName(markup, offset, end), BLOCK);
    }

    /** Returns the value of the attribute {@code name}, or an empty string. */
    static String findAttribute(char[] markup, int length, String name) {
        int equalsIndex = findCharacter(markup, 0, length, '=');
        while (equalsIndex < length) {
            int nameEnd = equalsIndex;
            while (nameEnd > 0 && markup[nameEnd - 1] <= ' ') {
                nameEnd--;
            }
            int start = equalsIndex + 1;
            while (start < length && markup[start] <= ' ') {
                start++;
            }
            boolean isQuoted = start < length && (markup[start] == '"' || markup[start] == '\'');
            int end = isQuoted ? findCharacter(markup, start + 1, length, markup[start]) : start;
            while (!isQuoted && end < length && markup[end] > ' ') {
                end++;
            }

            int nameStart = nameEnd - name.length();
            if (nameStart > 0 && markup[nameStart - 1] <= '\'' && matchesName(markup, nameStart, name)) {
                int valueStart = isQuoted ? start + 1 : start;
                return new String(markup, valueStart, end - valueStart).strip();
            }
            equalsIndex = findCharacter(markup, end, length, '=');
        }
        return "";
    }

    static int findCharacter(char[] text, int start, int end, char character) {
        int index = start;
        while (index < end && text[index] != character) {
            index++;
        }
        return index;
    }

    private static boolean matchesName(char[] markup, int start, String lowerCaseName) {
        for (int index = 0; index < lowerCaseName.length(); index++) {
            if ((markup[start + index] | 0x20) != lowerCaseName.charAt(index)) {
                return false;
            }
        }
        return true;
    }

    private static long packName(char[] markup, int offset, int end) {
        long name = 0;
        int start = offset < end && markup[offset] == '/' ? offset + 1 : offset;
        for (int index = start;
                index < Math.min(end, start + Long.BYTES) && markup[index] > '/' && markup[index] != '>';
                index++) {
            name = (name << Byte.SIZE) | ((markup[index] | 0x20) & 0xff);
        }
        return name;
    }
}
