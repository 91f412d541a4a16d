package io.stageflow.mail.sort;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.mail.mime.AddressParser;
import io.stageflow.mail.mime.HeaderField;
import io.stageflow.mail.mime.HeaderParser;
import io.stageflow.mail.mime.MimeHandler;
import io.stageflow.mail.mime.ValueReader;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.search.SentTime;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.codec.digest.MurmurHash3;

/** Computes the {@link SortKey}s of one message. */
public final class MessageKeys {
    /** Texts that start with the same bytes of this number are equal. */
    private static final int MAX_TEXT_BYTES = 256;

    /** A longer list of references counts by its end. */
    private static final int MAX_REFERENCE_COUNT = 64;

    private static final Set<String> FIELD_NAMES =
            Set.of("date", "from", "to", "cc", "subject", "message-id", "references", "in-reply-to");
    private static final Pattern MESSAGE_ID = Pattern.compile("<([^<>@]*+@[^<>]*+)>");
    private static final Pattern QUOTING = Pattern.compile("[\\s\"\\\\]");

    private final StoredMessage message;
    private final Map<String, byte[]> fieldsByName = new HashMap<>();

    /** {@code header} is the start of the message or its excerpt. It may be empty if no key needs it. */
    public MessageKeys(StoredMessage message, byte[] header) throws IOException {
        this.message = message;
        HeaderParser.locateFields(Body.wrap(header), 0, header.length, (name, start, end) -> {
            if (name != null && FIELD_NAMES.contains(name)) {
                fieldsByName.computeIfAbsent(name, _ -> Arrays.copyOfRange(header, (int) start, (int) end));
            }
            return !"".equals(name);
        });
    }

    public byte[] encodeKey(SortKey key) throws IOException {
        return switch (key) {
            case ARRIVAL -> encodeNumber(message.getReceivedEpochSeconds());
            case SIZE -> encodeNumber(message.getSizeBytes());
            case DATE ->
                encodeNumber(SentTime.parseEpochSeconds(getRawValue("date")).orElse(message.getReceivedEpochSeconds()));
            case FROM -> encodeFirstLocalPart("from");
            case TO -> encodeFirstLocalPart("to");
            case CC -> encodeFirstLocalPart("cc");
            case SUBJECT -> encodeText(parseSubject().text());
            case THREAD_LINKS -> encodeLinks();
        };
    }

    private byte[] encodeLinks() throws IOException {
        BaseSubject subject = parseSubject();
        long[] references = hashIds("references");
        long[] ids = hashIds("message-id");
        return new ThreadLinks(
                        ids.length == 0 ? ThreadLinks.NO_HASH : ids[0],
                        references.length == 0
                                ? Arrays.stream(hashIds("in-reply-to")).limit(1).toArray()
                                : Arrays.copyOfRange(
                                        references,
                                        Math.max(0, references.length - MAX_REFERENCE_COUNT),
                                        references.length),
                        subject.text().isEmpty() ? ThreadLinks.NO_HASH : hashBytes(encodeText(subject.text())),
                        subject.isReplyOrForward())
                .toByteArray();
    }

    private long[] hashIds(String fieldName) {
        return MESSAGE_ID
                .matcher(ValueReader.removeComments(getRawValue(fieldName)))
                .results()
                .mapToLong(id ->
                        hashBytes(QUOTING.matcher(id.group(1)).replaceAll("").getBytes(ISO_8859_1)))
                .toArray();
    }

    private static long hashBytes(byte[] bytes) {
        return MurmurHash3.hash128x64(bytes)[0];
    }

    private BaseSubject parseSubject() throws IOException {
        StringBuilder subject = new StringBuilder();
        HeaderParser.parseFields(fieldsByName.getOrDefault("subject", new byte[0]), new MimeHandler() {
            @Override
            public void onHeader(HeaderField field) {
                subject.append(field.decodeValue());
            }
        });
        return BaseSubject.parseSubject(subject.toString());
    }

    private byte[] encodeFirstLocalPart(String fieldName) {
        AddressParser.Address address = new AddressParser(getRawValue(fieldName)).readAddress();
        String localPart = address == null ? "" : Objects.requireNonNullElse(address.localPart(), "");
        return encodeText(new String(localPart.getBytes(ISO_8859_1), UTF_8));
    }

    private String getRawValue(String fieldName) {
        String field = new String(fieldsByName.getOrDefault(fieldName, new byte[0]), ISO_8859_1);
        return field.substring(field.indexOf(':') + 1).replace("\r", "").replace("\n", "");
    }

    /** The collation i;unicode-casemap (RFC 5051). */
    private static byte[] encodeText(String text) {
        StringBuilder titleCase = new StringBuilder();
        text.codePoints().limit(MAX_TEXT_BYTES).map(Character::toTitleCase).forEach(titleCase::appendCodePoint);
        byte[] bytes = Normalizer.normalize(titleCase, Normalizer.Form.NFKD).getBytes(UTF_8);
        return Arrays.copyOf(bytes, Math.min(bytes.length, MAX_TEXT_BYTES));
    }

    private static byte[] encodeNumber(long number) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
    }
}
