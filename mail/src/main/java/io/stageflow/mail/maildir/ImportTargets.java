package io.stageflow.mail.maildir;

import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.ImportProgresses;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.ImportCommands;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.maildir.ImportSource.Folder;
import io.stageflow.mail.maildir.MissingImports.MissingImport;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds what earlier imports made of each folder of a source, although it has since been renamed on either side, or
 * deleted here.
 */
final class ImportTargets {
    /** {@code folderId} is 0 if a client has deleted the folder. */
    record EarlierImport(int folderId, long lastSourceUid) {}

    interface GuidReader {
        String readGuid(Folder source) throws IOException;
    }

    private final MailboxClient client;
    private final GuidReader guidReader;
    private final Map<String, Folder> sourcesByName = new HashMap<>();
    private final Map<FolderEntry, ImportProgress> progressByFolder = new LinkedHashMap<>();
    private final Map<Folder, String> guidsBySource = new HashMap<>();
    /** The folders that lacked the name of their source before this call, whose renames move subfolders too. */
    private final Set<Integer> idsWithOtherNames;

    private List<ImportProgress> deletedImports = List.of();

    ImportTargets(MailboxClient client, List<Folder> sources, GuidReader guidReader) {
        this.client = client;
        this.guidReader = guidReader;
        sources.forEach(source -> sourcesByName.put(source.name(), source));
        readProgress();
        idsWithOtherNames = progressByFolder.entrySet().stream()
                .filter(entry ->
                        !entry.getKey().getName().equals(entry.getValue().getSourceName()))
                .map(entry -> entry.getKey().getFolderId())
                .collect(Collectors.toSet());
    }

    /** Returns the progress from which an import of {@code source} would continue. It renames nothing. */
    Optional<EarlierImport> findEarlierImport(ImportProgress source, String guid) throws IOException {
        Optional<FolderEntry> folder = findFolder(source);
        Optional<ImportProgress> deletedImport = findDeletedImport(source);
        if (folder.isEmpty() && deletedImport.isPresent()) {
            return Optional.of(new EarlierImport(0, deletedImport.get().getLastSourceUid()));
        }
        if (folder.isEmpty()) {
            folder = findFolderOfFormerName(source, guid);
        }
        return folder.or(() -> progressByFolder.entrySet().stream()
                        .filter(entry -> entry.getKey().getName().equals(source.getSourceName())
                                && hasSameOrigin(entry.getValue(), source)
                                && !hasOtherSource(entry.getValue(), source))
                        .map(Map.Entry::getKey)
                        .findFirst())
                .map(found -> new EarlierImport(
                        found.getFolderId(),
                        Objects.requireNonNull(progressByFolder.get(found)).getLastSourceUid()));
    }

    /**
     * Fails if {@code source}, which has no earlier import, has the GUID of one. Both would share a record of files.
     */
    void requireSameUidValidity(ImportProgress source) throws IOException {
        for (Map.Entry<FolderEntry, ImportProgress> entry : progressByFolder.entrySet()) {
            ImportProgress progress = entry.getValue();
            if (progress.getLastSourceUid() > 0
                    && progress.getSourceUidValidity() != source.getSourceUidValidity()
                    && containsGuid(progress, source.getSourceId())) {
                throw new IOException(
                        "its UIDVALIDITY has changed from %d to %d since the import into folder=%s, so its UIDs no longer identify those messages. To import it anew, delete that folder here, or for INBOX and Junk the mailbox."
                                .formatted(
                                        progress.getSourceUidValidity(),
                                        source.getSourceUidValidity(),
                                        entry.getKey().getName()));
            }
        }
    }

    /** Returns the ids of the folders that have imported from a folder named {@code sourceName}. */
    Set<Integer> listFolderIds(String sourceName, Predicate<ImportProgress> filter) {
        return progressByFolder.entrySet().stream()
                .filter(entry -> getSourceName(entry).equals(sourceName) && filter.test(entry.getValue()))
                .map(entry -> entry.getKey().getFolderId())
                .collect(Collectors.toSet());
    }

    /**
     * Returns the imported folders outside {@code matchedFolderIds}, and the deleted ones whose source name is gone.
     */
    List<MissingImport> listMissingImports(Set<Integer> matchedFolderIds) {
        return Stream.concat(
                        progressByFolder.entrySet().stream()
                                .filter(entry -> !matchedFolderIds.contains(
                                        entry.getKey().getFolderId()))
                                .map(entry -> new MissingImport(
                                        entry.getKey().getFolderId(),
                                        entry.getKey().getName(),
                                        entry.getValue())),
                        deletedImports.stream()
                                .filter(progress -> progress.getLastSourceUid() > 0
                                        && !sourcesByName.containsKey(progress.getSourceName()))
                                .map(progress -> new MissingImport(0, progress.getSourceName(), progress)))
                .toList();
    }

    private Optional<FolderEntry> findFolderOfFormerName(ImportProgress source, String guid) throws IOException {
        for (Map.Entry<FolderEntry, ImportProgress> entry : progressByFolder.entrySet()) {
            if (containsGuid(entry.getValue(), guid)
                    && hasSameOrigin(entry.getValue(), source)
                    && !hasGuid(getSourceName(entry), guid)) {
                return Optional.of(entry.getKey());
            }
        }
        return Optional.empty();
    }

