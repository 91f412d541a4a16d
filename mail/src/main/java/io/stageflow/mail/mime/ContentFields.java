package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.ParserCursor;
import org.apache.james.mime4j.stream.RawBody;
import org.apache.james.mime4j.stream.RawFieldParser;
import org.apache.james.mime4j.util.ByteArrayBuffer;

/** The header fields that describe the content of one entity. The first of repeated fields counts. */
final class ContentFields {
    private final Map<String, String> parameters = new HashMap<>();
    private String mediaType = "";
    private String transferEncoding = "";
    private boolean hasExtendedParameter;

    void addField(HeaderField field) {
        switch (field.getName()) {
            case "content-type" -> mediaType = mediaType.isEmpty() ? parseField(field) : mediaType;
            case "content-transfer-encoding" ->
                transferEncoding = transferEncoding.isEmpty() ? parseField(field) : transferEncoding;
            case "content-disposition" -> parseField(field);
            default -> {}
        }
    }

    String getBoundary() {
        return decodeParameter("boundary").stripTrailing();
    }

    MimePart createPart(String defaultMediaType) {
        String fileName = decodeParameter("filename");
        return new MimePart(
                mediaType.contains("/") ? mediaType : defaultMediaType,
                parameters.getOrDefault("charset", "").toLowerCase(Locale.ROOT),
                switch (transferEncoding) {
                    case "base64" -> MimePart.TransferEncoding.BASE64;
                    case "quoted-printable" -> MimePart.TransferEncoding.QUOTED_PRINTABLE;
                    default -> MimePart.TransferEncoding.IDENTITY;
                },
                HeaderField.decodeEncodedWords(fileName.isEmpty() ? decodeParameter("name") : fileName));
    }

    /** Stores the parameters of {@code field} and returns its main value in lower case. */
    private String parseField(HeaderField field) {
        byte[] value = field.unfoldValue().getBytes(UTF_8);
        RawBody body = RawFieldParser.DEFAULT.parseRawBody(
                new ByteArrayBuffer(value, true), new ParserCursor(0, value.length));
        for (NameValuePair parameter : body.getParams()) {
            if (parameter.getValue() != null) {
                hasExtendedParameter |= parameter.getName().contains("*");
                parameters.putIfAbsent(parameter.getName().toLowerCase(Locale.ROOT), parameter.getValue());
            }
        }
        return body.getValue().toLowerCase(Locale.ROOT);
    }

    /** Returns a parameter, with the continuations and percent-encoding of RFC 2231 resolved. */
    private String decodeParameter(String name) {
        if (!hasExtendedParameter) {
            return parameters.getOrDefault(name, "");
        }
        StringBuilder value = new StringBuilder(parameters.getOrDefault(name + "*", ""));
        for (int index = 0; index < parameters.size(); index++) {
            String key = name + "*" + index;
            value.append(parameters.getOrDefault(key + "*", parameters.getOrDefault(key, "")));
        }
        String[] charsetLanguageText = value.toString().split("'", 3);
        if (charsetLanguageText.length == 3 && !parameters.containsKey(name + "*0")) {
            return new String(
                    decodePercentEscapes(charsetLanguageText[2]), TextDecoder.findCharset(charsetLanguageText[0]));
        }
        return value.isEmpty() ? parameters.getOrDefault(name, "") : value.toString();
    }

    private static byte[] decodePercentEscapes(String text) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int index = 0;
        while (index < text.length()) {
            boolean isEscape = text.charAt(index) == '%'
                    && index + 2 < text.length()
                    && HexFormat.isHexDigit(text.charAt(index + 1))
                    && HexFormat.isHexDigit(text.charAt(index + 2));
            bytes.write(isEscape ? HexFormat.fromHexDigits(text, index + 1, index + 3) : text.charAt(index));
            index += isEscape ? 3 : 1;
        }
        return bytes.toByteArray();
    }
}
