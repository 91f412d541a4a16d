package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.ibm.icu.charset.CharsetICU;
import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.htmlunit.cyberneko.xerces.util.StandardEncodingTranslator;

/** Resolves the charset labels of the JDK, of UTF-7 and of the WHATWG Encoding Standard. */
final class CharsetLabels {
    // Charset.forName searches the class path for each unknown name, which takes milliseconds.
    private static final Map<String, Charset> CHARSETS_BY_LABEL = indexCharsets();

    private CharsetLabels() {}

    /** Returns the superset that senders mean by {@code label}, or UTF-8 if it is unknown. */
    static Charset findCharset(String label) {
        return CHARSETS_BY_LABEL.getOrDefault(label.toLowerCase(Locale.ROOT), UTF_8);
    }

    private static Map<String, Charset> indexCharsets() {
        Map<String, Charset> installed = new HashMap<>();
        Charset.availableCharsets().forEach((name, charset) -> {
            // The other charsets of ICU are not used in mail, and their aliases would hide those of the JDK.
            if (!(charset instanceof CharsetICU) || name.equals("UTF-7") || name.startsWith("ISO-8859-")) {
                installed.put(name.toLowerCase(Locale.ROOT), charset);
                charset.aliases().forEach(alias -> installed.put(alias.toLowerCase(Locale.ROOT), charset));
            }
        });
        Map<String, String> namesByLabel = new HashMap<>();
        StandardEncodingTranslator.ENCODING_FROM_LABEL.keySet().forEach(label -> namesByLabel.put(label, label));
        installed.forEach(
                (label, charset) -> namesByLabel.put(label, charset.name().toLowerCase(Locale.ROOT)));
        Map<String, Charset> charsets = new HashMap<>();
        namesByLabel.forEach((label, name) -> charsets.put(
                label, installed.getOrDefault(findSupersetName(name), installed.getOrDefault(name, UTF_8))));
        return charsets;
    }

    private static String findSupersetName(String name) {
        String standardName = StandardEncodingTranslator.INSTANCE.encodingNameFromLabel(name);
        // For browsers, these two are windows-1252 and UTF-16LE.
        boolean keepsName = name.equals("us-ascii") || name.equals("utf-16");
        String encodingName = standardName == null || keepsName ? name : standardName.toLowerCase(Locale.ROOT);
        // Under these names the JDK has IBM's code page, or one without the vendor characters of the standard.
        return switch (encodingName) {
            case "us-ascii" -> "utf-8";
            case "gbk" -> "gb18030";
            case "big5-hkscs", "x-ibm950" -> "x-ms950-hkscs";
            case "iso-2022-jp" -> "x-windows-iso2022jp";
            case "euc-jp" -> "x-eucjp-open";
            case "x-ibm942c" -> "windows-31j";
            case "x-ibm949" -> "x-windows-949";
            default -> encodingName;
        };
    }
}
