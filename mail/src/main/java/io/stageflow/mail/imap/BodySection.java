package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.mime.MimeEntity;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A section of FETCH, such as {@code [2.HEADER.FIELDS (To)]<0.100>}. {@code label} is its name in the response. */
record BodySection(String label, List<Long> path, String kind, Set<String> fieldNames, long offset, long maxLength) {
    private static final Set<String> KINDS = Set.of("", "HEADER", "HEADER.FIELDS", "HEADER.FIELDS.NOT", "TEXT", "MIME");
    private static final Pattern PART_NUMBER = Pattern.compile("\\G([1-9][0-9]*)(?:\\.(?!$)|$)");

    static BodySection createWhole(String label, String kind) {
        return new BodySection(label, List.of(), kind, Set.of(), 0, Long.MAX_VALUE);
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
        Set<String> lowerCaseNames =
                fieldNames.stream().map(name -> name.toLowerCase(Locale.ROOT)).collect(Collectors.toSet());
        if (!reader.acceptCharacter('<')) {
            return new BodySection(label, path, kind, lowerCaseNames, 0, Long.MAX_VALUE);
        }
        long offset = reader.readNumber();
        reader.expectCharacter('.');
        long maxLength = reader.readNumber();
        reader.expectCharacter('>');
        return new BodySection(label + "<" + offset + ">", path, kind, lowerCaseNames, offset, maxLength);
    }

    boolean isInMessageHeader() {
        return path.isEmpty() && kind.startsWith("HEADER");
    }

    boolean isInHeaderExcerpt() {
        return path.isEmpty() && kind.equals("HEADER.FIELDS") && HeaderExcerpt.FIELD_NAMES.containsAll(fieldNames);
    }

    boolean filtersFields() {
        return kind.startsWith("HEADER.");
    }

    /** Takes a name as {@code HeaderParser.FieldVisitor} gets it. The empty line is always selected. */
    boolean selectsField(@Nullable String name) {
        boolean isNegated = kind.equals("HEADER.FIELDS.NOT");
        return name == null ? isNegated : name.isEmpty() || fieldNames.contains(name) != isNegated;
    }

    /** Returns the requested range of a section of {@code length} bytes. */
    SequenceSet.Range applyPartial(long length) {
        long start = Math.min(offset, length);
        return new SequenceSet.Range(start, start + Math.min(maxLength, length - start));
    }

    /** Returns the offsets of the section, before any filter. A section that does not exist is empty. */
    SequenceSet.Range findExtent(MessageContent content) throws IOException {
        if (path.isEmpty()) {
            long start = kind.isEmpty()
                    ? content.getStart()
                    : content.parseHeader().message().bodyStart();
            return kind.startsWith("HEADER")
                    ? new SequenceSet.Range(content.getStart(), start)
                    : new SequenceSet.Range(start, content.getEnd());
        }
        MimeEntity entity = content.parseStructure().message().findPart(path);
        if (entity != null && !kind.isEmpty() && !kind.equals("MIME")) {
            entity = entity.isMessage() ? entity.children().getFirst() : null;
        }
        if (entity == null) {
            return new SequenceSet.Range(0, 0);
        }
        return kind.isEmpty() || kind.equals("TEXT")
                ? new SequenceSet.Range(entity.bodyStart(), entity.bodyEnd())
                : new SequenceSet.Range(
                        entity.headerStart() == 0 ? content.getStart() : entity.headerStart(), entity.bodyStart());
    }
}
