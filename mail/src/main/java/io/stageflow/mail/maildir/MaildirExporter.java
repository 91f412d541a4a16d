package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;

/** One call of an export. Only the owner of the node's process can read the directories that it creates. */
public final class MaildirExporter {
    private static final int READ_AHEAD_COUNT = 16;
    private static final String BASE_NAME_SUFFIX = ".stageflow";

    private final BodyReader bodyReader;
    private final MailboxClient client;
    private final BooleanSupplier mayContinue;
    private long messageCount;
    private long lostCount;

    /** Creates an exporter that stops between batches once {@code mayContinue} returns false. */
    public MaildirExporter(GraphRuntime<Envelope> runtime, String mailbox, BooleanSupplier mayContinue) {
        this.bodyReader = runtime.getBodyReader();
        this.client = new MailboxClient(runtime.getKeyedClient(), mailbox);
        this.mayContinue = mayContinue;
    }

    /** Writes the messages that {@code root} lacks, updates the flags of the others, and deletes the expunged ones. */
    public TransferProgress exportMailbox(Path root) throws IOException {
        claimDirectory(root);
        FolderCatalog catalog = client.readCatalog();
        Set<Path> exportedDirectories = new HashSet<>();
        for (FolderEntry entry : Folders.listFolders(catalog)) {
            MaildirFolder folder = MaildirFolder.resolveFolder(root, entry.getName());
            exportedDirectories.add(folder.directory());
            if (!exportFolder(entry.getFolderId(), folder)) {
                return new TransferProgress(messageCount, false);
            }
        }
        for (MaildirFolder folder : MaildirFolder.listFolders(root)) {
            if (!exportedDirectories.contains(folder.directory())
                    && deleteUnlistedFiles(new MessageFileIndex(folder.directory()))) {
                IOUtils.rm(folder.directory());
            }
        }
        Files.write(
                root.resolve(MaildirFolder.SUBSCRIPTIONS_FILE),
                MaildirFolder.formatSubscriptions(Folders.listSubscriptions(catalog)));
        syncFileSystem(root);
        if (lostCount > 0) {
            throw new IOException(lostCount
                    + " messages are permanently lost, or were expunged during the export. All others are in directory="
                    + root);
        }
        return new TransferProgress(messageCount, true);
    }

    /** One syncfs(2) costs far less than an fsync per message. */
    private static void syncFileSystem(Path root) throws IOException {
        Process process = new ProcessBuilder("sync", "-f", root.toAbsolutePath().toString()).start();
        String error = new String(process.getErrorStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(error.strip());
        }
    }

    /** Deletes the unlisted files that an earlier export wrote. Returns false if files of another program remain. */
    private static boolean deleteUnlistedFiles(MessageFileIndex files) throws IOException {
        AtomicBoolean hasForeignFiles = new AtomicBoolean();
        files.visitUnlistedFiles((baseName, file) -> {
            if (!baseName.endsWith(BASE_NAME_SUFFIX)) {
                hasForeignFiles.set(true);
            } else if (files.wasScanned(baseName)) {
                Files.delete(file);
            }
        });
        return !hasForeignFiles.get();
    }

    private void claimDirectory(Path root) throws IOException {
        Path marker = root.resolve("stageflow-export");
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        Files.createDirectories(root, PosixFilePermissions.asFileAttribute(ownerOnly));
        try (Stream<Path> children = Files.list(root)) {
            // A crash may have left an empty directory or an empty marker.
            if (children.allMatch(marker::equals) && marker.toFile().length() == 0) {
                Files.setPosixFilePermissions(root, ownerOnly);
                IOUtils.fsync(Files.writeString(marker, client.mailbox()), false);
                IOUtils.fsync(root, true);
            }
        }
        if (!Files.exists(marker) || !Files.readString(marker).equals(client.mailbox())) {
            throw new IOException("directory=" + root + " exists and is not an earlier export of this mailbox");
        }
    }

