package io.stageflow.mail.imap;

import static io.stageflow.core.graph.Body.CHUNK_SIZE_BYTES;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mime.ByteSearch;
import io.stageflow.mail.mime.HeaderParser;
import io.stageflow.mail.mime.StructureParser;
import io.stageflow.mail.mime.StructureParser.Structure;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a stored message: its header prefix and then its body. Offsets are those of the body, so the prefix has
 * negative ones. The methods block, and read chunks on demand. If the record has a header excerpt, that replaces the
 * body.
 */
final class MessageContent {
    /** The cached chunks, the last one, and one that is being decompressed. */
    static final int MAX_BUFFER_BYTES = (CachingBody.CHUNK_COUNT + 2) * CHUNK_SIZE_BYTES;

    /** RFC 3501 forbids NUL in a literal. Dovecot sends this byte instead, too. */
    private static final byte NUL_SUBSTITUTE = (byte) 0x80;

    private static final byte[] NO_BYTES = {};

    final StoredMessage message;
    private final BodyReader bodyReader;
    private final FetchCache cache;

    /** Whether the body is read only up to its first large attachment, which cannot start within the header. */
    private final boolean omitsAttachments;

    private @Nullable CompletableFuture<Body> body;

    /** The start of the body, if it was read for the header alone. */
    private byte[] leadingBytes = NO_BYTES;

    private @Nullable Structure header;
    private @Nullable Structure structure;

    /** If not null, the command needs nothing else of the body. */
    @Nullable
    String formattedStructure;

    MessageContent(StoredMessage message, boolean readsOnlyHeader, BodyReader bodyReader, FetchCache cache) {
        this.omitsAttachments = readsOnlyHeader
                && message.getAttachmentOffsetsCount() > 0
                && message.getAttachmentOffsets(0) < CHUNK_SIZE_BYTES;
        this.message = message;
        this.bodyReader = bodyReader;
        this.cache = cache;
    }

    long getStart() {
        return -message.getHeaderPrefix().size();
    }

    long getEnd() {
        return hasExcerpt() ? message.getHeaderExcerpt().size() : getStart() + message.getSizeBytes();
    }

    private boolean hasExcerpt() {
        return !message.getHeaderExcerpt().isEmpty();
    }

    /** Returns the memory that reading the body needs. */
    long estimateBufferBytes() {
        return formattedStructure != null ? formattedStructure.length() : Math.min(2 * getEnd(), MAX_BUFFER_BYTES);
    }

    /** Starts the missing reads of {@code contents} together, so that they share requests. */
    static void openBodies(Collection<MessageContent> contents, BodyReader bodyReader) {
        List<MessageContent> wholeContents = new ArrayList<>();
        for (MessageContent content : contents) {
            if (content.hasExcerpt() || content.omitsAttachments) {
                var _ = content.openBody();
            } else if (content.formattedStructure == null && content.body == null) {
                wholeContents.add(content);
            }
        }
        if (!wholeContents.isEmpty()) {
            Iterator<CompletableFuture<Body>> bodies = bodyReader
                    .openBodies(
                            wholeContents.stream()
                                    .map(MessageContent::getReference)
                                    .toList(),
                            Priority.INTERACTIVE)
                    .iterator();
            wholeContents.forEach(content -> content.body = bodies.next().thenApply(CachingBody::new));
        }
    }

    CompletableFuture<Body> openBody() {
        if (body == null && hasExcerpt()) {
            body = CompletableFuture.completedFuture(
                    Body.wrap(message.getHeaderExcerpt().toByteArray()));
        } else if (body == null) {
            CompletableFuture<Body> opened = omitsAttachments
                    ? bodyReader.openPrefix(getReference(), (int) message.getAttachmentOffsets(0), Priority.INTERACTIVE)
                    : bodyReader.openBody(getReference(), Priority.INTERACTIVE);
            body = opened.thenApply(CachingBody::new);
        }
        return body;
    }

    /** Discards everything that was read. Later calls read it again. */
    void dropBuffers() {
        body = null;
        leadingBytes = NO_BYTES;
        dropStructure();
    }

    void dropStructure() {
        header = null;
        structure = null;
    }

    /** Of the offsets of the result, only the start of the body is valid. */
    Structure parseHeader() throws IOException {
        if (header == null) {
            header = structure != null ? structure : readHeader();
        }
        return header;
    }

    /** Returns the excerpt, or a start of the body that has the header or one chunk of it. */
    byte[] readHeaderBytes() throws IOException {
        if (hasExcerpt()) {
            return message.getHeaderExcerpt().toByteArray();
        }
        var _ = readHeader();
        return leadingBytes.length > 0
                ? leadingBytes
                : Objects.requireNonNull(readChunk(0, false).join().getBytesIfInMemory());
    }

