package io.stageflow.mail.imap;

import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.mime.MimeEntity;
import io.stageflow.mail.mime.StructureParser.Structure;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** FETCH. It locates the items of a message, and then streams them a chunk at a time. */
final class FetchCommand {
    /** The estimated heap size of a {@code StoredMessage}. */
    private static final int RECORD_BYTES = 256;
    /** A resynchronization reads only records, and waits for each batch in turn. These fit an account's base share. */
    private static final int RECORD_BATCH_SIZE = 1024;
    /** A field is copied this often on its way to the socket, including the original. */
    private static final int FIELD_COPY_COUNT = 4;

    /** A flag listing reads at least five entries, so fewer messages take their flags from their records. */
    private static final int MIN_LISTING_SIZE = 8;

    private static final int MAX_ITEM_COUNT = 64;
    private static final List<String> FULL_ITEMS = List.of("FLAGS", "INTERNALDATE", "RFC822.SIZE", "ENVELOPE", "BODY");

    /** What was read for a response before its first byte. */
    private record Response(@Nullable MimeEntity message, List<LocatedSection> sections) {}

    private final BodyReader bodyReader;
    private final FetchCache cache;
    private final ImapConnection connection;
    private final SelectedFolder folder;
    private final Set<String> itemNames = new LinkedHashSet<>();
    private final List<BodySection> sections = new ArrayList<>();
    private final List<StoredMessage> sentUnseenMessages = new ArrayList<>();
    private long recordsBytes;
    private long structureBytes;
    private boolean readsBodies;
    private boolean readsOnlyHeaders;
    private boolean readsExcerpts;
    private boolean readsOnlyBodyStructures;
    private boolean setsSeen;

    /** Whether the synchronization after this command starts before its last bodies are read. */
    private boolean overlapsSynchronization;

    private long lostCount;
    private long unreadableCount;

    FetchCommand(BodyReader bodyReader, ImapConnection connection, SelectedFolder folder) {
        this.bodyReader = bodyReader;
        this.cache = connection.resources.fetchCache;
        this.connection = connection;
        this.folder = folder;
    }

    /** Returns the response code, which may be empty. */
    String fetchMessages(CommandReader reader, boolean usesUids) throws IOException {
        String setText = reader.readToken("");
        SequenceSet numbers = folder.view.resolveNumbers(setText, usesUids);
        if (usesUids) {
            itemNames.add("UID");
        }
        int itemCount = reader.readList(() -> readItem(reader)).size();
        Optional<FetchModifiers> modifiers = FetchModifiers.readModifiers(reader, folder, usesUids);
        reader.expectEnd();
        if (itemCount == 0 || itemCount > MAX_ITEM_COUNT) {
            throw ImapException.createBad("FETCH takes 1 to " + MAX_ITEM_COUNT + " items");
        }
        if (modifiers.isPresent() || itemNames.contains("MODSEQ")) {
            folder.modSequences.requireModSequences();
            itemNames.add("MODSEQ");
        }
        selectContent();
        overlapsSynchronization = readsBodies && !usesUids && !setsSeen;
        OptionalLong currentCount = OptionalLong.empty();
        if (modifiers.isPresent()) {
            numbers = modifiers.get().selectNumbers(setText, usesUids);
        } else if (usesUids) {
            // UID FETCH includes every message that was delivered before it (I8). Its first read shows whether the view
            // does.
            if (!numbers.isEmpty() && folder.unreportedExpunges.isEmpty()) {
                currentCount = writeIfCurrent(numbers);
            }
            if (currentCount.isEmpty()) {
                folder.synchronize(true);
                numbers = folder.view.resolveNumbers(setText, true);
            }
        }
        long writtenCount = currentCount.isPresent() ? currentCount.getAsLong() : writeAll(numbers);
        if (unreadableCount > 0) {
            throw ImapException.createNo(
                    "[UNAVAILABLE] A disk cannot read the content of " + unreadableCount + " of these messages");
        }
        if (lostCount > 0) {
            throw ImapException.createNo(
                    "[CORRUPTION] The content of " + lostCount + " of these messages is permanently lost");
        }
        return writtenCount < SequenceSets.countSequences(numbers) ? "EXPUNGEISSUED" : "";
    }