    private boolean exportFolder(int folderId, MaildirFolder folder) throws IOException {
        for (String name : List.of("cur", "new", "tmp")) {
            Files.createDirectories(folder.directory().resolve(name));
        }
        SequenceSet uids = client.readUids(folderId);
        MailboxReply reply = client.readState(folderId);
        Path temporaryFile = folder.directory().resolve("tmp", UidList.FILE_NAME);
        try (Writer uidList = Files.newBufferedWriter(temporaryFile)) {
            uidList.write(
                    "3 V" + reply.getUidValidity() + " N" + (reply.getState().getLastUid() + 1) + "\n");
            if (!exportMessages(folderId, folder, uids, uidList)) {
                return false;
            }
        }
        Files.move(temporaryFile, folder.directory().resolve(UidList.FILE_NAME), StandardCopyOption.REPLACE_EXISTING);
        List<String> keywords = client.readState(folderId).getState().getKeywordsList();
        Files.write(
                folder.directory().resolve(MaildirFolder.KEYWORDS_FILE),
                keywords.stream()
                        .limit(MaildirFolder.MAX_KEYWORD_COUNT)
                        .map(keyword -> keywords.indexOf(keyword) + " " + keyword)
                        .toList());
        return true;
    }

    private boolean exportMessages(int folderId, MaildirFolder folder, SequenceSet uids, Writer uidList)
            throws IOException {
        MessageFileIndex existingFiles = new MessageFileIndex(folder.directory());
        for (var batches = MailboxClient.splitBatches(uids).iterator(); batches.hasNext(); ) {
            if (messageCount > 0 && !mayContinue.getAsBoolean()) {
                return false;
            }
            MailboxReply reply = client.readMessages(folderId, batches.next());
            List<Map.Entry<Path, StoredMessage>> missingFiles = new ArrayList<>();
            for (StoredMessage message : reply.getMessagesList()) {
                if (message.getKeywordMask() >>> MaildirFolder.MAX_KEYWORD_COUNT != 0) {
                    throw new IOException("folder=" + folder.name() + " uses more than the "
                            + MaildirFolder.MAX_KEYWORD_COUNT + " keywords that a Maildir can hold");
                }
                String baseName = message.getReceivedEpochSeconds() + ".V" + reply.getUidValidity() + "U"
                        + message.getUid() + BASE_NAME_SUFFIX;
                existingFiles.markListed(baseName);
                Path file = folder.directory().resolve("cur", baseName + MaildirFolder.formatFlags(message));
                uidList.write(message.getUid() + " :" + baseName + "\n");
                Path existingFile = existingFiles.findFile(baseName);
                if (existingFile != null && !existingFile.equals(file)) {
                    Files.move(existingFile, file);
                }
                // A power loss may have truncated a file of an earlier run.
                if (existingFile == null || Files.size(file) != message.getSizeBytes()) {
                    missingFiles.add(Map.entry(file, message));
                }
            }
            writeFiles(missingFiles, folder.directory().resolve("tmp", "message"));
        }
        deleteUnlistedFiles(existingFiles);
        return true;
    }

    private void writeFiles(List<Map.Entry<Path, StoredMessage>> files, Path temporaryFile) throws IOException {
        ArrayDeque<CompletableFuture<Body>> bodies = new ArrayDeque<>();
        var unopenedFiles = files.iterator();
        for (Map.Entry<Path, StoredMessage> file : files) {
            while (bodies.size() < READ_AHEAD_COUNT && unopenedFiles.hasNext()) {
                bodies.add(bodyReader.openBody(
                        MailboxStage.getBodyReference(unopenedFiles.next().getValue()), Priority.DEFERRED));
            }
            try (InputStream content = new SequenceInputStream(
                    file.getValue().getHeaderPrefix().newInput(),
                    bodies.remove().join().openStream())) {
                Files.copy(content, temporaryFile, StandardCopyOption.REPLACE_EXISTING);
            } catch (CompletionException | UnavailableException failure) {
                if (!UnavailableException.isPermanentLoss(failure)) {
                    throw failure;
                }
                lostCount++;
                continue;
            }
            Files.setLastModifiedTime(
                    temporaryFile,
                    FileTime.from(Instant.ofEpochSecond(file.getValue().getReceivedEpochSeconds())));
            Files.move(temporaryFile, file.getKey(), StandardCopyOption.REPLACE_EXISTING);
            messageCount++;
        }
    }
}
