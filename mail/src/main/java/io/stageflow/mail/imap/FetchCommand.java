package io.stageflow.mail.imap;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** FETCH. It reads bodies ahead within a byte bound, and streams large ones a chunk at a time. */
final class FetchCommand {
    private static final int READ_AHEAD_BYTES = 2 * Body.CHUNK_SIZE_BYTES;
    private static final int MAX_ITEM_COUNT = 64;
    private static final List<String> FULL_ITEMS = List.of("FLAGS", "INTERNALDATE", "RFC822.SIZE", "ENVELOPE", "BODY");

    /** A response item: {@code text}, and then the message's bytes in {@code [start, end)}. */
    record Value(String text, long start, long end) {
        static Value ofText(String text) {
            return new Value(text, 0, 0);
        }
    }

    private final BodyReader bodyReader;
    private final ImapConnection connection;
    private final SelectedFolder folder;
    private final Set<String> itemNames = new LinkedHashSet<>();
    private final List<BodySection> sections = new ArrayList<>();
    private boolean setsSeen;
    private long lostCount;

    FetchCommand(BodyReader bodyReader, ImapConnection connection, SelectedFolder folder) {
        this.bodyReader = bodyReader;
        this.connection = connection;
        this.folder = folder;
    }

    /** Returns the response code, which may be empty. */
    String fetchMessages(CommandReader reader, boolean usesUids) throws IOException {
        SequenceSet uids = folder.view.resolveSet(reader.readToken(""), usesUids, true);
        if (usesUids) {
            itemNames.add("UID");
        }
        int itemCount = reader.readList(() -> readItem(reader)).size();
        reader.expectEnd();
        if (itemCount == 0 || itemCount > MAX_ITEM_COUNT) {
            throw ImapException.createBad("FETCH takes 1 to " + MAX_ITEM_COUNT + " items");
        }
        long writtenCount = 0;
        for (var batches = MailboxClient.splitBatches(uids).iterator(); batches.hasNext(); ) {
            writtenCount += fetchBatch(batches.next());
        }
        if (lostCount > 0) {
            throw ImapException.createNo(
                    "[CORRUPTION] The content of " + lostCount + " of these messages is permanently lost");
        }
        return writtenCount < SequenceSets.countSequences(uids) ? "EXPUNGEISSUED" : "";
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
            case "UID", "FLAGS", "INTERNALDATE", "RFC822.SIZE", "ENVELOPE", "BODY", "BODYSTRUCTURE" ->
                itemNames.add(name);
            default -> throw ImapException.createBad("The FETCH item is unknown");
        }
        return name;
    }

    /** Returns the number of messages that still existed. */
    private int fetchBatch(List<Long> batch) throws IOException {
        MailboxReply reply = folder.readMessages(batch);
        if (setsSeen && !reply.getMessagesList().stream().allMatch(SystemFlag.SEEN::isSetOn)) {
            reply = folder.changeFlags(
                    folder.createCommand(batch).setAddFlags(FlagSet.newBuilder().setFlagMask(SystemFlag.SEEN.mask)));
            itemNames.add("FLAGS");
        }
        boolean readsBodies = !sections.isEmpty()
                || Stream.of("ENVELOPE", "BODY", "BODYSTRUCTURE").anyMatch(itemNames::contains);
        ArrayDeque<MessageContent> openContents = new ArrayDeque<>();
        long openBytes = 0;
        int writtenCount = 0;
        for (var messages = reply.getMessagesList().iterator(); messages.hasNext() || !openContents.isEmpty(); ) {
            // Refilling in bursts lets the reads share requests.
            for (boolean isRefilling = openBytes < READ_AHEAD_BYTES / 2;
                    isRefilling && messages.hasNext();
                    isRefilling = openBytes < READ_AHEAD_BYTES) {
                openContents.add(new MessageContent(messages.next(), bodyReader));
                openBytes += openContents.getLast().message.getSizeBytes();
                if (readsBodies) {
                    openContents.getLast().openBody();
                }
            }
            MessageContent content = openContents.remove();
            openBytes -= content.message.getSizeBytes();
            writtenCount += writeMessage(reply.getState(), content, readsBodies) ? 1 : 0;
        }
        return writtenCount;
    }

    /** Returns false if the message was expunged and reclaimed meanwhile, or if its body is lost. */
    private boolean writeMessage(FolderState state, MessageContent content, boolean readsBody) throws IOException {
        List<Value> values = new ArrayList<>();
        try {
            if (readsBody) {
                content.openBody().join();
            }
            for (String name : itemNames) {
                values.add(Value.ofText(name + " " + formatItem(name, state, content)));
            }
            for (BodySection section : sections) {
                values.add(section.locateIn(content));
                checkReadable(content, values.getLast());
            }
        } catch (CompletionException | UnavailableException failure) {
            if (folder.readMessages(List.of(content.message.getUid())).getMessagesCount() > 0) {
                if (!UnavailableException.isPermanentLoss(failure)) {
                    throw failure;
                }
                lostCount++;
            }
            return false;
        }
        String separator = "* " + folder.view.findNumber(content.message.getUid()) + " FETCH (";
        for (Value value : values) {
            connection.writeText(separator + value.text());
            writeContent(content, value.start(), value.end());
            separator = " ";
        }
        connection.writeLine(")");
        return true;
    }

    /** Reads the chunks of a large message in advance, because a response cannot report an error once it has begun. */
    private static void checkReadable(MessageContent content, Value value) {
        if (content.message.getSizeBytes() >= Body.CHUNK_SIZE_BYTES) {
            for (long offset = value.start(); offset < value.end(); offset += READ_AHEAD_BYTES) {
                content.readRange(offset, Math.min(value.end(), offset + READ_AHEAD_BYTES));
            }
        }
    }

    private void writeContent(MessageContent content, long start, long end) throws IOException {
        try {
            for (long offset = start; offset < end; offset += Body.CHUNK_SIZE_BYTES) {
                connection.writeBytes(content.readRange(offset, Math.min(end, offset + Body.CHUNK_SIZE_BYTES)));
            }
        } catch (CompletionException failure) {
            // Any further byte would count as content of the literal.
            connection.closeChannel();
            throw new IOException("The body became unavailable", failure);
        }
    }

    private String formatItem(String name, FolderState state, MessageContent content) throws IOException {
        return switch (name) {
            case "UID" -> Long.toString(content.message.getUid());
            case "FLAGS" -> folder.formatFlags(state, content.message);
            case "INTERNALDATE" -> ImapSyntax.formatDateTime(content.message.getReceivedEpochSeconds());
            case "RFC822.SIZE" -> Long.toString(content.message.getSizeBytes());
            case "ENVELOPE" -> StructureFormatter.formatEnvelope(content.parseHeader());
            default -> StructureFormatter.formatBody(content.parseStructure(), name.equals("BODYSTRUCTURE"));
        };
    }
}