    /** Returns the number of messages that still existed. */
    private long writeAll(SequenceSet numbers) throws IOException {
        if (usesFlagListings(numbers)) {
            return new FlagFetch(connection, folder, itemNames).writeMessages(numbers);
        }
        Iterator<List<Long>> batches = folder.view.iterateUidBatches(numbers, selectBatchSize());
        return batches.hasNext() ? writeBatches(readBatch(batches.next()), batches) : 0;
    }

    /** Returns nothing, and writes no message, if the folder has changed since its last synchronization. */
    private OptionalLong writeIfCurrent(SequenceSet numbers) throws IOException {
        if (usesFlagListings(numbers)) {
            return new FlagFetch(connection, folder, itemNames).writeMessagesIfCurrent(numbers);
        }
        Iterator<List<Long>> batches = folder.view.iterateUidBatches(numbers, selectBatchSize());
        MailboxReply firstReply;
        try {
            firstReply = readBatch(batches.next());
        } catch (MailboxException rejection) {
            throw SelectedFolder.createSelectionFailure(rejection);
        }
        return folder.isCurrent(firstReply) ? OptionalLong.of(writeBatches(firstReply, batches)) : OptionalLong.empty();
    }

    private long writeBatches(MailboxReply firstReply, Iterator<List<Long>> laterBatches) throws IOException {
        FetchWindow window = new FetchWindow(connection, bodyReader, readsBodies, this::createContent);
        // Only the batches of a download are small enough to hold two. Setting Seen would outdate the next one's state.
        boolean readsAhead = !sections.isEmpty() && !readsExcerpts && !setsSeen;
        long writtenCount = 0;
        for (MailboxReply reply = firstReply; ; ) {
            List<Long> batch = laterBatches.hasNext() ? laterBatches.next() : List.of();
            CompletableFuture<MailboxReply> nextReply = readsAhead && !batch.isEmpty()
                    ? folder.startRequest(client -> client.readMessages(folder.folderId, batch))
                    : null;
            if (batch.isEmpty() && overlapsSynchronization) {
                folder.startSynchronization();
            }
            window.startBatch(reply, nextReply);
            writtenCount += writeBatch(reply, window);
            if (batch.isEmpty()) {
                return writtenCount;
            }
            reply = nextReply == null ? readBatch(batch) : folder.recordReply(folder.finishRequest(nextReply));
        }
    }

    private MessageContent createContent(StoredMessage message) {
        MessageContent content = new MessageContent(message, readsOnlyHeaders, bodyReader, cache);
        if (readsOnlyBodyStructures) {
            content.findFormattedStructure();
        }
        return content;
    }

    /** A partition without mod-sequences may have a leader of release b4d3e84c, which lacks that query. */
    private boolean usesFlagListings(SequenceSet numbers) {
        return sections.isEmpty()
                && FlagFetch.ITEM_NAMES.containsAll(itemNames)
                && folder.state.getHighestModSequence() != 0
                && SequenceSets.countSequences(numbers) >= MIN_LISTING_SIZE;
    }

    private int selectBatchSize() {
        if (!readsBodies && !connection.resources.isCommandMemoryScarce()) {
            return RECORD_BATCH_SIZE;
        }
        // A slow download holds its batch for minutes, so the batch must not need command memory.
        return sections.isEmpty() || readsExcerpts
                ? FolderUids.BATCH_SIZE
                : SessionMemory.UNRESERVED_BYTES / RECORD_BYTES;
    }

    private void selectContent() {
        boolean readsStructures = itemNames.contains("BODY") || itemNames.contains("BODYSTRUCTURE");
        readsBodies = readsStructures || !sections.isEmpty() || itemNames.contains("ENVELOPE");
        readsOnlyHeaders = !readsStructures && sections.stream().allMatch(BodySection::isInMessageHeader);
        readsExcerpts = readsBodies && !readsStructures && sections.stream().allMatch(BodySection::isInHeaderExcerpt);
        readsOnlyBodyStructures =
                readsStructures && sections.isEmpty() && !itemNames.contains("BODY") && !itemNames.contains("ENVELOPE");
    }

