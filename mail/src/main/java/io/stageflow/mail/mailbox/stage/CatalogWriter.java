package io.stageflow.mail.mailbox.stage;

import static io.stageflow.mail.proto.MailboxReply.Status.NO_SUCH_FOLDER;

import io.stageflow.core.graph.KeyedState;
import io.stageflow.mail.mailbox.FolderGuid;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SpecialUses;
import io.stageflow.mail.mailbox.stage.CatalogStore.NameRange;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.SpecialUse;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Creates, deletes, renames and subscribes folders during one call of the stage. A folder that leaves a name retires
 * its UIDVALIDITY there, and the next folder of that name has a greater one (I15).
 */
record CatalogWriter(KeyedState state, long epochSeconds) {
    /** Bounds the entries of retired values. Names that share one can only cause a needless change of UIDVALIDITY. */
    private static final int NAME_HASH_MASK = (1 << 20) - 1;

    /** A folder keeps its own or its source's value if that exceeds {@code storedValue}. A new value exceeds both. */
    private record RetiredValue(long storedValue, long maxLostValue) {}

    void applyCommand(MailboxCommand command, MailboxReply.Builder reply) {
        switch (command.getActionCase()) {
            case CREATE_FOLDER -> createFolder(command.getCreateFolder(), command.getProposedUidValidity());
            case DELETE_FOLDER -> deleteFolder(command, reply);
            case RENAME_FOLDER -> renameFolder(command, reply);
            case SUBSCRIBE -> setSubscription(command.getSubscribe(), true);
            case UNSUBSCRIBE -> setSubscription(command.getUnsubscribe(), false);
            case SET_SPECIAL_USE -> setSpecialUse(command.getSetSpecialUse());
            case SET_DELETED_IMPORT -> ImportRecords.setDeletedImport(state, command.getSetDeletedImport());
            case SET_IMPORTED_FILES -> ImportedFileTable.setFiles(state, command.getSetImportedFiles());
            case CLEAR_IMPORTED_FILES -> reply.setIsIncomplete(ImportedFileTable.deletePage(state));
            case CONTINUE_TRANSFER -> new RecordedTransfers(state, epochSeconds).continueTransfer(reply);
            default -> throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
    }

    void createFolder(String name, long proposedUidValidity) {
        FolderCatalog catalog = CatalogStore.readExcerpt(state, NameRange.ofName(name));
        FolderCatalog.Builder extended = CatalogChanges.addFolder(catalog, name).toBuilder();
        int folderId = extended.getFoldersList().getLast().getFolderId();
        state.put(MailboxLayout.FOLDER.createKey(folderId, 0), new byte[0]);
        if (state.getStageVersion() > 1) {
            extended.setHasTimedUidValidity(catalog.getHasTimedUidValidity() || catalog.getCreatedCount() == 0);
            FolderWriter writer = openFolder(folderId);
            RetiredValue retired = readRetiredValue(catalog, name);
            writer.uidValidity.assignValue(
                    FolderUidValidity.canAdoptValue(retired.storedValue(), proposedUidValidity)
                            ? retired.storedValue()
                            : retired.maxLostValue(),
                    proposedUidValidity,
                    epochSeconds);
            writer.saveFolder();
        }
        CatalogStore.writeExcerpt(state, catalog, extended.build());
    }

    private void deleteFolder(MailboxCommand command, MailboxReply.Builder reply) {
        String name = command.getDeleteFolder();
        FolderCatalog catalog = CatalogStore.readExcerpt(state, NameRange.ofName(name));
        FolderEntry folder = Folders.requireDeletable(catalog, name);
        FolderWriter writer = openFolder(folder.getFolderId());
        RecordedTransfers.requireNoTransfer(writer.folder);
        if (command.getDeletedFolderId() != 0 && CommandConditions.isInEffect(state)) {
            if (command.getDeletedFolderId() != folder.getFolderId()) {
                throw new MailboxException(NO_SUCH_FOLDER);
            }
            new MessageCopies(state).expungeMessages(writer, writer.messageTable.readBatch(command.getUidsList()));
            writer.folder.setDeletionBatchCount(writer.folder.getDeletionBatchCount() + 1);
            writer.saveFolder();
            if (writer.folder.getMessageCount() > 0) {
                reply.setIsIncomplete(true);
                return;
            }
        }
        List<Long> absentUidDeltas =
                AbsentSourceUids.readUids(state, folder.getFolderId()).toDeltas();
        writer.deleteFolder();
        ImportRecords.recordDeletion(state, writer.folder, name, absentUidDeltas);
        if (state.getStageVersion() > 1) {
            retireValue(catalog, name, writer.uidValidity.getValue());
        }
        CatalogStore.writeExcerpt(state, catalog, CatalogChanges.removeFolder(catalog, folder));
    }

    private void renameFolder(MailboxCommand command, MailboxReply.Builder reply) {
        String name = command.getRenameFolder().getName();
        String newName = command.getRenameFolder().getNewName();
        FolderCatalog catalog = CatalogStore.readExcerpt(
                state,
                NameRange.ofName(name),
                NameRange.ofDescendants(name),
                NameRange.ofName(newName),
                NameRange.ofDescendants(newName));
        FolderCatalog renamed = CatalogChanges.renameFolder(
                catalog,
                name,
                newName,
                command.getRenameFolder().getExcludesDescendants() && ImportRecords.isInEffect(state));
        if (state.getStageVersion() == 1) {
            CatalogStore.writeExcerpt(state, catalog, renamed);
            return;
        }
        Map<String, FolderWriter> writersByOldName = new LinkedHashMap<>();
        Map<String, FolderWriter> writersByNewName = new LinkedHashMap<>();
        for (int index = 0; index < catalog.getFoldersCount(); index++) {
            FolderEntry folder = catalog.getFolders(index);
            if (!folder.equals(renamed.getFolders(index))) {
                FolderWriter writer = openFolder(folder.getFolderId());
                writersByOldName.put(folder.getName(), writer);
                writersByNewName.put(renamed.getFolders(index).getName(), writer);
            }
        }
        long deletionBatchCount = writersByOldName.values().stream()
                .mapToLong(writer -> writer.folder.getDeletionBatchCount())
                .sum();
        if (deletionBatchCount != 0) {
            if (deletionBatchCount != command.getStalledDeletionBatchCount()) {
                // The rename would make the deletion fail after it has expunged messages.
                reply.setDeletionBatchCount(deletionBatchCount);
                return;
            }
            for (FolderWriter writer : writersByOldName.values()) {
                writer.folder.clearDeletionBatchCount();
                writer.saveFolder();
            }
        }
        CatalogStore.writeExcerpt(state, catalog, renamed);
        // One folder can take the name that another leaves, so all old names are retired first.
        writersByOldName.forEach(
                (folderName, writer) -> retireValue(catalog, folderName, writer.uidValidity.getValue()));
        writersByNewName.forEach((folderName, writer) -> {
            RetiredValue retired = readRetiredValue(catalog, folderName);
            // A restored cluster does not know the values that the former one has retired.
            if (writer.uidValidity.getValue() <= retired.storedValue()
                    || !writer.folder.getRestoredSourceName().isEmpty()) {
                String guid = FolderGuid.computeGuid(
                        state.getKey(), writer.folderId, writer.uidValidity.getValue(), writer.folder);
                writer.uidValidity.assignValue(
                        Math.max(retired.maxLostValue(), writer.uidValidity.getValue()), 0, epochSeconds);
                if (ImportRecords.isInEffect(state)) {
                    writer.folder.setGuid(guid).setGuidUidValidity(writer.uidValidity.getValue());
                }
                writer.saveFolder();
            }
        });
    }

    private void setSubscription(String name, boolean isSubscribed) {
        FolderCatalog catalog = CatalogStore.readExcerpt(state, NameRange.ofName(name));
        CatalogStore.writeExcerpt(state, catalog, CatalogChanges.setSubscription(catalog, name, isSubscribed));
    }

    private void setSpecialUse(SpecialUse use) {
        CommandConditions.requireVersion4(state);
        FolderCatalog catalog = CatalogStore.readExcerpt(state);
        CatalogStore.writeExcerpt(state, catalog, SpecialUses.assignFolder(catalog, use));
    }

    private FolderWriter openFolder(int folderId) {
        return new FolderWriter(state, folderId, NO_SUCH_FOLDER, epochSeconds);
    }

    private void retireValue(FolderCatalog catalog, String name, long uidValidity) {
        long value = Math.max(uidValidity, readRetiredValue(catalog, name).maxLostValue());
        long lossSeconds = state.getLossEpochSeconds();
        long leadSeconds = Math.max(0, value - Math.max(epochSeconds, lossSeconds) - state.getLossNumber());
        ByteBuffer entry = lossSeconds == 0 && !CommandConditions.isInEffect(state)
                ? ByteBuffer.allocate(Long.BYTES).putLong(value)
                : ByteBuffer.allocate(3 * Long.BYTES)
                        .putLong(value)
                        .putLong(lossSeconds)
                        .putLong(leadSeconds);
        state.put(createRetiredKey(name), entry.array());
    }

    /** An entry holds the value, and from stage version 3 on the time of the last loss and its lead over the clock. */
    private RetiredValue readRetiredValue(FolderCatalog catalog, String name) {
        ByteBuffer entry = ByteBuffer.wrap(Objects.requireNonNullElse(state.get(createRetiredKey(name)), new byte[0]));
        long value = entry.hasRemaining() ? entry.getLong() : catalog.getRetiredUidValidity();
        long lossSeconds = state.getLossEpochSeconds();
        if (lossSeconds == (entry.hasRemaining() ? entry.getLong() : 0)) {
            return new RetiredValue(value, value);
        }
        long minValue = lossSeconds + state.getLossNumber();
        long raisedValue = entry.hasRemaining()
                ? FolderUidValidity.raiseWithLead(value, minValue, entry.getLong())
                : FolderUidValidity.raiseWithoutLead(value, minValue);
        return new RetiredValue(value, raisedValue + FolderUidValidity.MAX_LOST_LEAD_SECONDS);
    }

    private static byte[] createRetiredKey(String name) {
        return MailboxLayout.RETIRED_UID_VALIDITY.createKey(
                0, HashCommon.murmurHash3(name.hashCode()) & NAME_HASH_MASK);
    }
}
