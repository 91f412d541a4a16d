package io.stageflow.mail.mime;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The header fields and the parts of one message as strings. Each view is read at its first use, and ends after
 * {@link #MAX_VIEW_LENGTH} characters. Methods block unless the body is in memory. Not thread-safe.
 */
public final class DecodedMessage {
    public static final int MAX_VIEW_LENGTH = 1 << 20;

    /** Bounds the number of fields and parts. */
    private static final int OVERHEAD_LENGTH = 64;

    private static final Pattern MULTIPART_TYPE = Pattern.compile("(?i)multipart/[^\\s;(]+");

    /** The content of an attached message is its header, and that of a multipart is empty (RFC 5173 5.2). */
    public record Part(String mediaType, String content) {}

    private final byte[] headerPrefix;
    private final Body body;
    private final List<Long> attachmentOffsets;
    private final Map<String, List<String>> decodedValuesByName = new HashMap<>();
    private final Map<String, List<String>> addressesByName = new HashMap<>();
    private @Nullable FieldCollector fields;
    private @Nullable List<Part> texts;
    private @Nullable List<Part> contents;
    private @Nullable String rawBody;

    /** The message is {@code headerPrefix} followed by {@code body}. */
    public DecodedMessage(byte[] headerPrefix, Body body, List<Long> attachmentOffsets) {
        this.headerPrefix = headerPrefix;
        this.body = body;
        this.attachmentOffsets = attachmentOffsets;
    }

    public long getSizeBytes() {
        return headerPrefix.length + body.getSizeBytes();
    }

    /** Returns the unfolded and trimmed values of the fields {@code name}, with their encoded words decoded. */
    public List<String> listValues(String name) {
        return decodedValuesByName.computeIfAbsent(
                name.toLowerCase(Locale.ROOT),
                key -> listOctets(key).stream().map(EncodedWords::decodeText).toList());
    }

    /** Like {@link #listValues}, but keeps encoded words, whose text could pass for the syntax of the field. */
    public List<String> listRawValues(String name) {
        return listOctets(name.toLowerCase(Locale.ROOT)).stream()
                .map(value -> TextDecoder.decodeBytes(value.getBytes(ISO_8859_1), UTF_8))
                .toList();
    }

    /** Returns the addresses in the fields {@code name}, as {@link AddressLists#parseAddresses} does. */
    public List<String> listAddresses(String name) {
        return addressesByName.computeIfAbsent(
                name.toLowerCase(Locale.ROOT),
                key -> listRawValues(key).stream()
                        .flatMap(value -> AddressLists.parseAddresses(value).stream())
                        .toList());
    }

    /** Returns the visible text of the text parts. */
    public List<Part> readTexts() {
        if (texts == null) {
            texts = extractMessage(new PartCollector(/* usesOnlyText= */ true)).parts;
        }
        return texts;
    }

    /** Returns all parts without their transfer encoding. One that is not text has one character per byte. */
    public List<Part> readContents() {
        if (contents == null) {
            PartCollector collector = extractMessage(new PartCollector(/* usesOnlyText= */ false));
            collector.endAttachedHeader();
            contents = collector.parts;
        }
        return contents;
    }

    /** Returns what follows the empty line of the header, if there is such a line. */
    public Optional<String> readRawBody() {
        if (rawBody != null) {
            return Optional.of(rawBody);
        }
        AtomicLong headerEnd = new AtomicLong();
        try (InputStream input = body.openStream()) {
            if (!HeaderParser.locateFields(body, 0, body.getSizeBytes(), (name, _, end) -> {
                headerEnd.set(end);
                return !"".equals(name);
            })) {
                input.skipNBytes(headerEnd.get());
                rawBody = TextDecoder.decodeBytes(input.readNBytes(MAX_VIEW_LENGTH), UTF_8);
            }
            return Optional.ofNullable(rawBody);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private List<String> listOctets(String name) {
        if (fields == null) {
            FieldCollector collector = new FieldCollector();
            try {
                HeaderParser.parseFields(headerPrefix, collector);
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
            fields = extractMessage(collector);
        }
        return fields.valuesByName.getOrDefault(name, List.of());
    }

    private <H extends MimeHandler> H extractMessage(H handler) {
        try {
            MimeExtractor.extractMessage(body, attachmentOffsets, handler);
            return handler;
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private static final class FieldCollector implements MimeHandler {
        final Map<String, List<String>> valuesByName = new HashMap<>();
        private long length;
        private boolean isFinished;

        @Override
        public void onHeader(HeaderField field) {
            if (field.isTopLevel() && length < MAX_VIEW_LENGTH) {
                length += OVERHEAD_LENGTH + field.getRawLength();
                valuesByName
                        .computeIfAbsent(field.getName(), _ -> new ArrayList<>(1))
                        .add(field.getRawValue());
            }
        }

        @Override
        public void startBody(boolean followsCarriageReturn) {
            isFinished = true;
        }

        @Override
        public boolean isFinished() {
            return isFinished;
        }
    }

    private static final class PartCollector implements MimeHandler {
        final List<Part> parts = new ArrayList<>();
        private final boolean usesOnlyText;
        private final StringBuilder text = new StringBuilder();
        private final ByteArrayOutputStream content = new ByteArrayOutputStream();
        private MimePart part = MimePart.PLAIN_TEXT;
        private @Nullable StringBuilder attachedHeader;
        private long length;

        PartCollector(boolean usesOnlyText) {
            this.usesOnlyText = usesOnlyText;
        }

        @Override
        public void onHeader(HeaderField field) {
            if (usesOnlyText || isFinished()) {
                return;
            }
            if (attachedHeader != null) {
                attachedHeader
                        .append(field.getName())
                        .append(": ")
                        .append(field.decodeValue())
                        .append("\r\n");
                length += field.getRawLength();
            }
            if (field.getName().equals("content-type")) {
                Matcher multipart = MULTIPART_TYPE.matcher(field.getRawValue());
                if (multipart.lookingAt()) {
                    addPart(multipart.group(), "");
                }
            }
        }

        @Override
        public void onAttachedMessage(String fileName) {
            endAttachedHeader();
            attachedHeader = usesOnlyText || isFinished() ? null : new StringBuilder();
        }

        void endAttachedHeader() {
            if (attachedHeader != null) {
                addPart("message/rfc822", attachedHeader.toString());
                attachedHeader = null;
            }
        }

        private void addPart(String mediaType, String partContent) {
            length += OVERHEAD_LENGTH;
            parts.add(new Part(mediaType, partContent));
        }

        @Override
        public void startPart(MimePart part) {
            endAttachedHeader();
            this.part = part;
            text.setLength(0);
            content.reset();
        }

        @Override
        public void onContent(byte[] bytes, int offset, int chunkLength) {
            if (!usesOnlyText && !isFinished()) {
                content.write(bytes, offset, chunkLength);
                length += chunkLength;
            }
        }

        @Override
        public void onText(char[] characters, int offset, int chunkLength) {
            if (usesOnlyText && !isFinished()) {
                text.append(characters, offset, chunkLength);
                length += chunkLength;
            }
        }

        @Override
        public void endPart() {
            if ((usesOnlyText && !part.isText()) || (isFinished() && text.isEmpty() && content.size() == 0)) {
                return;
            }
            addPart(part.mediaType(), usesOnlyText ? text.toString() : decodeContent());
        }

        private String decodeContent() {
            return part.isText()
                    ? TextDecoder.decodeBytes(content.toByteArray(), CharsetLabels.findCharset(part.charsetName()))
                    : content.toString(ISO_8859_1);
        }

        @Override
        public boolean usesOnlyText() {
            return usesOnlyText;
        }

        @Override
        public boolean isFinished() {
            return length >= MAX_VIEW_LENGTH;
        }
    }
}
