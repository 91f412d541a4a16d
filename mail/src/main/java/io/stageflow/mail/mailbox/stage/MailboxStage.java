package io.stageflow.mail.mailbox.stage;

import static io.stageflow.mail.proto.MailboxReply.Status.FOLDER_RENAMED;
import static io.stageflow.mail.proto.MailboxReply.Status.NO_SUCH_FOLDER;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.SystemFlag;
import io.stageflow.mail.mailbox.stage.CatalogStore.NameRange;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import io.stageflow.mail.proto.StoredMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The keyed stage that holds mailboxes. Without a script, a delivery writes one entry and reads none: see
 * {@link Deliveries}.
 */
public final class MailboxStage implements KeyedStage<Delivery> {

    /** The package documentation lists what each version changes. */
    @Override
    public int getVersion() {
        return MailboxVersions.NEWEST;
    }

    @Override
    public int getOldestVersion() {
        return 1;
    }

    @Override
    public boolean isThreadSafe() {
        return true;
    }

    @Override
    public void applyItem(KeyedState state, Delivery delivery, BodyReference body) {
        if (delivery.hasMailboxCommand()) {
            prepareChange(state);
            applyUpload(state, delivery.getMailboxCommand().toBuilder(), body);
        } else if (delivery.hasFiltering() && MailboxVersions.hasVersion4(state)) {
            FilterQueue.completeDelivery(state, delivery, body);
        } else if (FilterQueue.needsFilter(state)) {
            FilterQueue.addDelivery(state, delivery, body);
        } else {
            Deliveries.addDelivery(state, delivery, body);
        }
    }

    @Override
    public byte[] applyCommand(KeyedState state, byte[] encodedCommand) {
        MailboxCommand command = Codec.decodeTrusted(MailboxCommand::parseFrom, encodedCommand);
        prepareChange(state);
        return buildReply(reply -> {
            if (command.hasOpenFolder() && MailboxVersions.hasVersion4(state)) {
                FolderOpener.applyCommand(state, command, reply);
            } else if (command.hasFilter() && MailboxVersions.hasVersion4(state)) {
                reply.setFilter(FilterCalls.applyCommand(state, command.getFilter(), command.getEpochSeconds()));
            } else if (command.getFolderId() == 0) {
                CatalogStore.migrateHeader(state);
                new CatalogWriter(state, command.getEpochSeconds()).applyCommand(command, reply);
            } else {
                changeFolder(state, command, reply);
            }
        });
    }

    @Override
    public byte[] runQuery(KeyedView state, byte[] encodedQuery) {
        StateQuery query = Codec.decodeTrusted(StateQuery::parseFrom, encodedQuery);
        return buildReply(reply -> {
            if (query.getIncludesScripts()) {
                reply.getFilterBuilder().setScripts(ScriptStore.readScripts(state));
            }
            switch (query.getSubjectCase()) {
                case CATALOG -> {
                    reply.setCatalog(CatalogStore.readExcerpt(state, NameRange.ALL));
                    if (query.getIncludesDeletedImports()) {
                        reply.addAllDeletedImports(ImportRecords.listDeletedImports(state));
                    }
                }
                case FOLDER_NAME -> reply.setCatalog(CatalogStore.readFolder(state, query.getFolderName()));
                case TRANSFER -> reply.setTransfer(RecordedTransfers.readTransfer(state));
                case IMPORTED_FILES ->
                    reply.setImportedFiles(ImportedFileTable.readPage(state, query.getImportedFiles()));
                case OPENING -> FolderOpener.runQuery(state, query.getOpening(), reply);
                case FILTER -> reply.setFilter(FilterCalls.runQuery(state, query.getFilter()));
                case USAGE -> reply.setState(MailboxUsage.sumFolders(state));
                default -> readFolder(DeliveryState.createOverlay(state), query, reply);
            }
        });
    }

    @Override
    public boolean needsCommand(KeyedView state, byte[] encodedQuery) {
        StateQuery query = Codec.decodeTrusted(StateQuery::parseFrom, encodedQuery);
        return query.hasOpening() && FolderOpener.needsCommand(state, query.getOpening());
    }

