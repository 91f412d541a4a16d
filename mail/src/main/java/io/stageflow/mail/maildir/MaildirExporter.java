package io.stageflow.mail.maildir;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderGuid;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** One call of an export. Only the owner of the node's process can read the directories that it creates. */
public final class MaildirExporter {
    private static final int READ_AHEAD_COUNT = 16;
    private static final int MAX_PASS_COUNT = 10;

    /** The directories that calls of this process write. A call outlives a command that was interrupted. */
    private static final Set<Path> ACTIVE_ROOTS = ConcurrentHashMap.newKeySet();

    private static final Duration ACTIVE_ROOT_POLL_INTERVAL = Duration.ofMillis(100);

    private final BodyReader bodyReader;
    private final MailboxClient client;
    private final boolean deletesObsoleteFiles;
    private final BooleanSupplier mayContinue;
    private final Set<String> warnings = new LinkedHashSet<>();
    private final ExportRun run;
    private final boolean stopsBetweenFolders;
    private long messageCount;

    /**
     * Creates an exporter that stops between batches once {@code mayContinue} returns false.
     *
     * @param deletesObsoleteFiles whether to delete the messages and folders of earlier runs that the mailbox has lost
     */
    public MaildirExporter(
            GraphRuntime<Envelope> runtime, String mailbox, boolean deletesObsoleteFiles, BooleanSupplier mayContinue) {
        this(runtime, mailbox, deletesObsoleteFiles, mayContinue, null);
    }

    /**
     * If the next call gets the same {@code run}, it skips the finished folders, so this one also stops between them.
     */
    public MaildirExporter(
            GraphRuntime<Envelope> runtime,
            String mailbox,
            boolean deletesObsoleteFiles,
            BooleanSupplier mayContinue,
            @Nullable ExportRun run) {
        this.run = run == null ? new ExportRun() : run;
        this.stopsBetweenFolders = run != null;
        this.bodyReader = runtime.getBodyReader();
        this.client = new MailboxClient(runtime.getKeyedClient(), mailbox);
        this.deletesObsoleteFiles = deletesObsoleteFiles;
        this.mayContinue = mayContinue;
    }

    /**
     * Writes the messages that {@code root} lacks, and updates the flags of the others. A pass can miss a message that
     * moves between folders, so passes repeat until no message has left a folder during one.
     */
    public TransferProgress exportMailbox(Path root) throws IOException {
        while (!ACTIVE_ROOTS.add(root)) {
            if (!mayContinue.getAsBoolean()) {
                return new TransferProgress(0, false, List.of(), List.of());
            }
            LockSupport.parkNanos(ACTIVE_ROOT_POLL_INTERVAL.toNanos());
        }
        try {
            return runPasses(root);
        } finally {
            ACTIVE_ROOTS.remove(root);
        }
    }

    private TransferProgress runPasses(Path root) throws IOException {
        MaildirTree tree = new MaildirTree(root);
        claimDirectory(tree);
        Map<FolderEntry, MailboxReply> previousStates = Map.of();
        Map<FolderEntry, MailboxReply> states = readStates();
        for (int passCount = 0; !countRemovals(states).equals(countRemovals(previousStates)); passCount++) {
            if (passCount == MAX_PASS_COUNT) {
                throw new IOException("Clients moved or expunged messages during each of passCount=" + passCount
                        + " passes, so some may be missing. Run the export again.");
            }
            if (!exportChangedFolders(tree, states)) {
                return new TransferProgress(messageCount, false, List.copyOf(warnings), List.of());
            }
            previousStates = states;
            states = readStates();
        }
        if (deletesObsoleteFiles) {
            deleteOtherFolders(tree, states.keySet());
        }
        tree.writeSubscriptions(Folders.listSubscriptions(client.readCatalog()));
        List<String> errors =
                new ArrayList<>(new ScriptFiles(root, new FilterClient(client)).exportScripts(deletesObsoleteFiles));
        FileSystemSync.syncFileSystem(root);
        Files.deleteIfExists(tree.getUnfinishedMarker());
        IOUtils.fsync(root, true);
        run.errorsByFolder.keySet().retainAll(states.keySet());
        run.errorsByFolder.values().forEach(errors::addAll);
        if (!errors.isEmpty()) {
            throw new IOException(String.join("\n", errors) + "\nEverything else is in directory=" + root);
        }
        return new TransferProgress(messageCount, true, List.copyOf(warnings), List.of());
    }

