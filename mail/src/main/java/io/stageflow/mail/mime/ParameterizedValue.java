package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;

/**
 * The value of a field such as Content-Type, without comments and quotes. Each character stands for one byte, and
 * encoded words are as they were sent, which mime4j's parser cannot provide.
 */
public record ParameterizedValue(String value, List<Parameter> parameters) {
    static final ParameterizedValue EMPTY = new ParameterizedValue("", List.of());

    private static final int MAX_PARAMETER_COUNT = 256;

    /** A parameter, or one section of it (RFC 2231). */
    public record Parameter(String name, String value) {}

    /** A parameter after the continuations and percent-encoding of RFC 2231. {@code charsetName} may be empty. */
    private record JoinedValue(String value, String charsetName) {}

    /** Parses a result of {@link HeaderField#getRawValue}. */
    public static ParameterizedValue parseValue(String rawValue) {
        if (rawValue.isEmpty()) {
            return EMPTY;
        }
        ValueReader reader = new ValueReader(rawValue);
        String value = reader.readWords('=');
        List<Parameter> parameters = new ArrayList<>();
        if (reader.acceptCharacter('=')) {
            // The sender omitted the first semicolon.
            int nameStart = value.lastIndexOf(' ') + 1;
            parameters.add(new Parameter(value.substring(nameStart), reader.readWords(';')));
            value = value.substring(0, nameStart).strip();
        }
        while (parameters.size() < MAX_PARAMETER_COUNT && reader.hasRemaining()) {
            // Some senders separate parameters only by white space.
            reader.acceptCharacter(';');
            String name = reader.readWords('=');
            if (reader.acceptCharacter('=')) {
                parameters.add(new Parameter(name, reader.readWords(';')));
            }
        }
        return new ParameterizedValue(value, parameters);
    }

    /** Returns the bytes of the parameter {@code name}, which are empty if it is absent. */
    String findParameter(String name) {
        return joinSections(name).value();
    }

    /** Returns the text of the parameter {@code name}, which is empty if it is absent. */
    String decodeParameter(String name) {
        JoinedValue joined = joinSections(name);
        return joined.charsetName().isEmpty()
                ? EncodedWords.decodeText(joined.value())
                : new String(joined.value().getBytes(ISO_8859_1), CharsetLabels.findCharset(joined.charsetName()));
    }

    private JoinedValue joinSections(String name) {
        Map<String, String> valuesBySuffix = new HashMap<>();
        for (Parameter parameter : parameters) {
            if (parameter.name().regionMatches(true, 0, name, 0, name.length())) {
                valuesBySuffix.putIfAbsent(parameter.name().substring(name.length()), parameter.value());
            }
        }
        String firstEncoded = valuesBySuffix.getOrDefault("*", valuesBySuffix.get("*0*"));
        if (firstEncoded == null && !valuesBySuffix.containsKey("*0")) {
            return new JoinedValue(valuesBySuffix.getOrDefault("", ""), "");
        }
        String charsetName = "";
        if (firstEncoded != null) {
            String[] charsetLanguageText = firstEncoded.split("'", 3);
            boolean hasCharset = charsetLanguageText.length == 3;
            charsetName = hasCharset ? charsetLanguageText[0] : "";
            valuesBySuffix.put("*0*", hasCharset ? charsetLanguageText[2] : firstEncoded);
        }
        StringBuilder joined = new StringBuilder();
        for (int index = 0; index < valuesBySuffix.size(); index++) {
            String encoded = valuesBySuffix.get("*" + index + "*");
            joined.append(
                    encoded == null ? valuesBySuffix.getOrDefault("*" + index, "") : decodePercentEscapes(encoded));
        }
        return new JoinedValue(joined.toString(), charsetName);
    }

    private static String decodePercentEscapes(String text) {
        StringBuilder bytes = new StringBuilder();
        int index = 0;
        while (index < text.length()) {
            boolean isEscape = text.charAt(index) == '%'
                    && index + 2 < text.length()
                    && HexFormat.isHexDigit(text.charAt(index + 1))
                    && HexFormat.isHexDigit(text.charAt(index + 2));
            bytes.append(isEscape ? (char) HexFormat.fromHexDigits(text, index + 1, index + 3) : text.charAt(index));
            index += isEscape ? 3 : 1;
        }
        return bytes.toString();
    }
}
