package io.stageflow.mail.imapsource;

import io.stageflow.core.graph.Body;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.maildir.ImportSource;
import io.stageflow.mail.maildir.ImportSource.ChunkConsumer;
import io.stageflow.mail.maildir.ImportSource.Identity;
import io.stageflow.mail.maildir.ImportSource.MessageVisitor;
import io.stageflow.mail.maildir.MessageFiles;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads the messages of a folder. A pass holds the metadata of one page of messages, and the content of one batch. */
final class ImapListing implements ImportSource.Listing {
    /** Ends the visit of a message that a client of the source has expunged since the listing. */
    private static final class ExpungedException extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final class ListedMessage implements ImportSource.Message {
        private final long uid;
        private final long sizeBytes;
        private final OffsetDateTime date;
        private final FlagSet flags;
        private final String identifier;

        ListedMessage(long uid, long sizeBytes, OffsetDateTime date, FlagSet flags, String identifier) {
            this.uid = uid;
            this.sizeBytes = sizeBytes;
            this.date = date;
            this.flags = flags;
            this.identifier = identifier;
        }

        @Override
        public long computeId() {
            // The GUID of a message in a Maildir is its base name, so both kinds of import record the same id.
            return MessageFiles.computeMessageId(
                    hasGuids() ? identifier : sizeBytes + " " + date.toEpochSecond() + " " + identifier.strip());
        }

        @Override
        public FlagSet parseFlags() {
            return flags;
        }

        @Override
        public StoredMessage readMetadata() {
            return StoredMessage.newBuilder()
                    .setSizeBytes(sizeBytes)
                    .setReceivedEpochSeconds(date.toEpochSecond())
                    .setUtcOffsetSeconds(date.getOffset().getTotalSeconds())
                    .build();
        }

        @Override
        public long readContent(ChunkConsumer consumer) throws IOException {
            if (uid > lastBatchUid && sizeBytes < BATCH_SIZE_BYTES) {
                fetchBatch(uid);
            }
            ByteBuffer content = contentsByUid.remove(uid);
            if (content != null) {
                writeChunks(content, consumer);
                return sizeBytes;
            }
            // The last range asks for more than the announced size, so it shows any excess.
            for (long offset = 0; offset == 0 || offset < sizeBytes; offset += BATCH_SIZE_BYTES) {
                writeChunks(fetchRange(this, offset), consumer);
            }
            return sizeBytes;
        }

        @Override
        public long readSizeBytes() {
            return sizeBytes;
        }

        @Override
        public String formatLocation() {
            return "date=%s sizeBytes=%d".formatted(date, sizeBytes);
        }
    }

    /** The UID set of a page fits into the command line of 8,192 bytes that RFC 7162 recommends. */
    private static final int PAGE_MESSAGE_COUNT = 700;

    private static final int BATCH_SIZE_BYTES = 4 << 20;

    private final ExaminedFolder folder;
    private final boolean dropsInvalidFlags;
    private final Consumer<String> onWarning;
    private final NavigableMap<Long, ListedMessage> page = new TreeMap<>();
    private final Map<Long, ByteBuffer> contentsByUid = new HashMap<>();
    private long lastBatchUid;

    ImapListing(ExaminedFolder folder, boolean dropsInvalidFlags, Consumer<String> onWarning) {
        this.dropsInvalidFlags = dropsInvalidFlags;
        this.folder = folder;
        this.onWarning = onWarning;
    }

    @Override
    public Identity getIdentity() {
        return folder.identity;
    }

    @Override
    public boolean hasMessages() {
        return !folder.uids.isEmpty();
    }

    private boolean hasGuids() {
        return !folder.identity.guid().isEmpty();
    }

    @Override
    public boolean visitMessages(long previousUid, MessageVisitor visitor) throws IOException, InterruptedException {
        return visitSelectedMessages(SequenceSets.createRange(previousUid + 1, Long.MAX_VALUE), visitor);
    }

    @Override
    public boolean visitSelectedMessages(SequenceSet selectedUids, MessageVisitor visitor)
            throws IOException, InterruptedException {
        Iterator<List<Long>> pages = FolderUids.splitBatches(
                        SequenceSets.computeIntersection(folder.uids, selectedUids), PAGE_MESSAGE_COUNT)
                .iterator();
        while (pages.hasNext()) {
            fetchPage(pages.next());
            for (ListedMessage message : page.values()) {
                try {
                    if (!visitor.visitMessage(message.uid, message)) {
                        return false;
                    }
                } catch (ExpungedException _) {
                    // The next listing will not have it either.
                }
            }
        }
        return true;
    }