    /** Returns the folder that has imported from the folder of {@code source}'s name. */
    Optional<FolderEntry> findFolder(ImportProgress source) {
        return progressByFolder.entrySet().stream()
                .filter(entry -> hasSameOrigin(entry.getValue(), source)
                        && getSourceName(entry).equals(source.getSourceName()))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Returns the progress of that folder, if a client has deleted it. */
    Optional<ImportProgress> findDeletedImport(ImportProgress source) {
        return deletedImports.stream()
                .filter(progress -> hasSameOrigin(progress, source)
                        && progress.getSourceName().equals(source.getSourceName()))
                .max(Comparator.comparingLong(ImportProgress::getLastSourceUid));
    }

    /**
     * Returns the folder that has imported from {@code source} under an earlier name. It takes the new name unless a
     * client has chosen another one. Only a GUID identifies a folder: several can have one UIDVALIDITY.
     */
    Optional<FolderEntry> followSourceRename(ImportProgress source, String guid, Consumer<String> onWarning)
            throws IOException {
        FolderEntry folder = findFolderOfFormerName(source, guid).orElse(null);
        if (folder == null) {
            return Optional.empty();
        }
        if (folder.equals(Folders.JUNK) && !source.getSourceName().equals(folder.getName())) {
            return Optional.of(moveImportFromJunk(source.getSourceName()));
        }
        if (idsWithOtherNames.contains(folder.getFolderId())
                || folder.equals(Folders.INBOX)
                || folder.getName().equals(source.getSourceName())) {
            return Optional.of(folder);
        }
        String newName = resolveNameConflict(source, onWarning);
        MailboxCommand.Rename.Builder rename = MailboxCommand.Rename.newBuilder()
                .setName(folder.getName())
                .setNewName(newName)
                .setExcludesDescendants(!newName.equals(source.getSourceName()) || hasUnmovedDescendant(folder));
        if (!tryRename(rename) && !tryRename(rename.setExcludesDescendants(true))) {
            // Before stage version 3, a rename always includes the descendants.
            return Optional.of(folder);
        }
        readProgress();
        return Optional.of(folder.toBuilder().setName(newName).build());
    }

    /**
     * Returns an unused name for the renamed {@code source}, whose former name may have a retention period. An imported
     * folder whose source has left the name releases it. If another folder has it, the result has a suffix.
     */
    String resolveNameConflict(ImportProgress source, Consumer<String> onWarning) {
        String name = source.getSourceName();
        FolderEntry conflictingFolder = client.findFolder(name).orElse(null);
        if (conflictingFolder == null) {
            return name;
        }
        ImportProgress progress = progressByFolder.get(conflictingFolder);
        if (progress != null
                && !idsWithOtherNames.contains(conflictingFolder.getFolderId())
                && !List.of(Folders.INBOX, Folders.JUNK).contains(conflictingFolder)) {
            String unusedName = findUnusedName(name, progress.getSourceUidValidity());
            if (tryRename(MailboxCommand.Rename.newBuilder()
                    .setName(name)
                    .setNewName(unusedName)
                    .setExcludesDescendants(true))) {
                onWarning.accept(
                        "folder=%s was renamed to folder=%s, because another folder of the source has taken its name."
                                .formatted(name, unusedName));
                readProgress();
                return name;
            }
        }
        return findUnusedName(name, source.getSourceUidValidity());
    }

    private String findUnusedName(String name, long firstSuffix) {
        for (long suffix = firstSuffix; ; suffix++) {
            String candidate = Folders.shortenName(name + "-" + suffix);
            if (client.findFolder(candidate).isEmpty()) {
                return candidate;
            }
        }
    }

    private boolean hasUnmovedDescendant(FolderEntry parent) {
        return progressByFolder.entrySet().stream().anyMatch(entry -> {
            Folder source = sourcesByName.get(entry.getKey().getName());
            return source != null
                    && source.name().startsWith(parent.getName() + "/")
                    && containsGuid(entry.getValue(), guidsBySource.computeIfAbsent(source, this::readGuid));
        });
    }

    /** Returns false if a new name is taken. */
    private boolean tryRename(MailboxCommand.Rename.Builder rename) {
        try {
            client.executeCommand(MailboxCommand.newBuilder().setRenameFolder(rename));
            return true;
        } catch (MailboxException rejection) {
            if (rejection.getStatus() != MailboxReply.Status.FOLDER_EXISTS) {
                throw rejection;
            }
            return false;
        }
    }

    /** Junk cannot be renamed, so its imported messages and its progress move to the folder {@code name}. */
    private FolderEntry moveImportFromJunk(String name) throws IOException {
        int junkId = Folders.JUNK.getFolderId();
        FolderState junk = client.peekState(junkId).getState();
        ImportProgress progress = ImportProgresses.getProgress(junk);
        // Fails before any change if the stage version cannot replace a progress.
        client.executeCommand(ImportCommands.createReplacement(junkId, junk, progress));
        if (client.findFolder(name).isEmpty()) {
            client.executeCommand(MailboxCommand.newBuilder().setCreateFolder(name));
        }
        int targetId = client.findFolderId(name, MailboxReply.Status.NO_SUCH_TARGET);
        FolderState target = client.peekState(targetId).getState();
        if (target.getSourceUidValidity() != 0
                || !target.getRestoredSourceName().isEmpty()) {
            throw new IOException(
                    "it was imported as Junk, and folder=%s has another source. Rename that folder.".formatted(name));
        }
        FolderUids.splitBatches(client.readUids(junkId))
                .forEach(uids -> client.executeCommand(MailboxCommand.newBuilder()
                        .setFolderId(junkId)
                        .setIsFromImport(true)
                        .addAllUids(uids)
                        .setMoveToFolderId(targetId)));
        client.executeCommand(ImportCommands.createReplacement(
                targetId, target, progress.toBuilder().setSourceName(name).build()));
        client.executeCommand(ImportCommands.createReplacement(junkId, junk, ImportProgress.getDefaultInstance()));
        readProgress();
        return FolderEntry.newBuilder().setName(name).setFolderId(targetId).build();
    }

    /** Returns {@code sources} with the renamed ones first, because a rename would also move new subfolders. */
    List<Folder> orderSources(List<Folder> sources) {
        Map<Boolean, List<Folder>> sourcesByIsRenamed =
                sources.stream().collect(Collectors.partitioningBy(this::isRenamed));
        return Stream.of(true, false)
                .flatMap(isRenamed -> sourcesByIsRenamed.getOrDefault(isRenamed, List.of()).stream())
                .toList();
    }

    private boolean isRenamed(Folder source) {
        return progressByFolder.entrySet().stream()
                .anyMatch(entry -> !getSourceName(entry).equals(source.name())
                        && containsGuid(entry.getValue(), guidsBySource.computeIfAbsent(source, this::readGuid)));
    }

    /** Returns the source of the mailbox's folder {@code name}, unless that is the one with {@code guid}. */
    Optional<Folder> findRenamedSource(String name, String guid) {
        return progressByFolder.entrySet().stream()
                .filter(entry -> entry.getKey().getName().equals(name))
                .map(Map.Entry::getValue)
                .filter(progress -> !progress.getSourceId().isEmpty() && !containsGuid(progress, guid))
                .flatMap(progress -> sourcesByName.values().stream()
                        .filter(source ->
                                containsGuid(progress, guidsBySource.computeIfAbsent(source, this::readGuid))))
                .findFirst();
    }

    private static boolean containsGuid(ImportProgress progress, String guid) {
        return !guid.isEmpty()
                && (progress.getSourceId().equals(guid)
                        || progress.getSourceGuid().equals(guid));
    }

    private String readGuid(Folder source) {
        try {
            return guidReader.readGuid(source);
        } catch (IOException _) {
            // The import of that folder reports the failure.
            return "";
        }
    }

    /** Whether a folder with {@code progress} belongs to another source, or to another folder of this one. */
    boolean hasOtherSource(ImportProgress progress, ImportProgress source) {
        return progress.getSourceUidValidity() != 0
                && !(ImportProgresses.isEmptyImport(progress, source.getSourceName())
                        && progress.getSourceId().equals(source.getSourceId()))
                && (!hasSameOrigin(progress, source)
                        || (!progress.getSourceName().equals(source.getSourceName())
                                && sourcesByName.containsKey(progress.getSourceName())));
    }

    private void readProgress() {
        MailboxReply catalog = client.runQuery(ImportCommands.createCatalogQuery());
        deletedImports = catalog.getDeletedImportsList();
        progressByFolder.clear();
        for (FolderEntry folder : Folders.listFolders(catalog.getCatalog())) {
            try {
                ImportProgress progress = ImportProgresses.getProgress(
                        client.peekState(folder.getFolderId()).getState());
                if (progress.getSourceUidValidity() != 0) {
                    progressByFolder.put(folder, progress);
                }
            } catch (MailboxException rejection) {
                if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER) {
                    throw rejection;
                }
                // A client has just deleted the folder, so its progress is now among the deleted imports.
                readProgress();
                return;
            }
        }
    }

    private boolean hasGuid(String sourceName, String guid) throws IOException {
        Folder source = sourcesByName.get(sourceName);
        return source != null && guidReader.readGuid(source).equals(guid);
    }

    /** Earlier versions of the stage recorded no name. */
    private static String getSourceName(Map.Entry<FolderEntry, ImportProgress> entry) {
        String name = entry.getValue().getSourceName();
        return name.isEmpty() ? entry.getKey().getName() : name;
    }

    /** Only the GUID of an export proves that the UIDs under another UIDVALIDITY are the same. */
    private static boolean hasSameOrigin(ImportProgress progress, ImportProgress source) {
        return (progress.getSourceUidValidity() == source.getSourceUidValidity()
                        || containsGuid(progress, source.getSourceGuid()))
                && (progress.getSourceId().isEmpty() || progress.getSourceId().equals(source.getSourceId()));
    }
}
