package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.htmlunit.cyberneko.xerces.util.StandardEncodingTranslator;

/** Resolves charset labels: those of the WHATWG Encoding Standard, and the aliases that the JDK and ICU have. */
final class CharsetLabels {
    /** Charsets of mail that the standard omits, or whose labels it gives another meaning. */
    private static final List<String> OTHER_CHARSET_NAMES = List.of(
            ("US-ASCII UTF-7 UTF-16 UTF-32 ISO-2022-KR ISO-2022-CN ISO-2022-JP-2 x-EUC-TW x-Johab x-windows-950 "
                            + "x-windows-50220 x-windows-50221 IBM437 IBM850 IBM852 x-IBM874 x-IBM942C x-IBM949 x-IBM950")
                    .split(" "));

    /** Labels that the libraries lack, with that of the closest charset. */
    private static final Map<String, String> SUBSTITUTE_LABELS = Map.of(
            "koi8-ru", "koi8-u", "euc-cn", "gbk", "iso-2022-jp-1", "iso-2022-jp-2", "iso-2022-jp-3", "iso-2022-jp");

    // Charset.forName takes milliseconds for a name that the JDK lacks.
    private static final Map<String, Charset> CHARSETS_BY_LABEL = indexCharsets();

    private CharsetLabels() {}

    /** Returns the superset that senders mean by {@code label}, or UTF-8 if it is unknown. */
    static Charset findCharset(String label) {
        return CHARSETS_BY_LABEL.getOrDefault(label.toLowerCase(Locale.ROOT), UTF_8);
    }

    private static Map<String, Charset> indexCharsets() {
        Map<String, Charset> charsets = new HashMap<>();
        StandardEncodingTranslator.ENCODING_FROM_LABEL.keySet().stream()
                .collect(Collectors.groupingBy(StandardEncodingTranslator.INSTANCE::encodingNameFromLabel))
                .forEach((name, labels) -> addLabels(Charset.forName(name, UTF_8), labels, charsets));
        OTHER_CHARSET_NAMES.forEach(name -> addLabels(Charset.forName(name), List.of(name), charsets));
        SUBSTITUTE_LABELS.forEach((label, substitute) -> charsets.put(label, charsets.get(substitute)));
        return charsets;
    }

    private static void addLabels(Charset charset, List<String> labels, Map<String, Charset> charsets) {
        // Under these names the JDK has IBM's code page, or one without the vendor characters of the standard.
        Charset superset = switch (charset.name()) {
            case "US-ASCII" -> UTF_8;
            case "GBK" -> Charset.forName("GB18030");
            case "Big5-HKSCS", "x-IBM950" -> Charset.forName("x-MS950-HKSCS");
            case "ISO-2022-JP" -> Charset.forName("x-windows-iso2022jp");
            case "EUC-JP" -> Charset.forName("x-eucJP-Open");
            case "x-IBM942C" -> Charset.forName("windows-31j");
            case "x-IBM949" -> Charset.forName("x-windows-949");
            default -> charset;
        };
        Stream.concat(labels.stream(), charset.aliases().stream())
                .forEach(label -> charsets.put(label.toLowerCase(Locale.ROOT), superset));
    }
}
