package io.stageflow.mail.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.Character.UnicodeScript;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.util.ArrayUtil;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Folds compatibility forms, letter case and diacritics, one code point at a time. Canonically equivalent text folds
 * alike, because the result is decomposed. Thread-safe.
 */
final class TextFolding {
    /** The role of a code point in a word. */
    enum Role {
        SEPARATOR,
        LETTER,
        /** A letter of a script that is written without spaces, or a pictograph. These are indexed in pairs. */
        UNSPACED,
        /** Extends the preceding character. Diacritics and invisible characters fold to nothing. */
        MARK
    }

    /** A code point's role and its folded form in UTF-8. */
    record Folded(Role role, byte[] bytes) {
        boolean isBlank() {
            return bytes.length == 0 || (bytes.length == 1 && bytes[0] == ' ');
        }
    }

    private static final Set<UnicodeScript> UNSPACED_SCRIPTS = EnumSet.of(
            UnicodeScript.HAN,
            UnicodeScript.HIRAGANA,
            UnicodeScript.KATAKANA,
            UnicodeScript.HANGUL,
            UnicodeScript.BOPOMOFO,
            UnicodeScript.THAI,
            UnicodeScript.LAO,
            UnicodeScript.KHMER,
            UnicodeScript.MYANMAR);
    /**
     * Marks that writers may omit, variation selectors and format characters. Indic vowel signs and the kana voicing
     * marks distinguish words, so they stay.
     */
    private static final Pattern IGNORABLE = Pattern.compile(
            "[\\p{Cf}\\u0640[\\p{Mn}&&[\\p{IsInherited}\\p{IsHebrew}\\p{IsArabic}]&&[^\\u3099\\u309a]]]");

    private static final int ZERO_WIDTH_SPACE = 0x200b;
    private static final int KANA_PROLONGED_SOUND_MARK = 0x30fc;
    /** Filled on demand. A race computes an entry twice, and final fields publish it safely. */
    private static final @Nullable Folded[] CACHE = new Folded[0x20000];

    private static final byte[] ASCII_FOLDING = new byte[0x80];

    static {
        for (int character = 0; character < ASCII_FOLDING.length; character++) {
            ASCII_FOLDING[character] = (byte) Character.toLowerCase(Math.max(character, ' '));
        }
    }

    private TextFolding() {}

    static Folded foldCodePoint(int codePoint) {
        if (codePoint >= CACHE.length) {
            return computeFolding(codePoint);
        }
        Folded folded = CACHE[codePoint];
        if (folded == null) {
            folded = computeFolding(codePoint);
            CACHE[codePoint] = folded;
        }
        return folded;
    }

    /** Returns {@code text} folded, in UTF-8, with each run of white space as one space. */
    static byte[] foldText(String text) {
        byte[] folded = new byte[text.length()];
        int length = 0;
        for (int index = 0; index < text.length(); ) {
            char character = text.charAt(index);
            if (character < ASCII_FOLDING.length && length < folded.length) {
                index++;
                folded[length] = ASCII_FOLDING[character];
                length += length > 0 && ((folded[length - 1] ^ ' ') | (folded[length] ^ ' ')) == 0 ? 0 : 1;
                continue;
            }
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint);
            byte[] bytes = foldCodePoint(Math.max(codePoint, ' ')).bytes();
            folded = ArrayUtil.grow(folded, length + bytes.length);
            if (bytes.length != 1) {
                System.arraycopy(bytes, 0, folded, length, bytes.length);
                length += bytes.length;
            } else if (bytes[0] != ' ' || length == 0 || folded[length - 1] != ' ') {
                folded[length++] = bytes[0];
            }
        }
        return Arrays.copyOf(folded, length);
    }

    /**
     * Whether a match may end at {@code offset} of the folded {@code text[0, end)}. Folding separates the final
     * consonant of a Hangul syllable and the voicing mark of a kana, without which they are other characters.
     */
    static boolean isCharacterEnd(byte[] text, int offset, int end) {
        if (end - offset < 3 || (text[offset] & 0xf0) != 0xe0) {
            return true;
        }
        int next = UnicodeUtil.codePointAt(text, offset, null).codePoint;
        return (next < 0x11a8 || next > 0x11ff) && next != 0x3099 && next != 0x309a;
    }

    private static Folded computeFolding(int codePoint) {
        String decomposed = Normalizer.normalize(Character.toString(codePoint), Normalizer.Form.NFKD);
        // The round trip through upper case maps the final sigma to sigma.
        char[] lowerCase = IGNORABLE
                .matcher(decomposed)
                .replaceAll("")
                .toUpperCase(Locale.ROOT)
                .toLowerCase(Locale.ROOT)
                .toCharArray();
        char[] ascii = new char[4 * lowerCase.length];
        String folded = new String(ascii, 0, ASCIIFoldingFilter.foldToASCII(lowerCase, 0, ascii, 0, lowerCase.length))
                .toLowerCase(Locale.ROOT);
        return new Folded(findRole(codePoint, folded), folded.getBytes(UTF_8));
    }

    private static Role findRole(int codePoint, String folded) {
        if (folded.isEmpty()) {
            return codePoint == ZERO_WIDTH_SPACE ? Role.SEPARATOR : Role.MARK;
        }
        int first = folded.codePointAt(0);
        int type = Character.getType(first);
        boolean isHangulVowelOrFinal = codePoint >= 0x1160 && codePoint <= 0x11ff;
        if (type == Character.NON_SPACING_MARK || type == Character.COMBINING_SPACING_MARK || isHangulVowelOrFinal) {
            return Role.MARK;
        }
        if (Character.getType(codePoint) == Character.OTHER_SYMBOL) {
            return Character.isEmojiPresentation(codePoint) ? Role.UNSPACED : Role.SEPARATOR;
        }
        if (!Character.isAlphabetic(first) && !Character.isDigit(first)) {
            return Role.SEPARATOR;
        }
        return first == KANA_PROLONGED_SOUND_MARK || UNSPACED_SCRIPTS.contains(UnicodeScript.of(first))
                ? Role.UNSPACED
                : Role.LETTER;
    }
}