    private static byte[] buildReply(Consumer<MailboxReply.Builder> operation) {
        MailboxReply.Builder reply = MailboxReply.newBuilder();
        try {
            operation.accept(reply);
        } catch (MailboxException rejection) {
            reply.clear().setStatus(rejection.getStatus());
        }
        return reply.build().toByteArray();
    }

    private static void prepareChange(KeyedState state) {
        if (state.getStageVersion() == 1) {
            PendingDeliveries.applyDeliveries(state);
        }
    }

    private static void readFolder(KeyedState state, StateQuery query, MailboxReply.Builder reply) {
        CommandConditions.requireName(state, query.getFolderId(), query.getRequiredName(), FOLDER_RENAMED);
        Deliveries.countDeliveries(state, query.getFolderId());
        FolderReader reader = new FolderReader(state, query.getFolderId(), NO_SUCH_FOLDER);
        reader.describeFolder(reply.setLacksUidValidity(reader.lacksUidValidity));
        switch (query.getSubjectCase()) {
            case STATE -> {
                if (query.getIncludesAbsentSourceUids()) {
                    reply.addAllAbsentSourceUids(AbsentSourceUids.readUids(state, query.getFolderId())
                            .toDeltas());
                }
            }
            case WATCHED_STATE -> reply.clearReplayCount();
            case SNAPSHOT -> reader.readSnapshot(reply);
            case SELECTION -> reader.readSelection(reply);
            case CHANGES_AFTER -> reader.readChanges(query.getChangesAfter(), reply);
            case MESSAGES -> reader.readMessages(query.getMessages(), reply);
            case SEQUENCES_FROM_UID ->
                reader.readSequenceBlocks(MailboxLayout.SEQUENCES, query.getSequencesFromUid(), reply);
            case SIZES_FROM_UID -> reader.readSequenceBlocks(MailboxLayout.SIZES, query.getSizesFromUid(), reply);
            case FLAG_BITMAPS -> reader.readFlagBitmaps(query.getFlagBitmaps(), reply);
            case FLAG_LISTING -> reply.setFlagListing(new FlagLister(state, reader).listFlags(query.getFlagListing()));
            case MODIFICATIONS -> reader.modSequences.readModifiedUids(query.getModifications(), reply);
            default -> throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
    }

    private static void changeFolder(KeyedState state, MailboxCommand command, MailboxReply.Builder reply) {
        if (command.hasAppend() || command.hasImportMessages()) {
            addMessages(state, command, /* isReplayed= */ false, reply);
            return;
        }
        CommandConditions.requireName(state, command.getFolderId(), command.getRequiredName(), FOLDER_RENAMED);
        FolderWriter writer =
                FolderWriter.openFolder(state, command.getFolderId(), NO_SUCH_FOLDER, command.getEpochSeconds());
        writer.describeFolder(reply);
        if (command.getUidValidity() != 0 && command.getUidValidity() != reply.getUidValidity()) {
            throw new MailboxException(MailboxReply.Status.UID_VALIDITY_CHANGED);
        }
        List<StoredMessage> messages = new ArrayList<>(writer.messageTable.readBatch(command.getUidsList()));
        if (command.getIsFromImport()) {
            messages.removeIf(message -> message.getSourceUid() == 0);
        }
        FlagChange flagChange = new FlagChange(state, writer, messages, command, reply);
        switch (command.getActionCase()) {
            case ADD_FLAGS -> flagChange.applyFlags(command.getAddFlags(), (old, given) -> old | given);
            case REPLACE_FLAGS -> flagChange.applyFlags(command.getReplaceFlags(), (_, given) -> given);
            case REMOVE_FLAGS -> {
                FlagSet.Builder flags = command.getRemoveFlags().toBuilder().clearKeywords();
                command.getRemoveFlags().getKeywordsList().stream()
                        .filter(keyword -> Keywords.findMask(writer.folder, keyword) != 0)
                        .forEach(flags::addKeywords);
                flagChange.applyFlags(flags.build(), (old, given) -> old & ~given);
            }
            case COPY_TO_FOLDER_ID, MOVE_TO_FOLDER_ID ->
                new MessageCopies(state).transferMessages(writer, messages, command, reply);
            case EXPUNGE_IF_DELETED -> {
                List<StoredMessage> expunged = messages.stream()
                        .filter(message -> !command.getExpungeIfDeleted() || SystemFlag.DELETED.isSetOn(message))
                        .toList();
                new MessageCopies(state).expungeMessages(writer, expunged);
                SequenceSet sourceUids = new SequenceSet();
                if (command.getIsFromImport()) {
                    expunged.forEach(message -> sourceUids.add(message.getSourceUid()));
                }
                AbsentSourceUids.addUids(state, command.getFolderId(), sourceUids);
            }
            case START_TRANSFER ->
                new RecordedTransfers(state, command.getEpochSeconds()).startTransfer(writer, command, reply);
            case DETACH_FROM_SOURCE -> new FolderImporter(state, writer).detachMessages(messages);
            case REPLACE_VERDICT ->
                VerdictReplacement.replaceVerdict(state, writer, messages, command.getReplaceVerdict());
            case ABORT_COPY -> new MessageCopies(state).abortCopy(writer, command.getAbortCopy(), reply);
            case PREPARE_UID_BASE, COMMIT_UID_BASE -> writer.uidValidity.applyRenumbering(command);
            case UID_VALIDITY_FLOOR -> writer.uidValidity.applyFloor(command);
            case REPLACE_PROGRESS -> new FolderImporter(state, writer).replaceProgress(command.getReplaceProgress());
            case CLAIM_RECENT_UP_TO_UID ->
                writer.folder.setLastClaimedUid(
                        Math.max(writer.folder.getLastClaimedUid(), command.getClaimRecentUpToUid()));
            default -> throw new MailboxException(MailboxReply.Status.UNSUPPORTED);
        }
        if (command.getClaimsRecent() && MailboxVersions.hasVersion4(state)) {
            writer.claimRecentUids(reply);
        }
        ConditionalAppends.recordPreparation(state, writer.folder, command);
        reply.getStateBuilder()
                .clearKeywords()
                .addAllKeywords(writer.folder.getKeywordsList())
                .setHighestModSequence(writer.folder.getHighestModSequence());
        writer.saveFolder();
    }

    private static void applyUpload(KeyedState state, MailboxCommand.Builder command, BodyReference body) {
        StoredMessages.getUploadedMessage(command).setBodyReference(ByteString.copyFrom(body.encoded()));
        boolean isReplayed = command.getReplayCount() != state.getReplayCount();
        if (isReplayed) {
            // A replay restores the message, but its folder and the import's previous message may be lost.
            command.setFolderId(findOrCreateFolder(state, command.build()));
        }
        buildReply(reply -> addMessages(state, command.build(), isReplayed, reply));
    }

    /** Returns the id of INBOX if the catalog has no room for the folder. */
    private static int findOrCreateFolder(KeyedState state, MailboxCommand upload) {
        MailboxCommand.Import batch = upload.getImportMessages();
        long proposedUidValidity = batch.getRenewsUidValidity() ? 0 : batch.getSourceUidValidity();
        CatalogStore.migrateHeader(state);
        buildReply(_ -> new CatalogWriter(state, upload.getEpochSeconds())
                .createFolder(upload.getFolderName(), proposedUidValidity));
        return Folders.findFolder(CatalogStore.readFolder(state, upload.getFolderName()), upload.getFolderName())
                .orElse(Folders.INBOX)
                .getFolderId();
    }

    private static void addMessages(
            KeyedState state, MailboxCommand command, boolean isReplayed, MailboxReply.Builder reply) {
        try {
            if (!isReplayed) {
                ConditionalAppends.checkAppend(state, command);
            }
            FolderWriter writer = FolderWriter.openFolder(
                    state, command.getFolderId(), MailboxReply.Status.NO_SUCH_TARGET, command.getEpochSeconds());
            if (command.hasAppend()) {
                long uid = writer.appendMessage(command.getAppend());
                reply.addNewUids(uid);
                MailboxChanges.recordAppend(
                        state, writer, uid, command.getAppend().getMessage());
            } else {
                new FolderImporter(state, writer).applyBatch(command, isReplayed, reply);
            }
            reply.setNewUidValidity(writer.uidValidity.getValue());
            writer.saveFolder();
        } catch (MailboxException rejection) {
            for (MailboxCommand.Append append : command.hasAppend()
                    ? List.of(command.getAppend())
                    : command.getImportMessages().getMessagesList()) {
                state.releaseBody(StoredMessages.getBodyReference(append.getMessage()));
            }
            throw rejection;
        }
    }
}
