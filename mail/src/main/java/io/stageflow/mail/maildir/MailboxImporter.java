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
import io.stageflow.mail.maildir.ImportSource.Folder;
import io.stageflow.mail.maildir.ImportSource.Identity;
import io.stageflow.mail.maildir.ImportSource.Listing;
import io.stageflow.mail.maildir.MissingImports.MissingImport;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.SpecialUse;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One call of an import. */
public final class MailboxImporter {
    private final ImportSession session;
    private final MailboxClient client;
    private final BodyReader bodyReader;
    private final ImportOptions options;
    private final BooleanSupplier mayContinue;
    private final List<String> warnings = new ArrayList<>();
    private final ImportRun run;
    private final boolean stopsBetweenFolders;
    private final Set<Folder> startedFolders = new HashSet<>();

    private boolean canSend;

    /** The mailbox of which the source is an export, or an empty string. */
    private String exportedMailbox = "";

    /** Creates an importer that stops between messages once {@code mayContinue} returns false. */
    public MailboxImporter(
            GraphRuntime<Envelope> runtime, String mailbox, ImportOptions options, BooleanSupplier mayContinue) {
        this(runtime, mailbox, options, mayContinue, null);
    }

    /**
     * If the next call gets the same {@code run}, it skips the finished folders, so this one also stops between them.
     */
    public MailboxImporter(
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
    public MailboxImporter setCanSend(boolean canSend) {
        this.canSend = canSend;
        return this;
    }

    /** Imports the Maildir in {@code root}. */
    public TransferProgress importMailbox(Path root) throws IOException, InterruptedException {
        return importMailbox(new MaildirSource(root, options.assumesExpunges()));
    }

    /**
     * Compares all folders, imports their new messages, and then copies the changes of earlier ones. A folder that
     * fails stops no other, but all expunges. The last call then throws, with a description of each omission.
     */
    public TransferProgress importMailbox(ImportSource source) throws IOException, InterruptedException {
        List<Folder> folders = source.listFolders(warnings::add, run.errors::add);
        exportedMailbox = source.readExportedMailbox();
        ImportTargets targets = new ImportTargets(client, folders, folder -> readGuid(source, folder));
        MissingImports missingImports = new MissingImports(client);
        if (!run.isApproved) {
            for (Folder folder : folders) {
                if (!run.comparedFolders.contains(folder)
                        && (!compareFolder(source, targets, folder) || mustStopAfterFolder())) {
                    return createProgress(/* isComplete= */ false);
                }
            }
            // A message that a comparison has missed may have moved to a folder that was created meanwhile.
            if (!Set.copyOf(folders).containsAll(source.listFolders(_ -> {}, run.errors::add))) {
                return createProgress(/* isComplete= */ false);
            }
            findMissingImports(source, targets, missingImports, folders);
            run.matcher = null;
            new ImportApproval(client, options, run).approveRun(warnings::add);
            run.approvedFolders = folders;
        }
        requireApprovedFolders(folders);
        for (Folder folder : targets.orderSources(folders)) {
            if (!run.finishedFolders.contains(folder)
                    && (!importFolderOnce(source, targets, folder) || mustStopAfterFolder())) {
                return createProgress(/* isComplete= */ false);
            }
        }
        for (Folder folder : folders) {
            Integer folderId = run.resumedFolderIds.get(folder);
            if (folderId == null) {
                continue;
            }
            if (session.getMessageCount() > 0 && !mayContinue.getAsBoolean()) {
                return createProgress(/* isComplete= */ false);
            }
            try {
                copyChanges(openListing(source, folder), folder, folderId);
            } catch (IOException failure) {
                addError(folder, failure);
            }
            run.resumedFolderIds.remove(folder);
            if (mustStopAfterFolder()) {
                return createProgress(/* isComplete= */ false);
            }
        }
        for (String name : source.readSubscriptions()) {
            if (run.subscribedNames.add(name)) {
                client.executeCommand(MailboxCommand.newBuilder().setSubscribe(name));
                if (mustStopAfterFolder()) {
                    return createProgress(/* isComplete= */ false);
                }
            }
        }
        source.getSpecialUses().forEach(this::assignSpecialUse);
        applyMissingFolderDecision(missingImports);
        source.importScripts(new FilterClient(client), canSend, warnings::add, run.errors::add);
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

    /** A folder that has left the list between two calls may be in it under a name that was never compared. */
    private void requireApprovedFolders(List<Folder> folders) throws IOException {
        Set<Folder> listedFolders = Set.copyOf(folders);
        for (Folder folder : run.approvedFolders) {
            if (!listedFolders.contains(folder)) {
                throw new IOException(folder.location() + " was renamed or deleted during this run. Import again.");
            }
        }
    }

    /** Sets {@link ImportRun#missingImports} to those that could make this run omit, duplicate or expunge mail. */
    private void findMissingImports(
            ImportSource source, ImportTargets targets, MissingImports missingImports, List<Folder> folders)
            throws IOException, InterruptedException {
        List<MissingImport> imports = targets.listMissingImports(folders.stream()
                .flatMap(folder -> run.matchedFolderIds.getOrDefault(folder, Set.of()).stream())
                .collect(Collectors.toSet()));
        missingImports.deleteObsoleteDecisions(imports);
        boolean hasNewFolder = !run.comparisons.keySet().containsAll(folders);
        run.missingImports.clear();
        run.decidedImports.clear();
        for (MissingImport missing : imports) {
            if (missingImports.isDecided(missing)) {
                run.decidedImports.add(missing);
            } else if (source.permitsAmbiguousFolders()) {
                if (!missing.isDeleted() && hasMovedMessage(source, folders, missing)) {
                    run.missingImports.add(missing);
                } else if (!missing.isDeleted()) {
                    reportKeptFolder(missing);
                }
            } else if (!missing.isDeleted() || hasNewFolder) {
                run.missingImports.add(missing);
            } else {
                // Both sides have deleted the folder.
                missingImports.recordDecision(missing);
            }
        }
    }

    /** Whether this run would add a message of {@code missing} to another folder, or an interrupted one has. */
    private boolean hasMovedMessage(ImportSource source, List<Folder> folders, MissingImport missing)
            throws IOException, InterruptedException {
        for (Folder folder : folders) {
            if (run.finishedFolders.contains(folder) || folder.name().equals(missing.name())) {
                continue;
            }
            SourceComparison comparison = run.comparisons.get(folder);
            long previousUid = comparison == null || options.missingFolders() == ImportOptions.MissingFolders.EXPUNGE
                    ? 0
                    : comparison.getLastImportedUid();
            if (!openListing(source, folder)
                    .visitMessages(
                            previousUid,
                            (_, file) -> file == null || !getMatcher().hasCopy(missing.folderId(), file))) {
                return true;
            }
        }
        return false;
    }

    private void applyMissingFolderDecision(MissingImports missingImports) {
        for (MissingImport missing : run.missingImports) {
            if (!missing.isDeleted() && options.missingFolders() == ImportOptions.MissingFolders.KEEP) {
                reportKeptFolder(missing);
            } else if (!missing.isDeleted()
                    && !applyExpunges(
                            SourceChanges.createRemoval(client, missing.folderId()),
                            missing.name(),
                            missing.progress())) {
                continue;
            }
            missingImports.recordDecision(missing);
        }
        run.missingImports.clear();
    }

    /** Returns false if the call must end. A folder that fails is not imported. */
    private boolean compareFolder(ImportSource source, ImportTargets targets, Folder folder)
            throws InterruptedException {
        run.matchedFolderIds.put(folder, targets.listFolderIds(folder.name(), _ -> true));
        try {
            Identity identity = recordIdentity(folder, source.readIdentity(folder));
            ImportProgress origin = describeSource(folder.name(), identity);
            Optional<ImportTargets.EarlierImport> earlierImport = targets.findEarlierImport(origin, identity.guid());
            if (earlierImport.isPresent()) {
                run.matchedFolderIds.put(folder, Set.of(earlierImport.get().folderId()));
                Listing listing = openListing(source, folder);
                SourceComparison comparison = new SourceComparison(
                        folder.name(),
                        earlierImport.get(),
                        openRecords(origin),
                        listing.getIdentity().lastUid());
                if (!comparison.compareFiles(listing, this::getMatcher, mayContinue)) {
                    return false;
                }
                run.comparisons.put(folder, comparison);
            } else {
                if (!source.permitsAmbiguousFolders()) {
                    targets.requireSameUidValidity(origin);
                }
                run.matchedFolderIds.put(
                        folder,
                        targets.listFolderIds(folder.name(), progress -> !targets.hasOtherSource(progress, origin)));
                if (source.isVirtual(folder)) {
                    run.virtualNames.add(folder.name());
                }
                if (options.uidValidity() == ImportOptions.UidValidity.AUTO && keepsUidValidity(identity)) {
                    run.undecidedNames.add(folder.name());
                }
            }
        } catch (IOException | InvalidPathException | MailboxException failure) {
            addError(folder, failure);
            run.finishedFolders.add(folder);
        }
        run.comparedFolders.add(folder);
        return true;
    }

    private void addError(Folder folder, Exception failure) {
        run.errors.add(folder.location() + ": " + describeFailure(failure));
    }

    private String readGuid(ImportSource source, Folder folder) throws IOException {
        Identity identity = run.identities.get(folder);
        return (identity == null ? source.readIdentity(folder) : identity).guid();
    }

    private Listing openListing(ImportSource source, Folder folder) throws IOException {
        Listing listing = source.openListing(folder);
        recordIdentity(folder, listing.getIdentity());
        return listing;
    }

    /** Fails if the comparison of {@code folder} no longer applies to it. */
    private Identity recordIdentity(Folder folder, Identity identity) throws IOException {
        Identity previous = run.identities.put(folder, identity);
        if (previous != null
                && !previous.isBlank()
                && (previous.uidValidity() != identity.uidValidity()
                        || !previous.guid().equals(identity.guid())
                        || previous.lastUid() > identity.lastUid())) {
            throw new IOException("it was replaced or went backwards during this run, from %s to %s. Import again."
                    .formatted(previous, identity));
        }
        return identity;
    }

    private MessageMatcher getMatcher() {
        if (run.matcher == null) {
            run.matcher = new MessageMatcher(client, bodyReader);
        }
        return run.matcher;
    }

    private ImportProgress describeSource(String name, Identity identity) {
        return ImportProgress.newBuilder()
                .setSourceName(name)
                .setSourceUidValidity(identity.uidValidity())
                .setSourceId(exportedMailbox.isEmpty() ? identity.guid() : FolderGuid.hashText(exportedMailbox))
                .setSourceGuid(exportedMailbox.isEmpty() ? "" : identity.guid())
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

    private boolean keepsUidValidity(Identity identity) {
        return identity.hasAssignedUids()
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
        return failure.getClass() == IOException.class || failure instanceof ImportSource.RejectedException
                ? String.valueOf(failure.getMessage())
                : failure.toString();
    }

    private TransferProgress createProgress(boolean isComplete) {
        return new TransferProgress(session.getMessageCount(), isComplete, warnings, session.listQueueIdRanges());
    }

    /** Returns false if the call must end. A failure is added to {@link ImportRun#errors}. */
    private boolean importFolderOnce(ImportSource source, ImportTargets targets, Folder folder)
            throws IOException, InterruptedException {
        if (run.finishedFolders.contains(folder) || !startedFolders.add(folder)) {
            return true;
        }
        try {
            if (!importFolder(source, targets, folder)) {
                return false;
            }
        } catch (IOException | InvalidPathException | MailboxException failure) {
            addError(folder, failure);
            session.awaitCommits();
        }
        run.finishedFolders.add(folder);
        return true;
    }

    /** Returns whether no message remains. */
    private boolean importFolder(ImportSource source, ImportTargets targets, Folder folder)
            throws IOException, InterruptedException {
        Listing listing = openListing(source, folder);
        Identity identity = listing.getIdentity();
        run.hasSourceMessages |= listing.hasMessages();
        // A folder that was renamed in the source must release its former name first.
        Optional<Folder> renamedFolder = targets.findRenamedSource(folder.name(), identity.guid());
        if (renamedFolder.isPresent() && !importFolderOnce(source, targets, renamedFolder.get())) {
            return false;
        }
        SourceComparison comparison = run.comparisons.get(folder);
        SequenceSet unknownUids = comparison == null ? new SequenceSet() : comparison.unknownUids;
        MailboxCommand.Builder command = prepareTarget(source, targets, folder, identity, !unknownUids.isEmpty())
                .orElse(null);
        if (command == null) {
            // No message is above the last UID. The pass finds the files that have no UID yet.
            listing.visitMessages(identity.lastUid(), (_, _) -> true);
            listing.requireAllListed();
            return true;
        }
        if (identity.isBlank()) {
            listing.requireAllListed();
            return true;
        }
        MailboxCommand.Import.Builder action = command.getImportMessagesBuilder();
        boolean isResumed = action.getPreviousSourceUid() > 0;
        if (!unknownUids.isEmpty() && !importUnknownFiles(listing, unknownUids, command.build())) {
            return false;
        }
        boolean isComplete = listing.visitMessages(action.getPreviousSourceUid(), (uid, file) -> {
            if (file == null) {
                // The later messages must wait, because UIDs ascend.
                throw new IOException(
                        "the file of uid=%d is missing, and Dovecot's index records no expunge. Finish the copy and import again, or pass --assume-expunged."
                                .formatted(uid));
            }
            return commitMessage(command, uid, file);
        });
        session.awaitCommits();
        if (isComplete) {
            listing.requireAllListed();
            action.setLastSourceUid(identity.lastUid());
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
    private boolean importUnknownFiles(Listing listing, SequenceSet unknownUids, MailboxCommand template)
            throws IOException, InterruptedException {
        Long2LongMap uploadedIds = new Long2LongLinkedOpenHashMap();
        boolean isComplete = listing.visitSelectedMessages(unknownUids, (uid, file) -> {
            if (file == null) {
                return true;
            }
            MailboxCommand.Builder command = template.toBuilder();
            command.getImportMessagesBuilder().setHasReappearedUids(true).setPreviousSourceUid(uid - 1);
            if (!commitMessage(command, uid, file)) {
                return false;
            }
            uploadedIds.put(uid, file.computeId());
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
            ImportSource source, ImportTargets targets, Folder folder, Identity identity, boolean hasUnknownFiles)
            throws IOException {
        String name = folder.name();
        String guid = identity.guid();
        ImportProgress origin = describeSource(name, identity);
        Optional<FolderEntry> earlierTarget = targets.findFolder(origin);
        Optional<ImportProgress> deletedImport =
                earlierTarget.isPresent() ? Optional.empty() : targets.findDeletedImport(origin);
        // Clients may have used further UIDs of a deleted folder, and a restored cluster has not retired its value.
        boolean keepsUidValidity = keepsUidValidity(identity) && deletedImport.isEmpty();
        MailboxCommand.Import.Builder action = MailboxCommand.Import.newBuilder()
                .setSourceName(name)
                .setSourceUidValidity(origin.getSourceUidValidity())
                .setSourceId(origin.getSourceId())
                .setSourceGuid(origin.getSourceGuid())
                .setReservedSourceUid(identity.lastUid())
                .setOriginId(openRecords(origin).originId())
                .setRenewsUidValidity(!keepsUidValidity);
        if (deletedImport.isPresent()) {
            warnings.add(
                    "folder=%s was deleted here after an earlier import. Its messages of that import are not added again unless you rename its directory."
                            .formatted(name));
            if (!hasUnknownFiles && identity.lastUid() <= deletedImport.get().getLastSourceUid()) {
                return Optional.empty();
            }
        } else if (earlierTarget.isEmpty()) {
            earlierTarget = targets.followSourceRename(origin, guid, warnings::add);
        }
        if (earlierTarget.isEmpty()
                && Stream.concat(run.missingImports.stream(), run.decidedImports.stream())
                        .anyMatch(missing ->
                                !missing.isDeleted() && missing.name().equals(name))) {
            targets.resolveNameConflict(origin, warnings::add);
        }
        String targetName = earlierTarget.map(FolderEntry::getName).orElse(name);
        if (!targetName.equals(name)) {
            warnings.add(
                    "folder=%s is imported into folder=%s, as it was before a rename.".formatted(name, targetName));
        }
        if (earlierTarget.isEmpty() && client.findFolder(name).isEmpty()) {
            client.executeCommand(MailboxCommand.newBuilder()
                    .setCreateFolder(name)
                    .setProposedUidValidity(keepsUidValidity ? identity.uidValidity() : 0));
        }
        int folderId = earlierTarget
                .map(FolderEntry::getFolderId)
                .orElseGet(() -> client.findFolderId(name, MailboxReply.Status.NO_SUCH_TARGET));
        run.targetFolderIds.put(folder, folderId);
        MailboxReply target = client.peekState(folderId);
        if (deletedImport.isPresent() && target.getState().getSourceUidValidity() == 0) {
            client.executeCommand(MailboxCommand.newBuilder()
                    .setFolderId(folderId)
                    .setUidValidityFloor(origin.getSourceUidValidity()));
            client.executeCommand(ImportCommands.createReplacement(folderId, target.getState(), deletedImport.get()));
            target = client.peekState(folderId);
        }
        FolderState state = target.getState();
        if (earlierTarget.isEmpty()
                && targets.hasOtherSource(ImportProgresses.getProgress(state), origin)
                && !identity.isBlank()) {
            throw new IOException("the import cannot resume, because folder=%s was imported from %s"
                    .formatted(name, source.describeOtherSource()));
        }
        if (options.uidValidity() != ImportOptions.UidValidity.NEW
                && state.getSourceUidValidity() >= target.getUidValidity()) {
            // Only an explicit option overrides the value that an earlier run has chosen.
            action.setRenewsUidValidity(false);
        }
        return Optional.of(MessageUploads.createCommand(folderId, targetName, target)
                .setImportMessages(action.setPreviousSourceUid(state.getLastSourceUid())));
    }

    private void copyChanges(Listing listing, Folder folder, int folderId) throws IOException, InterruptedException {
        SourceComparison comparison = run.comparisons.get(folder);
        // A message that has left its folder during this run may be in one that was imported before that.
        SequenceSet retainedUids =
                comparison == null ? SequenceSets.createRange(1, Long.MAX_VALUE) : comparison.listedUids;
        SourceChanges changes = new SourceChanges(client, folderId, listing, retainedUids);
        changes.applyFlags();
        applyExpunges(changes, folder.name(), describeSource(folder.name(), listing.getIdentity()));
    }

    /** Returns false if the expunges must wait for a later run. */
    private boolean applyExpunges(SourceChanges changes, String name, ImportProgress origin) {
        long expungeCount = changes.countExpunges();
        if (run.errors.isEmpty() && (run.hasSourceMessages || expungeCount == 0)) {
            changes.applyExpunges(openRecords(origin));
            if (expungeCount > 0) {
                warnings.add(
                        "folder=%s: expunged %d messages that have left the source.".formatted(name, expungeCount));
            }
            return true;
        }
        if (expungeCount > 0) {
            // Without any file, the old server's mailbox was probably emptied after the migration.
            run.errors.add(
                    run.hasSourceMessages
                            ? "folder=%s keeps %d messages that have left it, because they may be in a folder that has failed."
                                    .formatted(name, expungeCount)
                            : "The source has no message left, so folder=%s keeps its messages.".formatted(name));
        }
        return false;
    }

    private void assignSpecialUse(String attribute, Folder folder) {
        Integer folderId = run.targetFolderIds.get(folder);
        if (folderId == null) {
            return;
        }
        try {
            client.executeCommand(MailboxCommand.newBuilder()
                    .setSetSpecialUse(
                            SpecialUse.newBuilder().setAttribute(attribute).setFolderId(folderId)));
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.UNSUPPORTED) {
                throw rejection;
            }
            warnings.add("folder=%s gets %s from an import once all nodes are upgraded."
                    .formatted(folder.name(), attribute));
        }
    }

    private void reportKeptFolder(MissingImport missing) {
        warnings.add(
                "folder=%s is from an earlier import and not in this source. It is kept.".formatted(missing.name()));
    }

    /** Returns false if the call must end. */
    private boolean commitMessage(MailboxCommand.Builder command, long uid, ImportSource.Message message)
            throws IOException, InterruptedException {
        return session.commitMessage(
                command,
                MailboxCommand.Append.newBuilder()
                        .setMessage(message.readMetadata().toBuilder().setUid(uid))
                        .setFlags(message.parseFlags())
                        .setFileId(message.computeId())
                        .build(),
                upload -> message.readContent(chunk -> MessageUploads.awaitCompletion(upload.writeBody(chunk))));
    }
}
