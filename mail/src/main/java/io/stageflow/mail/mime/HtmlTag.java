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

    /** Returns the value of the attribute {@code name} in {@code markup[tagStart, tagEnd)}, or an empty string. */
    static String findAttribute(String markup, int tagStart, int tagEnd, String name) {
        int equalsIndex = findCharacter(markup, tagStart, tagEnd, '=');
        while (equalsIndex < tagEnd) {
            int nameEnd = equalsIndex;
            while (nameEnd > tagStart && markup.charAt(nameEnd - 1) <= ' ') {
                nameEnd--;
            }
            int start = equalsIndex + 1;
            while (start < tagEnd && markup.charAt(start) <= ' ') {
                start++;
            }
            boolean isQuoted = start < tagEnd && (markup.charAt(start) == '"' || markup.charAt(start) == '\'');
            int end = isQuoted ? findCharacter(markup, start + 1, tagEnd, markup.charAt(start)) : start;
            while (!isQuoted && end < tagEnd && markup.charAt(end) > ' ') {
                end++;
            }
            int nameStart = nameEnd - name.length();
            if (nameStart > tagStart && markup.charAt(nameStart - 1) <= '\'' && matchesName(markup, nameStart, name)) {
                return markup.substring(isQuoted ? start + 1 : start, end).strip();
            }
            equalsIndex = findCharacter(markup, end, tagEnd, '=');
        }
        return "";
    }

    /** Returns the index of the first {@code character} in {@code text[start, end)}, or {@code end}. */
    static int findCharacter(String text, int start, int end, char character) {
        int index = text.indexOf(character, start, end);
        return index < 0 ? end : index;
    }

    private static boolean matchesName(String markup, int start, String lowerCaseName) {
        for (int index = 0; index < lowerCaseName.length(); index++) {
            if ((markup.charAt(start + index) | 0x20) != lowerCaseName.charAt(index)) {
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
