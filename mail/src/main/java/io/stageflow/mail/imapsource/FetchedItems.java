package io.stageflow.mail.imapsource;

import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.eclipse.angus.mail.iap.ByteArray;
import org.eclipse.angus.mail.iap.ParsingException;
import org.eclipse.angus.mail.imap.protocol.IMAPResponse;
import org.jspecify.annotations.Nullable;

/** The items of one FETCH response. An absent one, or NIL, is -1 or null. */
final class FetchedItems {
    private static final DateTimeFormatter DATE_TIME = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .appendPattern("d-MMM-uuuu HH:mm:ss Z")
            .toFormatter(Locale.ROOT);

    long uid = -1;
    long sizeBytes = -1;

    @Nullable
    List<String> flags;

    @Nullable
    OffsetDateTime date;

    /** Dovecot's GUID, or the requested header fields. */
    @Nullable
    String identifier;

    @Nullable
    ByteBuffer content;

    /** A response of another type has no items. */
    FetchedItems(IMAPResponse response) throws ParsingException {
        if (!response.keyEquals("FETCH") || !response.isNextNonSpace('(')) {
            return;
        }
        while (!response.isNextNonSpace(')')) {
            // An atom ends before the bracket that closes a section.
            String name = String.valueOf(response.readAtom()).toUpperCase(Locale.ROOT);
            switch (name) {
                case "UID" -> uid = response.readLong();
                case "RFC822.SIZE" -> sizeBytes = response.readLong();
                case "FLAGS" -> flags = List.of(Objects.requireNonNullElse(response.readSimpleList(), new String[0]));
                case "INTERNALDATE" ->
                    date = OffsetDateTime.parse(
                            String.valueOf(response.readString()).strip(), DATE_TIME);
                case "X-GUID" -> identifier = response.readAtomString();
                case "MODSEQ" -> response.readSimpleList();
                case "BODY[HEADER.FIELDS" -> {
                    response.readString(']');
                    response.skipToken();
                    identifier = Objects.requireNonNullElse(response.readString(), "");
                }
                case "BODY[" -> {
                    response.skipToken();
                    ByteArray bytes = response.readByteArray();
                    content = bytes == null
                            ? null
                            : ByteBuffer.wrap(bytes.getBytes(), bytes.getStart(), bytes.getCount());
                }
                default -> throw new ParsingException("a FETCH response has the unknown item=" + name);
            }
        }
    }
}
