package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stageflow.core.util.SequenceSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A section of FETCH, such as {@code [2.HEADER.FIELDS (To)]<0.100>}. {@code label} is its name in the response. */
record BodySection(String label, List<Long> path, String kind, List<String> fieldNames, long offset, long maxLength) {
    private static final Set<String> KINDS = Set.of("", "HEADER", "HEADER.FIELDS", "HEADER.FIELDS.NOT", "TEXT", "MIME");
    private static final Pattern PART_NUMBER = Pattern.compile("\\G([1-9][0-9]*)(?:\\.(?!$)|$)");
    private static final Pattern FIELD_START = Pattern.compile("(?<=\n)(?![ \t])");
    private static final int MAX_FILTERED_HEADER_BYTES = 1 << 20;

    static BodySection createWhole(String label, String kind) {
        return new BodySection(label, List.of(), kind, List.of(), 0, Long.MAX_VALUE);
    }

    /** Reads what follows the opening bracket. */
    static BodySection readSection(CommandReader reader) throws IOException {
        String specifier = reader.peekCharacter() == ']' ? "" : reader.readKeyword();
        List<Long> path = new ArrayList<>();
        int kindStart = 0;
        for (Matcher number = PART_NUMBER.matcher(specifier); number.find(); kindStart = number.end()) {
            path.add(CommandReader.parseNumber(number.group(1)));
        }
        String kind = specifier.substring(kindStart);
        if (!KINDS.contains(kind) || (kind.equals("MIME") && path.isEmpty())) {
            throw ImapException.createBad("The section is unknown");
        }
        List<String> fieldNames = kind.startsWith("HEADER.")
                ? reader.readList(() -> reader.readString().toUpperCase(Locale.ROOT))
                : List.of();
        reader.expectCharacter(']');
        String label = "BODY[" + specifier
                + (kind.startsWith("HEADER.")
                        ? " "
                                + ImapSyntax.formatList(fieldNames.stream()
                                        .map(name -> name.matches("[\\w.-]+") ? name : ImapSyntax.formatString(name)))
                        : "")
                + "]";
        if (!reader.acceptCharacter('<')) {
            return new BodySection(label, path, kind, fieldNames, 0, Long.MAX_VALUE);
        }
        long offset = reader.readNumber();
        reader.expectCharacter('.');
        long maxLength = reader.readNumber();
        reader.expectCharacter('>');
        return new BodySection(label + "<" + offset + ">", path, kind, fieldNames, offset, maxLength);
    }

    /** Locates the section. A section that does not exist is empty. */
    FetchCommand.Value locateIn(MessageContent content) throws IOException {
        SequenceSet.Range range = findRange(content);
        if (!kind.startsWith("HEADER.")) {
            SequenceSet.Range partial = applyPartial(range.start(), range.end());
            return new FetchCommand.Value(formatPrefix(partial), partial.start(), partial.end());
        }
        StringBuilder header = new StringBuilder();
        for (String field : FIELD_START.split(
                new String(
                        content.readRange(
                                range.start(), Math.min(range.end(), range.start() + MAX_FILTERED_HEADER_BYTES)),
                        ISO_8859_1),
                -1)) {
            if (field.isBlank()
                    || fieldNames.contains(StructureParser.findFieldName(field).toUpperCase(Locale.ROOT))
                            != kind.endsWith("NOT")) {
                header.append(field);
            }
        }
        SequenceSet.Range partial = applyPartial(0, header.length());
        return FetchCommand.Value.ofText(
                formatPrefix(partial) + header.substring((int) partial.start(), (int) partial.end()));
    }

    private String formatPrefix(SequenceSet.Range literal) {
        return label + " {" + (literal.end() - literal.start()) + "}\r\n";
    }

    private SequenceSet.Range applyPartial(long start, long end) {
        long partialStart = start + Math.min(offset, end - start);
        return new SequenceSet.Range(partialStart, partialStart + Math.min(maxLength, end - partialStart));
    }

    private SequenceSet.Range findRange(MessageContent content) throws IOException {
        if (path.isEmpty()) {
            long bodyStart = kind.isEmpty() ? 0 : content.parseHeader().bodyStart();
            return kind.startsWith("HEADER")
                    ? new SequenceSet.Range(0, bodyStart)
                    : new SequenceSet.Range(bodyStart, content.message.getSizeBytes());
        }
        MimeEntity entity = content.parseStructure().findPart(path);
        if (entity != null && !kind.isEmpty() && !kind.equals("MIME")) {
            entity = entity.isMessage() ? entity.children().getFirst() : null;
        }
        if (entity == null) {
            return new SequenceSet.Range(0, 0);
        }
        return kind.isEmpty() || kind.equals("TEXT")
                ? new SequenceSet.Range(entity.bodyStart(), entity.bodyEnd())
                : new SequenceSet.Range(entity.headerStart(), entity.bodyStart());
    }
}
