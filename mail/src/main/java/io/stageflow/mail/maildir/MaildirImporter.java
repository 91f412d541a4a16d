package io.stageflow.mail.maildir;

import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.mailbox.FolderGuid;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.ImportProgresses;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mailbox.client.ImportCommands;
import io.stageflow.mail.mailbox.client.ImportSession;
import io.stageflow.mail.mailbox.client.ImportedFileClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One call of an import. */
public final class MaildirImporter {
    private final ImportSession session;
    private final MailboxClient client;
    private final BodyReader bodyReader;
    private final ImportOptions options;
    private final BooleanSupplier mayContinue;
    private final List<String> warnings = new ArrayList<>();
    private final ImportRun run;
    private final boolean stopsBetweenFolders;
    private final Set<MaildirFolder> startedFolders = new HashSet<>();

    private boolean canSend;

    /** The mailbox of which the Maildir is an export, or an empty string. */
    private String exportedMailbox = "";

    /** Creates an importer that stops between messages once {@code mayContinue} returns false. */
    public MaildirImporter(
            GraphRuntime<Envelope> runtime, String mailbox, ImportOptions options, BooleanSupplier mayContinue) {
        this(runtime, mailbox, options, mayContinue, null);
    }

    /**
     * If the next call gets the same {@code run}, it skips the finished folders, so this one also stops between them.
     */
    public MaildirImporter(
            GraphRuntime<Envelope> runtime,
            String mailbox,
            ImportOptions options,
            BooleanSupplier mayContinue,
            @Nullable ImportRun run) {
        this.run = run == null ? new ImportRun() : run;
        this.stopsBetweenFolders = run != null;
        this.options = options;
        this.session =
                new ImportSession(runtime.getSource(MailGraph.IMPORT_STAGE, MailGraph.ENVELOPE), mailbox, mayContinue);
        this.client = new MailboxClient(runtime.getKeyedClient(), mailbox);
        this.bodyReader = runtime.getBodyReader();
        this.mayContinue = mayContinue;
    }

    /** Says whether the active script may use redirect and vacation. By default it may not. */
    public MaildirImporter setCanSend(boolean canSend) {
        this.canSend = canSend;
        return this;
    }

    /**
     * Compares all folders, imports their new messages, and then copies the changes of earlier ones. A folder that
     * fails stops no other, but all expunges. The last call then throws, with a description of each omission.
     */
    public TransferProgress importMailbox(Path root) throws IOException, InterruptedException {
        MaildirTree tree = new MaildirTree(root);
        List<MaildirFolder> folders = tree.listFolders(run.errors::add);
        if (Files.exists(tree.getUnfinishedMarker())) {
            throw new IOException(
                    "directory=%s is an unfinished export. Run the export again, or delete file=%s to import what it has."
                            .formatted(root, tree.getUnfinishedMarker()));
        }
        exportedMailbox = String.join("", MaildirFolder.readLines(tree.getExportMarker()));
        ImportTargets targets = new ImportTargets(client, folders);
        if (!run.isApproved) {
            for (MaildirFolder folder : folders) {
                if (!run.comparedFolders.contains(folder)
                        && (!compareFolder(targets, folder) || mustStopAfterFolder())) {
                    return createProgress(/* isComplete= */ false);
                }
            }
            run.matcher = null;
            new ImportApproval(client, options, run).approveRun(warnings::add);
        }
        for (MaildirFolder folder : targets.orderSources(folders)) {
            if (!run.finishedFolders.contains(folder)
                    && (!importFolderOnce(targets, folder) || mustStopAfterFolder())) {
                return createProgress(/* isComplete= */ false);
            }
        }
        for (MaildirFolder folder : folders) {
            Integer folderId = run.resumedFolderIds.get(folder);
            if (folderId == null) {
                continue;
            }
            if (session.getMessageCount() > 0 && !mayContinue.getAsBoolean()) {
                return createProgress(/* isComplete= */ false);
            }
            copyChanges(folder, folderId);
            run.resumedFolderIds.remove(folder);
            if (mustStopAfterFolder()) {
                return createProgress(/* isComplete= */ false);
            }
        }
        for (String name : tree.readSubscriptions()) {
            if (run.subscribedNames.add(name)) {
                client.executeCommand(MailboxCommand.newBuilder().setSubscribe(name));
                if (mustStopAfterFolder()) {
                    return createProgress(/* isComplete= */ false);
                }
            }
        }
        if (run.errors.isEmpty()) {
            reportRemovedFolders(targets);
        }
        new ScriptFiles(root, new FilterClient(client)).importScripts(canSend, warnings::add, run.errors::add);
        TransferProgress progress = createProgress(/* isComplete= */ true);
        if (!run.errors.isEmpty()) {
            run.errors.addAll(warnings);
            progress.queueIdRanges()
                    .forEach(range ->
                            run.errors.add(session.getMessageCount() + " other messages are queued as " + range));
            throw new IOException("The import is incomplete.\n" + String.join("\n", run.errors));
        }
        return progress;
    }

