package io.stageflow.mail.maildir;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MessageUploads;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** One call of an import. It uses only the lower half of the node's admission window, so inbound mail comes first. */
public final class MaildirImporter {
    private static final double MAX_LOAD = 0.5;
    private static final int MAX_PENDING_COMMIT_COUNT = 128;
    private static final Duration ADMISSION_RETRY_DELAY = Duration.ofMillis(20);

    private final SourceSession<Envelope> session;
    private final MailboxClient client;
    private final java.util.function.BooleanSupplier mayContinue;
    private final List<String> warnings = new ArrayList<>();
    private final Map<String, Integer> unlistedFileCounts = new TreeMap<>();
    private long messageCount;

    /** Creates an importer that stops between messages once {@code mayContinue} returns false. */
    public MaildirImporter(
            GraphRuntime<Envelope> runtime, String mailbox, java.util.function.BooleanSupplier mayContinue) {
        this.session = runtime.getSource().openSession();
        this.client = new MailboxClient(runtime.getKeyedClient(), mailbox);
        this.mayContinue = mayContinue;
    }

    public TransferProgress importMailbox(Path root) throws IOException, InterruptedException {
        for (MaildirFolder folder : MaildirFolder.listFolders(root)) {
            try {
                if (!importFolder(folder)) {
                    return new TransferProgress(messageCount, false, warnings);
                }
            } catch (MailboxException rejection) {
                throw new IOException(
                        "directory=" + folder.directory() + " was rejected with " + rejection.getMessage()
                                + (rejection.getStatus() == MailboxReply.Status.PREVIOUS_MESSAGE_MISSING
                                        ? "; a folder has at most " + Keywords.MAX_COUNT + " keywords"
                                        : ""),
                        rejection);
            }
        }
        MaildirFolder.readSubscriptions(root)
                .forEach(name ->
                        client.executeCommand(MailboxCommand.newBuilder().setSubscribe(name)));
        if (!unlistedFileCounts.isEmpty()) {
            warnings.addFirst(
                    "The import is incomplete: dovecot-uidlist has no UID for some files, fileCountByFolder=%s. Run \"doveadm mailbox status -u %s uidnext '*'\" and import again."
                            .formatted(unlistedFileCounts, client.mailbox()));
            throw new IOException(String.join("\n", warnings));
        }
        return new TransferProgress(messageCount, true, warnings);
    }

    private boolean importFolder(MaildirFolder folder) throws IOException, InterruptedException {
        MaildirFolder.Listing listing = folder.readListing();
        Map<Integer, String> keywords = folder.readKeywords();
        if (Folders.findFolder(client.readCatalog(), folder.name()).isEmpty()) {
            client.executeCommand(MailboxCommand.newBuilder().setCreateFolder(folder.name()));
        }
        int folderId = client.findFolderId(folder.name(), MailboxReply.Status.NO_SUCH_TARGET);
        FolderState state = client.readState(folderId).getState();
        if (state.getSourceUidValidity() != 0 && state.getSourceUidValidity() != listing.uidValidity()) {
            throw new IOException(
                    "The import of directory=%s cannot resume: its uidValidity=%d differs from the imported uidValidity=%d. It is another Maildir, or it had no dovecot-uidlist and has changed. Move its files to a folder with a new name to import them all."
                            .formatted(folder.directory(), listing.uidValidity(), state.getSourceUidValidity()));
        }
        long lastSourceUid = state.getLastSourceUid();
        if (listing.lastAbsentUid() > lastSourceUid) {
            warnings.add(
                    "folder=%s: dovecot-uidlist names absent files, up to uid=%d. They count as expunged, and no later run imports them."
                            .formatted(folder.name(), listing.lastAbsentUid()));
        }
        if (listing.unlistedFileCount() > 0) {
            unlistedFileCounts.put(folder.name(), listing.unlistedFileCount());
        }
        ArrayDeque<Map.Entry<Long, Path>> remainingFiles =
                new ArrayDeque<>(listing.files().tailMap(lastSourceUid, false).entrySet());
        MailboxCommand.Builder command = MailboxCommand.newBuilder().setFolderId(folderId);
        command.getImportMessagesBuilder()
                .setSourceUidValidity(listing.uidValidity())
                .setPreviousSourceUid(lastSourceUid);
        uploadFiles(command, remainingFiles, keywords);
        command.getImportMessagesBuilder().setLastSourceUid(remainingFiles.isEmpty() ? listing.lastUid() : 0);
        MailboxReply reply = client.executeCommand(command);
        if (reply.getNewUidValidity() != listing.uidValidity()) {
            warnings.add("folder=%s could not keep UIDVALIDITY %d and has %d. Clients will download it again."
                    .formatted(folder.name(), listing.uidValidity(), reply.getNewUidValidity()));
        }
        return remainingFiles.isEmpty();
    }

