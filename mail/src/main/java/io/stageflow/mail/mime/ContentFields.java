package io.stageflow.mail.mime;

import java.util.Locale;

/** The header fields that describe the content of one entity. The first of repeated fields counts. */
final class ContentFields {
    static final String TEXT_TYPE = "text/plain";
    static final String MESSAGE_TYPE = "message/rfc822";

    /** RFC 6838 4.2. */
    private static final int MAX_TYPE_NAME_LENGTH = 127;

    private String mediaType;
    private ParameterizedValue contentType = ParameterizedValue.EMPTY;
    private ParameterizedValue disposition = ParameterizedValue.EMPTY;
    private ParameterizedValue transferEncoding = ParameterizedValue.EMPTY;

    ContentFields(String defaultMediaType) {
        mediaType = defaultMediaType;
    }

    void addField(HeaderField field) {
        switch (field.getName()) {
            case "content-type" -> {
                if (isAbsent(contentType)) {
                    contentType = ParameterizedValue.parseValue(field.getRawValue());
                    parseMediaType(contentType.value());
                }
            }
            case "content-transfer-encoding" -> transferEncoding = parseFirst(transferEncoding, field);
            case "content-disposition" -> disposition = parseFirst(disposition, field);
            default -> {}
        }
    }

    /** Returns the type and subtype in lower case. */
    String getMediaType() {
        return mediaType;
    }

    boolean isMessage() {
        return mediaType.equals(MESSAGE_TYPE) || mediaType.equals("message/global");
    }

    /** Returns the boundary of a multipart, or an empty string. */
    String getBoundary() {
        return mediaType.startsWith("multipart/")
                ? contentType.findParameter("boundary").stripTrailing()
                : "";
    }

    MimePart.TransferEncoding getTransferEncoding() {
        return switch (transferEncoding.value().toLowerCase(Locale.ROOT)) {
            case "base64" -> MimePart.TransferEncoding.BASE64;
            case "quoted-printable" -> MimePart.TransferEncoding.QUOTED_PRINTABLE;
            default -> MimePart.TransferEncoding.IDENTITY;
        };
    }

    MimePart createPart() {
        String fileName = disposition.decodeParameter("filename");
        return new MimePart(
                mediaType,
                contentType.findParameter("charset").toLowerCase(Locale.ROOT),
                getTransferEncoding(),
                findLineFolding(),
                fileName.isEmpty() ? contentType.decodeParameter("name") : fileName);
    }

    private MimePart.LineFolding findLineFolding() {
        return switch (mediaType) {
            case "text/calendar", "text/vcard", "text/x-vcard", "text/directory" -> MimePart.LineFolding.CONTENT_LINES;
            case TEXT_TYPE ->
                contentType.findParameter("delsp").equalsIgnoreCase("yes")
                                && contentType.findParameter("format").equalsIgnoreCase("flowed")
                        ? MimePart.LineFolding.FLOWED
                        : MimePart.LineFolding.NONE;
            default -> MimePart.LineFolding.NONE;
        };
    }

    /** Ignores text after the subtype, and keeps the default if {@code value} is invalid (RFC 2045 5.2). */
    private void parseMediaType(String value) {
        int slashIndex = value.indexOf('/');
        String type = value.substring(0, Math.max(0, slashIndex)).strip();
        String subtype = readToken(value.substring(slashIndex + 1).strip());
        if (!type.isEmpty() && readToken(type).equals(type) && !subtype.isEmpty()) {
            mediaType = (type + "/" + subtype).toLowerCase(Locale.ROOT);
        }
    }

    private static String readToken(String text) {
        int length = 0;
        while (length < Math.min(text.length(), MAX_TYPE_NAME_LENGTH) && isTokenCharacter(text.charAt(length))) {
            length++;
        }
        return text.substring(0, length);
    }

    private static boolean isTokenCharacter(char character) {
        return character > ' ' && character < 127 && (character > ']' || "()<>@,;:\\\"/[]?=".indexOf(character) < 0);
    }

    private static ParameterizedValue parseFirst(ParameterizedValue earlier, HeaderField field) {
        return isAbsent(earlier) ? ParameterizedValue.parseValue(field.getRawValue()) : earlier;
    }

    private static boolean isAbsent(ParameterizedValue value) {
        return value.value().isEmpty() && value.parameters().isEmpty();
    }
}
