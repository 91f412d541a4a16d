package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.charset.CharsetICU;
import com.ibm.icu.charset.CharsetProviderICU;
import java.nio.charset.Charset;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.htmlunit.cyberneko.xerces.util.StandardEncodingTranslator;

/** Resolves the charset labels of the WHATWG Encoding Standard, and then those of ICU, which include IANA's. */
final class CharsetLabels {
    private static final Pattern LABEL = Pattern.compile("[\\w .:+-]{1,45}");
    /** {@link Charset#forName} searches the class path for a name that the JDK lacks, which takes milliseconds. */
    private static final Map<String, Charset> CHARSETS_BY_NAME = new ConcurrentHashMap<>();

    private CharsetLabels() {}

    /** Returns the superset that senders mean by {@code label}, or UTF-8 if it is unknown. */
    static Charset findCharset(String label) {
        return CHARSETS_BY_NAME.computeIfAbsent(findName(label.toLowerCase(Locale.ROOT)), CharsetLabels::loadCharset);
    }

    private static String findName(String label) {
        return switch (label) {
            case "", "us-ascii", "ascii", "ansi_x3.4-1968" -> "utf-8";
            // The standard takes utf-16 for little-endian, and ICU takes cp932 for Chinese.
            case "utf-16" -> label;
            case "cp932" -> "windows-31j";
            default -> {
                String name = StandardEncodingTranslator.INSTANCE.encodingNameFromLabel(label);
                if (name != null && !name.equals(StandardEncodingTranslator.REPLACEMENT)) {
                    yield name;
                }
                Charset charset =
                        LABEL.matcher(label).matches() ? new CharsetProviderICU().charsetForName(label) : null;
                yield charset == null ? "utf-8" : charset.name();
            }
        };
    }

    private static Charset loadCharset(String name) {
        // Under these names the JDK has IBM's code page, or one without the vendor characters of the standard.
        String supersetName = switch (name.toLowerCase(Locale.ROOT)) {
            case "gbk", "gb2312" -> "GB18030";
            case "big5", "big5-hkscs", "x-ibm950" -> "x-MS950-HKSCS";
            case "iso-2022-jp" -> "x-windows-iso2022jp";
            case "euc-jp" -> "x-eucJP-Open";
            case "shift_jis" -> "windows-31j";
            case "euc-kr", "x-ibm949", "ksc_5601" -> "x-windows-949";
            default -> name;
        };
        Charset charset = Charset.forName(supersetName, UTF_8);
        // Mail programs do not display the other charsets that only ICU has.
        boolean isUsedInMail = charset.name().equals("UTF-7") || charset.name().startsWith("ISO-8859-");
        return charset instanceof CharsetICU && !isUsedInMail ? UTF_8 : charset;
    }
}