    /**
     * Returns false if the call must end. Finished folders come last, so that those that clients keep changing cannot
     * take all the time of each call.
     */
    private boolean exportChangedFolders(MaildirTree tree, Map<FolderEntry, MailboxReply> states) throws IOException {
        run.exportedStates.keySet().retainAll(states.keySet());
        for (Map.Entry<FolderEntry, MailboxReply> entry : states.entrySet().stream()
                .filter(entry -> !Objects.equals(entry.getValue(), run.exportedStates.get(entry.getKey())))
                .sorted(Comparator.comparing(entry -> run.errorsByFolder.containsKey(entry.getKey())))
                .toList()) {
            boolean isFirstVisit = !run.errorsByFolder.containsKey(entry.getKey());
            if (!exportFolder(tree, entry.getKey(), entry.getValue())
                    || (stopsBetweenFolders && isFirstVisit && !mayContinue.getAsBoolean())) {
                return false;
            }
        }
        return true;
    }

    private Map<FolderEntry, MailboxReply> readStates() {
        Map<FolderEntry, MailboxReply> states = new LinkedHashMap<>();
        for (FolderEntry folder : Folders.listFolders(client.readCatalog())) {
            try {
                states.put(folder, client.readState(folder.getFolderId()));
            } catch (MailboxException rejection) {
                if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER) {
                    throw rejection;
                }
                // A client has deleted the folder, possibly after it moved the messages to a new one.
                return readStates();
            }
        }
        return states;
    }

    /** Returns the UIDVALIDITY of each folder, and the number of UIDs that have left it. */
    private static Map<FolderEntry, List<Long>> countRemovals(Map<FolderEntry, MailboxReply> states) {
        Map<FolderEntry, List<Long>> counts = new HashMap<>();
        states.forEach((folder, reply) -> counts.put(
                folder,
                List.of(
                        reply.getUidValidity(),
                        reply.getState().getLastUid() - reply.getState().getMessageCount())));
        return counts;
    }

    private static void deleteOtherFolders(MaildirTree tree, Set<FolderEntry> folders) throws IOException {
        Set<String> names = folders.stream()
                .map(FolderEntry::getName)
                .map(Folders::normalizeInbox)
                .collect(Collectors.toSet());
        for (MaildirFolder folder : tree.listFolders(_ -> {})) {
            if (!names.contains(folder.name()) && new ExportedFolder(folder, 0).deleteObsoleteFiles()) {
                IOUtils.rm(folder.directory());
            }
        }
    }

    private void claimDirectory(MaildirTree tree) throws IOException {
        Path root = tree.root();
        Path marker = tree.getExportMarker();
        Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
        Files.createDirectories(root, PosixFilePermissions.asFileAttribute(ownerOnly));
        try (Stream<Path> children = Files.list(root)) {
            // A crash may have left an empty directory or an empty marker.
            if (children.allMatch(Set.of(marker, tree.getUnfinishedMarker())::contains)
                    && marker.toFile().length() == 0) {
                Files.setPosixFilePermissions(root, ownerOnly);
                Files.write(tree.getUnfinishedMarker(), new byte[0]);
                IOUtils.fsync(Files.writeString(marker, client.mailbox()), false);
                IOUtils.fsync(root, true);
            }
        }
        if (!Files.exists(marker) || !Files.readString(marker).equals(client.mailbox())) {
            throw new IOException("directory=" + root + " exists and is not an earlier export of this mailbox");
        }
    }

    /** Returns false if the call must end. */
    private boolean exportFolder(MaildirTree tree, FolderEntry entry, MailboxReply state) throws IOException {
        MaildirFolder folder = tree.createFolder(entry.getName(), warnings::add);
        ExportedFolder files = new ExportedFolder(folder, state.getUidValidity());
        MailboxClient folderClient = new MailboxClient(client.keyedClient(), client.mailbox(), state.getUidValidity());
        Map<String, Long> omittedCountsByReason = new TreeMap<>();
        try {
            SequenceSet uids = folderClient.readUids(entry.getFolderId());
            for (var batches = FolderUids.splitBatches(uids).iterator(); batches.hasNext(); ) {
                if (messageCount > 0 && !mayContinue.getAsBoolean()) {
                    return false;
                }
                MailboxReply reply = folderClient.readMessages(entry.getFolderId(), batches.next());
                writeFiles(
                        listMissingFiles(files, reply),
                        folder.directory().resolve("tmp", "message"),
                        omittedCountsByReason);
            }
            if (deletesObsoleteFiles) {
                files.deleteObsoleteFiles();
            }
            files.writeUidList(
                    state.getState().getLastUid() - state.getState().getUidBase(),
                    FolderGuid.computeGuid(
                            client.mailbox(), entry.getFolderId(), state.getUidValidity(), state.getState()),
                    tree,
                    warnings::add);
            if (files.hasOmittedKeywords() && files.removeUnusedKeywords()) {
                return exportFolder(tree, entry, state);
            }
            run.exportedStates.put(entry, state);
        } catch (MailboxException _) {
            // The folder was deleted or has another UIDVALIDITY, so another pass follows.
        }
        List<String> errors = new ArrayList<>();
        omittedCountsByReason.forEach((reason, count) ->
                errors.add("folder=%s: %d messages are %s.".formatted(folder.name(), count, reason)));
        if (files.hasOmittedKeywords()) {
            errors.add("folder=%s: its files lack the keywords beyond the %d that a Maildir can hold."
                    .formatted(folder.name(), MaildirFolder.MAX_KEYWORD_COUNT));
        }
        run.errorsByFolder.put(entry, errors);
        return true;
    }

    private static List<Map.Entry<Path, StoredMessage>> listMissingFiles(ExportedFolder files, MailboxReply reply)
            throws IOException {
        List<Map.Entry<Path, StoredMessage>> missingFiles = new ArrayList<>();
        for (StoredMessage message : reply.getMessagesList()) {
            Path file = files.prepareFile(reply.getState(), message);
            // A power loss may have truncated a file of an earlier run.
            if (!Files.exists(file) || Files.size(file) != message.getSizeBytes()) {
                missingFiles.add(Map.entry(file, message));
            }
        }
        return missingFiles;
    }

    /** Counts the messages without a readable body in {@code omittedCountsByReason}. */
    private void writeFiles(
            List<Map.Entry<Path, StoredMessage>> files, Path temporaryFile, Map<String, Long> omittedCountsByReason)
            throws IOException {
        ArrayDeque<CompletableFuture<Body>> bodies = new ArrayDeque<>();
        var unopenedFiles = files.iterator();
        for (Map.Entry<Path, StoredMessage> file : files) {
            while (bodies.size() < READ_AHEAD_COUNT && unopenedFiles.hasNext()) {
                bodies.add(bodyReader.openBody(
                        StoredMessages.getBodyReference(unopenedFiles.next().getValue()), Priority.DEFERRED));
            }
            try (InputStream content =
                    MessageFiles.openContent(file.getValue(), bodies.remove().join())) {
                Files.copy(content, temporaryFile, StandardCopyOption.REPLACE_EXISTING);
            } catch (CompletionException | UnavailableException failure) {
                if (!BodyUnreadableException.isUnreadableOrLost(failure)) {
                    throw failure;
                }
                omittedCountsByReason.merge(
                        UnavailableException.isPermanentLoss(failure)
                                ? "permanently lost"
                                : "unreadable because of a disk error; export again after it ends",
                        1L,
                        Long::sum);
                continue;
            }
            FileTime receivedTime =
                    FileTime.from(Instant.ofEpochSecond(file.getValue().getReceivedEpochSeconds()));
            if (!Files.getLastModifiedTime(Files.setLastModifiedTime(temporaryFile, receivedTime))
                    .equals(receivedTime)) {
                warnings.add(
                        "directory=%s has dates that no modification time can hold. Dovecot shows other dates, and an import restores them."
                                .formatted(file.getKey().getParent()));
            }
            Files.move(temporaryFile, file.getKey(), StandardCopyOption.REPLACE_EXISTING);
            messageCount++;
        }
    }
}
