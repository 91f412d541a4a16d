package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.ImapSyntax.formatString;

import io.stageflow.mail.mime.AddressParser;
import io.stageflow.mail.mime.MimeEntity;
import io.stageflow.mail.mime.ParameterizedValue;
import io.stageflow.mail.mime.ParameterizedValue.Parameter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.StringTokenizer;
import org.jspecify.annotations.Nullable;

/** Writes ENVELOPE, BODY and BODYSTRUCTURE (RFC 3501 7.4.2) in pieces, because they can be many times their fields. */
final class StructureFormatter {
    private static final int PIECE_LENGTH = 4096;

    private final ImapConnection connection;
    private final StringBuilder piece = new StringBuilder(512);
    private boolean hasWrittenPiece;

    private StructureFormatter(ImapConnection connection) {
        this.connection = connection;
    }

    /** Writes the value of the FETCH item {@code itemName}, and returns it if it fits one piece. */
    static @Nullable String writeItem(String itemName, MimeEntity message, ImapConnection connection)
            throws IOException {
        StructureFormatter formatter = new StructureFormatter(connection);
        if (itemName.equals("ENVELOPE")) {
            formatter.appendEnvelope(message);
        } else {
            formatter.appendBody(message, itemName.equals("BODYSTRUCTURE"));
        }
        boolean isWhole = !formatter.hasWrittenPiece;
        String lastPiece = formatter.writePiece();
        return isWhole ? lastPiece : null;
    }

    private void appendEnvelope(MimeEntity message) throws IOException {
        appendString("(", message.fields().get("date"));
        appendString(" ", message.fields().get("subject"));
        for (String name : List.of("from", "sender", "reply-to", "to", "cc", "bcc")) {
            boolean defaultsToFrom = name.equals("sender") || name.equals("reply-to");
            if (!appendAddresses(message, name) && !(defaultsToFrom && appendAddresses(message, "from"))) {
                piece.append(" NIL");
            }
        }
        appendString(" ", message.fields().get("in-reply-to"));
        appendString(" ", message.fields().get("message-id"));
        piece.append(')');
    }

    /** Returns false, and appends nothing, if the field has no address. */
    private boolean appendAddresses(MimeEntity message, String fieldName) throws IOException {
        AddressParser parser = new AddressParser(message.fields().getOrDefault(fieldName, ""));
        boolean hasAddress = false;
        for (AddressParser.Address address = parser.readAddress(); address != null; address = parser.readAddress()) {
            appendString(hasAddress ? "(" : " ((", address.name());
            appendString(" ", address.route());
            appendString(" ", address.localPart());
            appendString(" ", address.domain());
            piece.append(')');
            hasAddress = true;
        }
        piece.append(hasAddress ? ")" : "");
        return hasAddress;
    }

    private void appendBody(MimeEntity entity, boolean includesExtensions) throws IOException {
        String[] type = entity.mediaType().split("/", 2);
        piece.append('(');
        if (entity.isMultipart()) {
            for (MimeEntity child : entity.children()) {
                appendBody(child, includesExtensions);
            }
            appendString(" ", type[1]);
        } else {
            appendString("", type[0]);
            appendString(" ", type[1]);
            appendPartFields(entity, type[0].equals("text"), includesExtensions);
        }
        if (includesExtensions) {
            appendExtensions(entity);
        }
        piece.append(')');
    }

    private void appendPartFields(MimeEntity entity, boolean isText, boolean includesExtensions) throws IOException {
        List<Parameter> parameters =
                new ArrayList<>(parseField(entity, "content-type").parameters());
        if (isText
                && parameters.stream().noneMatch(parameter -> parameter.name().equalsIgnoreCase("charset"))) {
            parameters.add(new Parameter("charset", "us-ascii"));
        }
        String encoding = parseField(entity, "content-transfer-encoding").value();
        appendParameters(parameters);
        appendString(" ", entity.fields().get("content-id"));
        appendString(" ", entity.fields().get("content-description"));
        appendString(" ", encoding.isEmpty() ? "7bit" : encoding);
        piece.append(' ').append(entity.bodyEnd() - entity.bodyStart());
        if (entity.isMessage()) {
            piece.append(' ');
            appendEnvelope(entity.children().getFirst());
            piece.append(' ');
            appendBody(entity.children().getFirst(), includesExtensions);
        }
        if (isText || entity.isMessage()) {
            piece.append(' ').append(entity.lineCount());
        }
    }

    private void appendExtensions(MimeEntity entity) throws IOException {
        if (entity.isMultipart()) {
            appendParameters(parseField(entity, "content-type").parameters());
        } else {
            appendString(" ", entity.fields().get("content-md5"));
        }
        ParameterizedValue disposition = parseField(entity, "content-disposition");
        if (disposition.value().isEmpty()) {
            piece.append(" NIL");
        } else {
            appendString(" (", disposition.value());
            appendParameters(disposition.parameters());
            piece.append(')');
        }
        StringTokenizer languages =
                new StringTokenizer(parseField(entity, "content-language").value(), ", ");
        String listEnd = languages.hasMoreTokens() ? ")" : " NIL";
        for (String separator = " ("; languages.hasMoreTokens(); separator = " ") {
            appendString(separator, languages.nextToken());
        }
        piece.append(listEnd);
        appendString(" ", entity.fields().get("content-location"));
    }

    private void appendParameters(List<Parameter> parameters) throws IOException {
        String separator = " (";
        for (Parameter parameter : parameters) {
            appendString(separator, parameter.name());
            appendString(" ", parameter.value());
            separator = " ";
        }
        piece.append(parameters.isEmpty() ? " NIL" : ")");
    }

    private void appendString(String separator, @Nullable String value) throws IOException {
        if (piece.append(separator).append(formatString(value)).length() >= PIECE_LENGTH) {
            var _ = writePiece();
        }
    }

    private String writePiece() throws IOException {
        String text = piece.toString();
        connection.writeText(text);
        piece.setLength(0);
        hasWrittenPiece = true;
        return text;
    }

    private static ParameterizedValue parseField(MimeEntity entity, String name) {
        return ParameterizedValue.parseValue(entity.fields().getOrDefault(name, ""));
    }
}
