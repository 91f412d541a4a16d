package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.ImapSyntax.formatList;
import static io.stageflow.mail.imap.ImapSyntax.formatString;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.james.mime4j.stream.NameValuePair;
import org.apache.james.mime4j.stream.RawBody;

/** Formats ENVELOPE, BODY and BODYSTRUCTURE (RFC 3501 7.4.2). */
final class StructureFormatter {
    private static final String NIL = "NIL";

    private StructureFormatter() {}

    static String formatEnvelope(MimeEntity message) {
        Function<String, String> text = name -> formatString(message.fields().get(name));
        Function<String, String> addresses =
                name -> AddressFormatter.formatAddresses(message.fields().getOrDefault(name, ""));
        Function<String, String> addressesOrFrom =
                addresses.andThen(list -> list.equals(NIL) ? addresses.apply("from") : list);
        return formatList(Stream.of(
                text.apply("date"),
                text.apply("subject"),
                addresses.apply("from"),
                addressesOrFrom.apply("sender"),
                addressesOrFrom.apply("reply-to"),
                addresses.apply("to"),
                addresses.apply("cc"),
                addresses.apply("bcc"),
                text.apply("in-reply-to"),
                text.apply("message-id")));
    }

    static String formatBody(MimeEntity entity, boolean includesExtensions) {
        Map<String, String> fields = entity.fields();
        String[] type = entity.mediaType().split("/", 2);
        List<NameValuePair> parameters =
                new ArrayList<>(StructureParser.parseParameters(fields.getOrDefault("content-type", ""))
                        .getParams());
        List<String> items = new ArrayList<>();
        if (entity.isMultipart()) {
            items.add(String.join(
                    "",
                    entity.children().stream()
                            .map(child -> formatBody(child, includesExtensions))
                            .toList()));
            items.add(formatString(type[1]));
        } else {
            boolean isText = type[0].equals("text");
            if (isText
                    && parameters.stream()
                            .noneMatch(parameter -> parameter.getName().equalsIgnoreCase("charset"))) {
                parameters.add(new NameValuePair("charset", "us-ascii"));
            }
            items.addAll(List.of(
                    formatString(type[0]),
                    formatString(type[1]),
                    formatParameters(parameters),
                    formatString(fields.get("content-id")),
                    formatString(fields.get("content-description")),
                    formatString(
                            StructureParser.parseParameters(fields.getOrDefault("content-transfer-encoding", "7bit"))
                                    .getValue()),
                    Long.toString(entity.bodyEnd() - entity.bodyStart())));
            for (MimeEntity message : entity.children()) {
                items.addAll(List.of(formatEnvelope(message), formatBody(message, includesExtensions)));
            }
            if (isText || entity.isMessage()) {
                items.add(Long.toString(entity.lineCount()));
            }
        }
        if (includesExtensions) {
            RawBody disposition = StructureParser.parseParameters(fields.getOrDefault("content-disposition", ""));
            String languages = StructureParser.parseParameters(fields.getOrDefault("content-language", ""))
                    .getValue();
            items.add(entity.isMultipart() ? formatParameters(parameters) : formatString(fields.get("content-md5")));
            items.add(
                    disposition.getValue().isEmpty()
                            ? NIL
                            : formatList(Stream.of(
                                    formatString(disposition.getValue()), formatParameters(disposition.getParams()))));
            items.add(
                    languages.isEmpty()
                            ? NIL
                            : formatList(Stream.of(languages.split(",", -1))
                                    .map(language -> formatString(language.trim()))));
            items.add(formatString(fields.get("content-location")));
        }
        return formatList(items.stream());
    }

    private static String formatParameters(List<NameValuePair> parameters) {
        List<String> pairs = parameters.stream()
                .filter(parameter -> parameter.getValue() != null)
                .map(parameter -> formatString(parameter.getName()) + " " + formatString(parameter.getValue()))
                .toList();
        return pairs.isEmpty() ? NIL : formatList(pairs.stream());
    }
}
