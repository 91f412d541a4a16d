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
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of an import. It uses only the lower half of the node's admission window, so inbound mail comes first. */
public final class MaildirImporter {
    private static final double MAX_LOAD = 0.5;
    private static final int MAX_PENDING_COMMIT_COUNT = 1024;
    private static final Duration ADMISSION_RETRY_DELAY = Duration.ofMillis(20);

    private final SourceSession<Envelope> session;
    private final MailboxClient client;
    private final BooleanSupplier mayContinue;
    private final List<String> warnings = new ArrayList<>();
    private final Map<String, Integer> unlistedFileCounts = new TreeMap<>();
    private final ArrayDeque<CompletableFuture<String>> pendingCommits = new ArrayDeque<>();
    private long messageCount;
    private @Nullable String firstQueueId;
    private String lastQueueId = "";

    /** Creates an importer that stops between messages once {@code mayContinue} returns false. */
    public MaildirImporter(GraphRuntime<Envelope> runtime, String mailbox, BooleanSupplier mayContinue) {
        this.session = runtime.getSource().openSession();
        this.client = new MailboxClient(runtime.getKeyedClient(), mailbox);
        this.mayContinue = mayContinue;
    }

    public TransferProgress importMailbox(Path root) throws IOException, InterruptedException {
        for (MaildirFolder folder : MaildirFolder.listFolders(root)) {
            try {
                if (!importFolder(folder)) {
                    return createProgress(/* isComplete= */ false);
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
        return createProgress(/* isComplete= */ true);
    }

    private TransferProgress createProgress(boolean isComplete) {
        return new TransferProgress(
                messageCount,
                isComplete,
                warnings,
                firstQueueId == null ? List.of() : List.of(firstQueueId + " to " + lastQueueId));
    }

    private boolean importFolder(MaildirFolder folder) throws IOException, InterruptedException {
        UidList uidList = new UidList(folder.directory());
        if (Folders.findFolder(client.readCatalog(), folder.name()).isEmpty()) {
            client.executeCommand(MailboxCommand.newBuilder().setCreateFolder(folder.name()));
        }
        int folderId = client.findFolderId(folder.name(), MailboxReply.Status.NO_SUCH_TARGET);
        MailboxReply target = client.readState(folderId);
        FolderState state = target.getState();
        if (state.getSourceUidValidity() != 0 && state.getSourceUidValidity() != uidList.getUidValidity()) {
            throw new IOException(
                    "The import of directory=%s cannot resume: its uidValidity=%d differs from the imported uidValidity=%d. It is another Maildir, or it had no dovecot-uidlist and has changed. Move its files to a folder with a new name to import them all."
                            .formatted(folder.directory(), uidList.getUidValidity(), state.getSourceUidValidity()));
        }
        MailboxCommand.Builder command = MessageUploads.createCommand(folderId, folder.name(), target);
        command.getImportMessagesBuilder()
                .setSourceUidValidity(uidList.getUidValidity())
                .setPreviousSourceUid(state.getLastSourceUid());
        boolean isComplete = uploadFiles(folder, uidList, command);
        awaitCommits(0);
        command.getImportMessagesBuilder().setLastSourceUid(isComplete ? uidList.getLastUid() : 0);
        MailboxReply reply = client.executeCommand(command);
        if (reply.getNewUidValidity() != uidList.getUidValidity()) {
            warnings.add("folder=%s could not keep UIDVALIDITY %d and has %d. Clients will download it again."
                    .formatted(folder.name(), uidList.getUidValidity(), reply.getNewUidValidity()));
        }
        return isComplete;
    }

    /** Uploads the files after the previous UID of {@code command}, and advances it. Returns whether none remains. */
    private boolean uploadFiles(MaildirFolder folder, UidList uidList, MailboxCommand.Builder command)
            throws IOException, InterruptedException {
        Map<Integer, String> keywords = folder.readKeywords();
        // The list was read first, so a concurrent delivery is an unlisted file and not an expunged UID.
        MessageFileIndex files = new MessageFileIndex(folder.directory());
        MessageFileIndex rescannedFiles = null;
        MailboxCommand.Import.Builder action = command.getImportMessagesBuilder();
        long lastAbsentUid = 0;
        try (Stream<UidList.Entry> stream = uidList.streamEntries()) {
            Iterator<UidList.Entry> entries = stream.iterator();
            while (entries.hasNext()) {
                UidList.Entry entry = entries.next();
                files.markListed(entry.baseName());
                if (entry.uid() <= action.getPreviousSourceUid()) {
                    continue;
                }
                Path file = files.findFile(entry.baseName());
                if (file == null) {
                    // A flag change renames a file, and one scan can miss it.
                    if (rescannedFiles == null || rescannedFiles.isRenamed(entry.baseName())) {
                        rescannedFiles = new MessageFileIndex(folder.directory());
                    }
                    file = rescannedFiles.findFile(entry.baseName());
                }
                if (file == null) {
                    lastAbsentUid = entry.uid();
                } else if (!commitFile(command, entry.uid(), file, keywords)) {
                    return false;
                }
            }
        } finally {
            if (lastAbsentUid > 0) {
                warnings.add(
                        "folder=%s: dovecot-uidlist names absent files, up to uid=%d. They count as expunged, and no later run imports them."
                                .formatted(folder.name(), lastAbsentUid));
            }
        }
        files.visitUnlistedFiles((_, _) -> unlistedFileCounts.merge(folder.name(), 1, Integer::sum));
        return true;
    }

    /** Returns false if the call must end. Commits run concurrently, so that they share an fsync. */
    private boolean commitFile(MailboxCommand.Builder command, long uid, Path file, Map<Integer, String> keywords)
            throws IOException, InterruptedException {
        while (mayContinue.getAsBoolean()) {
            if (session.admitRequest(Files.size(file), MAX_LOAD)
                    instanceof Admission.Admitted<Envelope>(Upload<Envelope> upload)) {
                MailboxCommand.Import.Builder action = command.getImportMessagesBuilder();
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
                pendingCommits.add(MessageUploads.commitMessage(upload, client.mailbox(), command));
                action.clearMessages().setPreviousSourceUid(uid);
                messageCount++;
                awaitCommits(MAX_PENDING_COMMIT_COUNT);
                return true;
            }
            if (pendingCommits.isEmpty()) {
                Thread.sleep(ADMISSION_RETRY_DELAY);
            } else {
                awaitCommits(pendingCommits.size() - 1);
            }
        }
        return false;
    }

    private void awaitCommits(int maxPendingCount) throws IOException {
        while (pendingCommits.size() > maxPendingCount) {
            lastQueueId = MessageUploads.awaitCompletion(pendingCommits.remove());
            firstQueueId = Objects.requireNonNullElse(firstQueueId, lastQueueId);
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
                .anyMatch(HexFormat.of().formatHex(Arrays.copyOf(start, 11))::startsWith);
    }
}