    private String readItem(CommandReader reader) throws IOException {
        String name = reader.readKeyword();
        String form = name.startsWith("BODY") && reader.acceptCharacter('[') ? name + "[" : name;
        setsSeen |=
                !folder.isReadOnly && List.of("BODY[", "RFC822", "RFC822.TEXT").contains(form);
        switch (form) {
            case "BODY[", "BODY.PEEK[" -> sections.add(BodySection.readSection(reader));
            case "RFC822" -> sections.add(BodySection.createWhole(name, ""));
            case "RFC822.HEADER" -> sections.add(BodySection.createWhole(name, "HEADER"));
            case "RFC822.TEXT" -> sections.add(BodySection.createWhole(name, "TEXT"));
            case "FAST" -> itemNames.addAll(FULL_ITEMS.subList(0, 3));
            case "ALL" -> itemNames.addAll(FULL_ITEMS.subList(0, 4));
            case "FULL" -> itemNames.addAll(FULL_ITEMS);
            case "UID", "FLAGS", "MODSEQ", "INTERNALDATE", "RFC822.SIZE", "ENVELOPE", "BODY", "BODYSTRUCTURE" ->
                itemNames.add(name);
            default -> throw ImapException.createBad("The FETCH item is unknown");
        }
        return name;
    }

    private MailboxReply readBatch(List<Long> batch) throws IOException {
        recordsBytes = (long) batch.size() * (RECORD_BYTES + (readsExcerpts ? HeaderExcerpt.MAX_SIZE_BYTES : 0));
        if (recordsBytes > SessionMemory.UNRESERVED_BYTES && connection.resources.isCommandMemoryScarce()) {
            // The sessions of an unavailable partition wait here, so they leave half of the pool to the others.
            connection.reserveCommandMemory(0);
            folder.client.readState(folder.folderId);
        }
        reserveCommandMemory(0);
        return folder.readMessages(batch, readsExcerpts);
    }

    /** Returns the number of messages that still existed. A message gets the Seen flag only after it was sent. */
    private int writeBatch(MailboxReply reply, FetchWindow window) throws IOException {
        if (announcesSeenEarly() && !reply.getMessagesList().stream().allMatch(SystemFlag.SEEN::isSetOn)) {
            itemNames.add("FLAGS");
        }
        int writtenCount;
        try {
            writtenCount = writeMessages(reply, window);
        } catch (RuntimeException failure) {
            window.discardContents();
            storeSeenFlags(reply.getState());
            throw failure;
        }
        storeSeenFlags(reply.getState());
        return writtenCount;
    }

    /** With CONDSTORE, a further response has the Seen flag, because its MODSEQ is known only after the change. */
    private boolean announcesSeenEarly() {
        return setsSeen && !folder.modSequences.reportsModSequences();
    }

    private void storeSeenFlags(FolderState state) throws IOException {
        if (sentUnseenMessages.isEmpty()) {
            return;
        }
        connection.flushOutput();
        try {
            MailboxReply reply = folder.changeFlags(folder.createCommand(sentUnseenMessages.stream()
                            .map(StoredMessage::getUid)
                            .toList())
                    .setAddFlags(FlagSet.newBuilder().setFlagMask(SystemFlag.SEEN.mask)));
            if (!announcesSeenEarly()) {
                folder.writeFlags(reply, /* includesUid= */ true);
            }
        } catch (CompletionException failure) {
            // The responses have announced the flag. If it was stored after all, a later command reports that.
            folder.writeFlags(
                    MailboxReply.newBuilder()
                            .setState(state)
                            .addAllMessages(sentUnseenMessages)
                            .build(),
                    /* includesUid= */ true);
            throw failure;
        }
        sentUnseenMessages.clear();
    }

    private int writeMessages(MailboxReply reply, FetchWindow window) throws IOException {
        int writtenCount = 0;
        for (int index = 0; index < reply.getMessagesCount(); index++) {
            MessageContent content = window.openContent();
            Response response = prepareResponse(content, readsBodies);
            if (response != null) {
                writeResponse(reply.getState(), content, response);
                writtenCount++;
            }
            window.removeContent();
        }
        return writtenCount;
    }