    /**
     * Uploads files concurrently, so that they share group commits, and advances the previous UID of {@code command}.
     */
    private void uploadFiles(
            MailboxCommand.Builder command, ArrayDeque<Map.Entry<Long, Path>> files, Map<Integer, String> keywords)
            throws IOException, InterruptedException {
        MailboxCommand.Import.Builder action = command.getImportMessagesBuilder();
        ArrayDeque<CompletableFuture<Void>> commits = new ArrayDeque<>();
        while (!files.isEmpty() && mayContinue.getAsBoolean()) {
            Path file = files.element().getValue();
            if (!(session.admitRequest(Files.size(file), MAX_LOAD)
                    instanceof Admission.Admitted<Envelope>(Upload<Envelope> upload))) {
                if (commits.isEmpty()) {
                    Thread.sleep(ADMISSION_RETRY_DELAY);
                } else {
                    MessageUploads.awaitCompletion(commits.remove());
                }
                continue;
            }
            long uid = files.remove().getKey();
            try {
                action.addMessagesBuilder()
                        .setFlags(MaildirFolder.parseFlags(file, keywords))
                        .getMessageBuilder()
                        .setUid(uid)
                        .setReceivedEpochSeconds(
                                Files.getLastModifiedTime(file).toInstant().getEpochSecond())
                        .setSizeBytes(uploadFile(file, upload));
            } catch (IOException | RuntimeException failure) {
                upload.abort();
                throw failure;
            }
            commits.add(MessageUploads.commitMessage(upload, client.mailbox(), command));
            action.clearMessages().setPreviousSourceUid(uid);
            messageCount++;
            if (commits.size() == MAX_PENDING_COMMIT_COUNT) {
                MessageUploads.awaitCompletion(commits.remove());
            }
        }
        for (CompletableFuture<Void> commit : commits) {
            MessageUploads.awaitCompletion(commit);
        }
    }

    /** Returns the uploaded size. A file whose first line ends with a bare LF gets CRLF line breaks. */
    private static long uploadFile(Path file, Upload<Envelope> upload) throws IOException {
        long sizeBytes = 0;
        Boolean convertsBreaks = null;
        byte previous = 0;
        try (InputStream stream = Files.newInputStream(file)) {
            for (byte[] chunk = stream.readNBytes(Body.CHUNK_SIZE_BYTES / 4);
                    chunk.length > 0;
                    chunk = stream.readNBytes(Body.CHUNK_SIZE_BYTES / 4)) {
                if (sizeBytes == 0 && isCompressed(chunk)) {
                    throw new IOException(
                            "file=" + file + " is compressed or encrypted; convert the Maildir to plain files first");
                }
                ByteBuffer converted = ByteBuffer.allocate(2 * chunk.length);
                for (byte value : chunk) {
                    if (value == '\n') {
                        convertsBreaks = Objects.requireNonNullElse(convertsBreaks, previous != '\r');
                        if (convertsBreaks && previous != '\r') {
                            converted.put((byte) '\r');
                        }
                    }
                    converted.put(value);
                    previous = value;
                }
                sizeBytes += converted.position();
                MessageUploads.awaitCompletion(upload.writeBody(converted.flip()));
            }
        }
        return sizeBytes;
    }

    /** Recognizes gzip, zstd, bzip2, xz, and Dovecot's LZ4 and encrypted formats. */
    private static boolean isCompressed(byte[] start) {
        return Stream.of("1f8b", "28b52ffd", "425a68", "fd377a58", "446f7665636f742d4c5a34", "43525950544544")
                .anyMatch(java.util.HexFormat.of().formatHex(Arrays.copyOf(start, 11))::startsWith);
    }
}
