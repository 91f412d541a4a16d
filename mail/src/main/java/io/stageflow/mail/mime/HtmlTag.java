package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/** The effect of an HTML tag on the visible text. */
enum HtmlTag {
    BLOCK(""),
    INLINE("abbr b big cite code del em font i ins mark nobr s small span strike strong sub sup tt u wbr"),
    LINK("a area"),
    IMAGE("img iframe"),
    SCRIPT("script"),
    STYLE("style");

    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = LOW_BITS << 7;

    // A hash table without collisions. A name is packed into a long.
    private static final long[] NAMES = new long[256];
    private static final HtmlTag[] TAGS = new HtmlTag[NAMES.length];

    static {
        for (HtmlTag tag : values()) {
            for (String name : tag.names.split(" ", -1)) {
                long packedName = packName(ByteSearch.readWord(Arrays.copyOf(name.getBytes(US_ASCII), Long.BYTES), 0));
                int slot = computeSlot(packedName);
                if (TAGS[slot] != null) {
                    throw new IllegalStateException("name=" + name + " collides in slot=" + slot);
                }
                NAMES[slot] = packedName;
                TAGS[slot] = tag;
            }
        }
    }

    private final String names;

    HtmlTag(String names) {
        this.names = names;
    }

    /** Classifies the name at the start of the eight little-endian ASCII {@code bytes}. */
    static HtmlTag classifyName(long bytes) {
        long name = packName(bytes);
        int slot = computeSlot(name);
        return NAMES[slot] == name ? TAGS[slot] : BLOCK;
    }

    /** Returns up to seven bytes in lower case: those before the first {@code >} or character up to {@code /}. */
    private static long packName(long bytes) {
        long ends = ~((bytes + (0x80 - '0') * LOW_BITS) & ((bytes ^ ('>' * LOW_BITS)) + ~HIGH_BITS)) & HIGH_BITS;
        return (bytes | (0x20 * LOW_BITS)) & ((ends ^ (ends - 1)) >>> Byte.SIZE);
    }

    private static int computeSlot(long name) {
        return (int) ((name * 0x48dbac252265b1f5L) >>> 56);
    }
}