    /** Returns false if the call must end. A folder that fails is not imported. */
    private boolean compareFolder(ImportTargets targets, MaildirFolder folder) throws InterruptedException {
        try {
            UidList uidList = new UidList(folder.directory());
            ImportProgress source = describeSource(folder.name(), uidList);
            Optional<ImportTargets.EarlierImport> earlierImport = targets.findEarlierImport(source, uidList.getGuid());
            if (earlierImport.isPresent()) {
                SourceFolder files = new SourceFolder(folder, options.assumesExpunges());
                SourceComparison comparison = new SourceComparison(
                        folder.name(), earlierImport.get(), openRecords(source), files.uidList.getLastUid());
                if (!comparison.compareFiles(files, this::getMatcher, mayContinue)) {
                    return false;
                }
                run.comparisons.put(folder, comparison);
            } else if (options.uidValidity() == ImportOptions.UidValidity.AUTO && keepsUidValidity(uidList)) {
                run.undecidedNames.add(folder.name());
            }
        } catch (IOException | InvalidPathException | MailboxException failure) {
            run.errors.add("directory=" + folder.directory() + ": " + describeFailure(failure));
            run.finishedFolders.add(folder);
        }
        run.comparedFolders.add(folder);
        return true;
    }

    private MessageMatcher getMatcher() {
        if (run.matcher == null) {
            run.matcher = new MessageMatcher(client, bodyReader);
        }
        return run.matcher;
    }

    private ImportProgress describeSource(String name, UidList uidList) {
        return ImportProgress.newBuilder()
                .setSourceName(name)
                .setSourceUidValidity(uidList.getUidValidity())
                .setSourceId(exportedMailbox.isEmpty() ? uidList.getGuid() : FolderGuid.hashText(exportedMailbox))
                .setSourceGuid(exportedMailbox.isEmpty() ? "" : uidList.getGuid())
                .build();
    }

    /** The record of a folder with a GUID outlasts its rename. */
    private ImportedFileClient openRecords(ImportProgress source) {
        String guid = exportedMailbox.isEmpty() ? source.getSourceId() : source.getSourceGuid();
        return new ImportedFileClient(
                client,
                MessageFiles.hashText(source.getSourceId() + "/"
                        + (guid.isEmpty() ? source.getSourceUidValidity() + "/" + source.getSourceName() : guid)));
    }

    private boolean keepsUidValidity(UidList uidList) {
        return uidList.hasFile()
                && switch (options.uidValidity()) {
                    case AUTO -> exportedMailbox.isEmpty();
                    case KEEP -> true;
                    case NEW -> false;
                };
    }

    private boolean mustStopAfterFolder() {
        return stopsBetweenFolders && !mayContinue.getAsBoolean();
    }

    private static String describeFailure(Exception failure) {
        if (failure instanceof MailboxException rejection) {
            return "rejected with %s. The limits are %d folders, and %d keywords per folder."
                    .formatted(rejection.getMessage(), Folders.MAX_FOLDER_COUNT, Keywords.MAX_COUNT);
        }
        return failure.getClass() == IOException.class ? String.valueOf(failure.getMessage()) : failure.toString();
    }

    private TransferProgress createProgress(boolean isComplete) {
        return new TransferProgress(session.getMessageCount(), isComplete, warnings, session.listQueueIdRanges());
    }

    /** Returns false if the call must end. A failure is added to {@link ImportRun#errors}. */
    private boolean importFolderOnce(ImportTargets targets, MaildirFolder folder)
            throws IOException, InterruptedException {
        if (run.finishedFolders.contains(folder) || !startedFolders.add(folder)) {
            return true;
        }
        try {
            if (!importFolder(targets, folder)) {
                return false;
            }
        } catch (IOException | InvalidPathException | MailboxException failure) {
            run.errors.add("directory=" + folder.directory() + ": " + describeFailure(failure));
            session.awaitCommits();
        }
        run.finishedFolders.add(folder);
        return true;
    }