    private Structure readHeader() throws IOException {
        leadingBytes = Objects.requireNonNull(
                TimeSlice.awaitResult(readChunk(0, false)).getPrefixIfInMemory(0));
        Structure parsed = StructureParser.parseMessageHeader(Body.wrap(leadingBytes));
        if (parsed.message().bodyStart() < leadingBytes.length || hasExcerpt()) {
            return parsed;
        }
        leadingBytes = NO_BYTES;
        return StructureParser.parseMessageHeader(openBody().join());
    }

    Structure parseStructure() throws IOException {
        boolean isCached = getEnd() > CHUNK_SIZE_BYTES;
        if (structure == null && isCached) {
            structure = cache.structures.getIfPresent(getReference());
        }
        if (structure == null) {
            structure = StructureParser.parseMessage(openBody().join(), message.getAttachmentOffsetsList());
            if (isCached) {
                cache.structures.put(getReference(), structure);
            }
        }
        return structure;
    }

    /** Takes the value of BODYSTRUCTURE from the node's cache, if that has it. */
    void findFormattedStructure() {
        formattedStructure = cache.formattedStructures.getIfPresent(getReference());
    }

    void cacheFormattedStructure(String text) {
        cache.formattedStructures.put(getReference(), text);
    }

    /** Visits the header fields in {@code [start, end)} until {@code visitor} returns false. */
    void locateFields(long start, long end, HeaderParser.FieldVisitor visitor) throws IOException {
        long prefixSize = -getStart();
        boolean continues = start >= 0
                || HeaderParser.locateFields(
                        Body.wrap(message.getHeaderPrefix().toByteArray()),
                        start + prefixSize,
                        prefixSize,
                        (name, fieldStart, fieldEnd) ->
                                visitor.visitField(name, fieldStart - prefixSize, fieldEnd - prefixSize));
        if (continues) {
            HeaderParser.locateFields(
                    end < leadingBytes.length
                            ? Body.wrap(leadingBytes)
                            : openBody().join(),
                    Math.max(0, start),
                    end,
                    visitor);
        }
    }

    /**
     * Waits for the first chunks of {@code [start, end)}, because a response cannot report an error once it has begun.
     * After {@link #markDamaged}, it reads them all.
     */
    void awaitRange(long start, long end) {
        long firstIndex = Math.max(0, start) / CHUNK_SIZE_BYTES;
        long endIndex = start < end ? Math.ceilDiv(end, CHUNK_SIZE_BYTES) : 0;
        if (endIndex > firstIndex + CachingBody.CHUNK_COUNT
                && cache.damagedBodies.getIfPresent(getReference()) == null) {
            endIndex = firstIndex + CachingBody.CHUNK_COUNT;
        }
        for (long index = firstIndex; index < endIndex; index++) {
            TimeSlice.awaitResult(readChunk(index, index + 1 < endIndex));
        }
    }

    void markDamaged() {
        cache.damagedBodies.put(getReference(), true);
    }

    /** Returns the start of {@code [start, end)}, up to the end of its chunk. */
    ByteBuffer readRange(long start, long end) {
        if (start < 0) {
            return sliceLiteral(message.getHeaderPrefix().toByteArray(), (int) (start - getStart()), end - start);
        }
        if (end <= leadingBytes.length) {
            return sliceLiteral(leadingBytes, (int) start, end - start);
        }
        leadingBytes = NO_BYTES;
        long index = start / CHUNK_SIZE_BYTES;
        Body chunk = TimeSlice.awaitResult(readChunk(index, (index + 1) * CHUNK_SIZE_BYTES < end));
        return sliceLiteral(
                Objects.requireNonNull(chunk.getBytesIfInMemory()), (int) (start % CHUNK_SIZE_BYTES), end - start);
    }

    private CompletableFuture<Body> readChunk(long index, boolean readsAhead) {
        Body openedBody = openBody().join();
        CompletableFuture<Body> chunk = openedBody.readChunk((int) index);
        if (readsAhead) {
            var _ = openedBody.readChunk((int) index + 1);
        }
        return chunk;
    }

    private BodyReference getReference() {
        return StoredMessages.getBodyReference(message);
    }

    /** Copies only a slice that has a NUL. */
    private static ByteBuffer sliceLiteral(byte[] bytes, int start, long maxLength) {
        int end = (int) Math.min(bytes.length, Objects.checkIndex(start, bytes.length) + maxLength);
        if (ByteSearch.findByte(bytes, start, end, '\0') == end) {
            return ByteBuffer.wrap(bytes, start, end - start);
        }
        byte[] copy = Arrays.copyOfRange(bytes, start, end);
        for (int index = 0; index < copy.length; index++) {
            copy[index] = copy[index] == 0 ? NUL_SUBSTITUTE : copy[index];
        }
        return ByteBuffer.wrap(copy);
    }
}