    /** Returns null if the message was expunged and reclaimed meanwhile, or if its body is lost. */
    private @Nullable Response prepareResponse(MessageContent content, boolean readsBody) throws IOException {
        if (content.formattedStructure != null) {
            return new Response(null, List.of());
        }
        try {
            if (readsBody) {
                TimeSlice.awaitResult(content.openBody());
            }
            int sizeBytes = parseFields(content).map(Structure::sizeBytes).orElse(0);
            if (sizeBytes > structureBytes) {
                // If this waits, it drops the structure with the other buffers.
                reserveCommandMemory(sizeBytes);
            }
            MimeEntity message = parseFields(content).map(Structure::message).orElse(null);
            List<LocatedSection> locatedSections = new ArrayList<>();
            for (BodySection section : sections) {
                locatedSections.add(new LocatedSection(section, content));
                TimeSlice.yieldIfExpired();
            }
            content.dropStructure();
            return new Response(message, locatedSections);
        } catch (CompletionException | UnavailableException failure) {
            if (folder.readMessages(List.of(content.message.getUid()), /* includesHeaderExcerpts= */ false)
                            .getMessagesCount()
                    > 0) {
                if (BodyUnreadableException.isUnreadable(failure)) {
                    unreadableCount++;
                } else if (UnavailableException.isPermanentLoss(failure)) {
                    lostCount++;
                } else {
                    throw failure;
                }
            }
            return null;
        }
    }

    private Optional<Structure> parseFields(MessageContent content) throws IOException {
        if (itemNames.contains("BODY") || itemNames.contains("BODYSTRUCTURE")) {
            return Optional.of(content.parseStructure());
        }
        return itemNames.contains("ENVELOPE") ? Optional.of(content.parseHeader()) : Optional.empty();
    }

    private void reserveCommandMemory(long structureBytes) {
        this.structureBytes = structureBytes;
        connection.reserveCommandMemory(
                Math.max(0, recordsBytes + FIELD_COPY_COUNT * structureBytes - SessionMemory.UNRESERVED_BYTES));
    }

    private void writeResponse(FolderState state, MessageContent content, Response response) throws IOException {
        StoredMessage message = content.message;
        boolean becomesSeen = setsSeen && !SystemFlag.SEEN.isSetOn(message);
        if (becomesSeen && announcesSeenEarly()) {
            message = message.toBuilder()
                    .setFlagMask(message.getFlagMask() | SystemFlag.SEEN.mask)
                    .build();
        }
        String separator = "* " + folder.view.findNumber(content.message.getUid()) + " FETCH (";
        for (String name : itemNames) {
            connection.writeText(separator + name + " ");
            if (name.equals("BODYSTRUCTURE")) {
                writeBodyStructure(content, response);
            } else {
                writeItem(name, state, message, response);
            }
            separator = " ";
        }
        try {
            for (LocatedSection section : response.sections()) {
                connection.writeText(separator);
                section.writeTo(connection);
                separator = " ";
            }
        } catch (CompletionException | UnavailableException failure) {
            if (BodyUnreadableException.isUnreadableOrLost(failure)) {
                content.markDamaged();
            }
            // Any further byte would count as content of the literal.
            connection.closeChannel();
            throw new IOException("The body became unavailable", failure);
        }
        connection.writeLine(")");
        if (becomesSeen) {
            sentUnseenMessages.add(content.message);
        }
    }

    private void writeBodyStructure(MessageContent content, Response response) throws IOException {
        if (content.formattedStructure != null) {
            connection.writeText(content.formattedStructure);
            return;
        }
        String text =
                StructureFormatter.writeItem("BODYSTRUCTURE", Objects.requireNonNull(response.message()), connection);
        if (text != null && readsOnlyBodyStructures) {
            content.cacheFormattedStructure(text);
        }
    }

    private void writeItem(String name, FolderState state, StoredMessage message, Response response)
            throws IOException {
        switch (name) {
            case "UID" -> connection.writeText(Long.toString(folder.getClientUid(message.getUid())));
            case "FLAGS" -> connection.writeText(folder.formatFlags(state, message));
            case "MODSEQ" -> connection.writeText(folder.modSequences.formatModSequence(message.getModSequence()));
            case "INTERNALDATE" -> connection.writeText(ImapSyntax.formatInternalDate(message));
            case "RFC822.SIZE" -> connection.writeText(Long.toString(message.getSizeBytes()));
            default -> StructureFormatter.writeItem(name, Objects.requireNonNull(response.message()), connection);
        }
    }
}