    /** Returns whether no message remains. */
    private boolean importFolder(ImportTargets targets, MaildirFolder folder) throws IOException, InterruptedException {
        SourceFolder source = new SourceFolder(folder, options.assumesExpunges());
        run.hasSourceFiles |= source.hasFiles();
        // A folder that was renamed in the Maildir must release its former name first.
        Optional<MaildirFolder> renamedFolder = targets.findRenamedSource(folder.name(), source.uidList.getGuid());
        if (renamedFolder.isPresent() && !importFolderOnce(targets, renamedFolder.get())) {
            return false;
        }
        SourceComparison comparison = run.comparisons.get(folder);
        SequenceSet unknownUids = comparison == null ? new SequenceSet() : comparison.unknownUids;
        MailboxCommand.Builder command = prepareTarget(targets, folder.name(), source.uidList, !unknownUids.isEmpty())
                .orElse(null);
        if (command == null) {
            // No message is above the last UID. The pass finds the files that have no UID yet.
            source.visitMessages(source.uidList.getLastUid(), (_, _) -> true);
            source.requireAllListed();
            return true;
        }
        if (source.uidList.isBlank()) {
            source.requireAllListed();
            return true;
        }
        MailboxCommand.Import.Builder action = command.getImportMessagesBuilder();
        boolean isResumed = action.getPreviousSourceUid() > 0;
        if (!unknownUids.isEmpty() && !importUnknownFiles(source, unknownUids, command.build())) {
            return false;
        }
        boolean isComplete = source.visitMessages(action.getPreviousSourceUid(), (uid, file) -> {
            if (file == null) {
                // The later messages must wait, because UIDs ascend.
                throw new IOException(
                        "the file of uid=%d is missing, and Dovecot's index records no expunge. Finish the copy and import again, or pass --assume-expunged."
                                .formatted(uid));
            }
            return commitFile(command, uid, file, source.parseFlags(uid, file));
        });
        session.awaitCommits();
        if (isComplete) {
            source.requireAllListed();
            action.setLastSourceUid(source.uidList.getLastUid());
        }
        long uidValidity = client.executeCommand(command).getNewUidValidity();
        if (!action.getRenewsUidValidity() && uidValidity != action.getSourceUidValidity()) {
            warnings.add("folder=%s could not keep UIDVALIDITY %d and has %d. Clients will download it again."
                    .formatted(folder.name(), action.getSourceUidValidity(), uidValidity));
        }
        if (isResumed) {
            run.resumedFolderIds.put(folder, command.getFolderId());
        }
        return isComplete;
    }

    /** Removes the imported ones from {@code unknownUids}. Returns false if the call must end. */
    private boolean importUnknownFiles(SourceFolder source, SequenceSet unknownUids, MailboxCommand template)
            throws IOException, InterruptedException {
        Long2LongMap uploadedIds = new Long2LongLinkedOpenHashMap();
        boolean isComplete = source.visitSelectedMessages(unknownUids, (uid, file) -> {
            if (file == null) {
                return true;
            }
            MailboxCommand.Builder command = template.toBuilder();
            command.getImportMessagesBuilder().setHasReappearedUids(true).setPreviousSourceUid(uid - 1);
            if (!commitFile(command, uid, file, source.parseFlags(uid, file))) {
                return false;
            }
            uploadedIds.put(uid, MessageFiles.computeFileId(file));
            return true;
        });
        session.awaitCommits();
        Long2LongMap recordedIds =
                new ImportedFileClient(client, template.getImportMessages().getOriginId()).readFileIds();
        for (long uid : uploadedIds.keySet().toLongArray()) {
            if (recordedIds.get(uid) != uploadedIds.get(uid)) {
                throw new IOException("the message of uid=%d was rejected. The limit is %d keywords per folder."
                        .formatted(uid, Keywords.MAX_COUNT));
            }
            unknownUids.removeRange(uid, uid + 1);
        }
        return isComplete;
    }