    private void fetchPage(List<Long> pageUids) throws IOException {
        page.clear();
        contentsByUid.clear();
        lastBatchUid = 0;
        Set<Long> requestedUids = Set.copyOf(pageUids);
        String identifierItem = hasGuids() ? "X-GUID" : "BODY.PEEK[HEADER.FIELDS (MESSAGE-ID DATE FROM SUBJECT)]";
        NavigableMap<Long, String> invalidFlagsByUid = new TreeMap<>();
        folder.fetchItems(pageUids, "FLAGS INTERNALDATE RFC822.SIZE " + identifierItem, items -> {
            if (requestedUids.contains(items.uid)
                    && items.sizeBytes >= 0
                    && items.date != null
                    && items.flags != null
                    && items.identifier != null) {
                page.put(
                        items.uid,
                        new ListedMessage(
                                items.uid,
                                items.sizeBytes,
                                items.date,
                                parseFlags(items.flags, flag -> invalidFlagsByUid.put(items.uid, flag)),
                                items.identifier));
            }
        });
        List<Long> missingUids =
                pageUids.stream().filter(uid -> !page.containsKey(uid)).toList();
        if (!missingUids.isEmpty() && folder.hasAnyMessage(missingUids)) {
            throw new IOException(
                    "the server sent no flags, date or size for uids=" + ExaminedFolder.formatUids(missingUids));
        }
        for (Map.Entry<Long, String> entry : invalidFlagsByUid.entrySet()) {
            String cause = SourceSession.escapeText(
                    "flag=%s, which is neither a system flag nor an atom of up to 100 characters"
                            .formatted(entry.getValue()));
            if (!dropsInvalidFlags) {
                throw new IOException("uid=%d has %s. Remove it there, or pass --drop-invalid-flags."
                        .formatted(entry.getKey(), cause));
            }
            onWarning.accept("folder=%s loses %s.".formatted(SourceSession.escapeText(folder.name), cause));
        }
    }

    private static FlagSet parseFlags(List<String> names, Consumer<String> onInvalidFlag) {
        FlagSet.Builder flags = FlagSet.newBuilder();
        for (String flag : names) {
            int mask = 0;
            for (SystemFlag systemFlag : SystemFlag.values()) {
                mask |= systemFlag.imapName.equalsIgnoreCase(flag) ? systemFlag.mask : 0;
            }
            if (mask != 0) {
                flags.setFlagMask(flags.getFlagMask() | mask);
            } else if (Keywords.isValidName(flag)) {
                flags.addKeywords(flag);
            } else if (!flag.isEmpty() && !flag.equalsIgnoreCase("\\Recent")) {
                onInvalidFlag.accept(flag);
            }
        }
        return flags.build();
    }

    /** Fetches the messages of the page from {@code firstUid}. What fails is left to {@link #fetchRange}. */
    private void fetchBatch(long firstUid) {
        contentsByUid.clear();
        List<Long> batchUids = new ArrayList<>();
        long sizeBytes = 0;
        for (ListedMessage message : page.tailMap(firstUid).values()) {
            sizeBytes += message.sizeBytes;
            if (sizeBytes >= BATCH_SIZE_BYTES) {
                break;
            }
            batchUids.add(message.uid);
        }
        lastBatchUid = batchUids.getLast();
        try {
            folder.fetchItems(batchUids, formatRange(0), items -> {
                ListedMessage message = page.get(items.uid);
                if (message != null && items.content != null && items.content.remaining() == message.sizeBytes) {
                    contentsByUid.put(items.uid, items.content);
                }
            });
        } catch (IOException _) {
            // The failure does not say which message is damaged.
            contentsByUid.clear();
        }
    }

    private ByteBuffer fetchRange(ListedMessage message, long offset) throws IOException {
        List<ByteBuffer> contents = new ArrayList<>();
        String cause;
        try {
            folder.fetchItems(List.of(message.uid), formatRange(offset), items -> {
                if (items.uid == message.uid && items.content != null) {
                    contents.add(items.content);
                }
            });
            long receivedBytes = contents.isEmpty() ? 0 : contents.getFirst().remaining();
            if (!contents.isEmpty() && receivedBytes == Math.min(message.sizeBytes - offset, BATCH_SIZE_BYTES + 1)) {
                return contents.getFirst().slice().limit((int) Math.min(receivedBytes, BATCH_SIZE_BYTES));
            }
            cause = "it announced %d bytes, and sent %d".formatted(message.sizeBytes, offset + receivedBytes);
        } catch (IOException failure) {
            cause = String.valueOf(failure.getMessage());
        }
        if (!folder.hasAnyMessage(List.of(message.uid))) {
            throw new ExpungedException();
        }
        throw new IOException(
                "the server cannot deliver uid=%d: %s. The later messages wait. Repair or expunge it there, and import again."
                        .formatted(message.uid, cause));
    }

    /** The additional byte shows whether a message continues. */
    private static String formatRange(long offset) {
        return "BODY.PEEK[]<%d.%d>".formatted(offset, BATCH_SIZE_BYTES + 1);
    }

    private static void writeChunks(ByteBuffer content, ChunkConsumer consumer) throws IOException {
        for (int offset = content.position(); offset < content.limit(); offset += Body.CHUNK_SIZE_BYTES / 2) {
            consumer.acceptChunk(content.slice(offset, Math.min(Body.CHUNK_SIZE_BYTES / 2, content.limit() - offset)));
        }
    }
}