    /**
     * Creates the folder if needed, and returns the command that continues its import. Returns nothing if a client has
     * deleted the folder and the source has no later or unknown file.
     */
    private Optional<MailboxCommand.Builder> prepareTarget(
            ImportTargets targets, String name, UidList uidList, boolean hasUnknownFiles) throws IOException {
        String guid = uidList.getGuid();
        ImportProgress source = describeSource(name, uidList);
        Optional<FolderEntry> earlierTarget = targets.findFolder(source);
        Optional<ImportProgress> deletedImport =
                earlierTarget.isPresent() ? Optional.empty() : targets.findDeletedImport(source);
        // Clients may have used further UIDs of a deleted folder, and a restored cluster has not retired its value.
        boolean keepsUidValidity = keepsUidValidity(uidList) && deletedImport.isEmpty();
        MailboxCommand.Import.Builder action = MailboxCommand.Import.newBuilder()
                .setSourceName(name)
                .setSourceUidValidity(source.getSourceUidValidity())
                .setSourceId(source.getSourceId())
                .setSourceGuid(source.getSourceGuid())
                .setReservedSourceUid(uidList.getLastUid())
                .setOriginId(openRecords(source).originId())
                .setRenewsUidValidity(!keepsUidValidity);
        if (deletedImport.isPresent()) {
            warnings.add(
                    "folder=%s was deleted here after an earlier import. Its messages of that import are not added again unless you rename its directory."
                            .formatted(name));
            if (!hasUnknownFiles && uidList.getLastUid() <= deletedImport.get().getLastSourceUid()) {
                return Optional.empty();
            }
        } else if (earlierTarget.isEmpty()) {
            earlierTarget = targets.followSourceRename(source, guid, warnings::add);
        }
        String targetName = earlierTarget.map(FolderEntry::getName).orElse(name);
        if (!targetName.equals(name)) {
            warnings.add(
                    "folder=%s is imported into folder=%s, as it was before a rename.".formatted(name, targetName));
        }
        if (earlierTarget.isEmpty() && client.findFolder(name).isEmpty()) {
            client.executeCommand(MailboxCommand.newBuilder()
                    .setCreateFolder(name)
                    .setProposedUidValidity(keepsUidValidity ? uidList.getUidValidity() : 0));
        }
        int folderId = earlierTarget
                .map(FolderEntry::getFolderId)
                .orElseGet(() -> client.findFolderId(name, MailboxReply.Status.NO_SUCH_TARGET));
        run.targetFolderIds.add(folderId);
        MailboxReply target = client.peekState(folderId);
        if (deletedImport.isPresent() && target.getState().getSourceUidValidity() == 0) {
            client.executeCommand(MailboxCommand.newBuilder()
                    .setFolderId(folderId)
                    .setUidValidityFloor(source.getSourceUidValidity()));
            client.executeCommand(ImportCommands.createReplacement(folderId, target.getState(), deletedImport.get()));
            target = client.peekState(folderId);
        }
        FolderState state = target.getState();
        if (earlierTarget.isEmpty()
                && targets.hasOtherSource(ImportProgresses.getProgress(state), source)
                && !uidList.isBlank()) {
            throw new IOException(
                    "the import cannot resume, because folder=%s was imported from another Maildir, or this one had no dovecot-uidlist and has changed. Move its files to a folder with a new name to import them all."
                            .formatted(name));
        }
        if (options.uidValidity() != ImportOptions.UidValidity.NEW
                && state.getSourceUidValidity() >= target.getUidValidity()) {
            // Only an explicit option overrides the value that an earlier run has chosen.
            action.setRenewsUidValidity(false);
        }
        return Optional.of(MessageUploads.createCommand(folderId, targetName, target)
                .setImportMessages(action.setPreviousSourceUid(state.getLastSourceUid())));
    }

    private void copyChanges(MaildirFolder folder, int folderId) throws IOException, InterruptedException {
        SourceFolder source = new SourceFolder(folder, options.assumesExpunges());
        SourceComparison comparison = run.comparisons.get(folder);
        // A message that has left its folder during this run may be in one that was imported before that.
        SequenceSet retainedUids =
                comparison == null ? SequenceSets.createRange(1, Long.MAX_VALUE) : comparison.listedUids;
        SourceChanges changes = new SourceChanges(client, folderId, source, retainedUids);
        changes.applyFlags();
        long expungeCount = changes.countExpunges();
        if (run.errors.isEmpty() && (run.hasSourceFiles || expungeCount == 0)) {
            changes.applyExpunges(openRecords(describeSource(folder.name(), source.uidList)));
            if (expungeCount > 0) {
                warnings.add("folder=%s: expunged %d messages that have left the Maildir."
                        .formatted(folder.name(), expungeCount));
            }
        } else if (expungeCount > 0) {
            // Without any file, the old server's mailbox was probably emptied after the migration.
            run.errors.add(
                    run.hasSourceFiles
                            ? "folder=%s keeps %d messages that have left it, because they may be in a folder that has failed."
                                    .formatted(folder.name(), expungeCount)
                            : "The Maildir has no message left, so folder=%s keeps its messages."
                                    .formatted(folder.name()));
        }
    }

    private void reportRemovedFolders(ImportTargets targets) {
        for (FolderEntry folder : targets.listImportedFolders()) {
            if (!run.targetFolderIds.contains(folder.getFolderId())) {
                warnings.add("folder=%s is from an earlier import and not in this Maildir. It is kept."
                        .formatted(folder.getName()));
            }
        }
    }

    /** Returns false if the call must end. */
    private boolean commitFile(MailboxCommand.Builder command, long uid, Path file, FlagSet flags)
            throws IOException, InterruptedException {
        StoredMessage message = StoredMessage.newBuilder()
                .setUid(uid)
                .setReceivedEpochSeconds(ExportedFolder.readReceivedEpochSeconds(file))
                .setSizeBytes(Files.size(file))
                .build();
        return session.commitMessage(
                command,
                MailboxCommand.Append.newBuilder()
                        .setMessage(message)
                        .setFlags(flags)
                        .setFileId(MessageFiles.computeFileId(file))
                        .build(),
                upload -> MessageFiles.readContent(
                        file, chunk -> MessageUploads.awaitCompletion(upload.writeBody(chunk))));
    }
}
