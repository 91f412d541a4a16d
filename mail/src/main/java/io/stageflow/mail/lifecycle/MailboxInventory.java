package io.stageflow.mail.lifecycle;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.FolderGuid;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.ImportProgresses;
import io.stageflow.mail.mailbox.Keywords;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.SpecialUses;
import io.stageflow.mail.mailbox.client.ImportCommands;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.BodyRanges;
import io.stageflow.mail.proto.ContentId;
import io.stageflow.mail.proto.FlagSet;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderEntry;
import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.KeyPage;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.MessageImage;
import io.stageflow.mail.proto.MessagePageRequest;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.Gatherers;

/** Lists the mailboxes of the cluster and reads their messages. Methods block. Thread-safe. */
public record MailboxInventory(
        KeyDirectory keyLister,
        KeyedClient keyedClient,
        BodyReader bodyReader,
        AccountRegistry registry,
        UserDirectory directory) {
    private static final int MAX_CONCURRENT_READ_COUNT = 16;
    private static final int BATCHES_PER_PAGE = 16;

    public KeyPage readPage(KeyCursor cursor) {
        int partitionCount =
                cursor.getPartitionCount() == 0 ? keyLister.getPartitionCount() : cursor.getPartitionCount();
        List<String> keys = keyLister
                .listKeys(
                        cursor.getPartitionId(),
                        partitionCount,
                        cursor.hasPreviousKey() ? cursor.getPreviousKey() : null)
                .join();
        KeyPage.Builder page = KeyPage.newBuilder();
        KeyShard shard = cursor.getShardCount() == 0
                ? KeyShard.ALL
                : new KeyShard(cursor.getShardNumber(), cursor.getShardCount());
        keys.stream()
                .filter(shard::containsKey)
                .filter(key -> !cursor.getOmitsMailboxes() || RegistryTransfer.isRegistryKey(key))
                .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, this::readKey))
                .forEach(page::mergeFrom);
        if (!keys.isEmpty()) {
            page.setNext(cursor.toBuilder().setPartitionCount(partitionCount).setPreviousKey(keys.getLast()));
        } else if (cursor.getPartitionId() + 1 < partitionCount) {
            page.getNextBuilder().setPartitionCount(partitionCount).setPartitionId(cursor.getPartitionId() + 1);
        }
        return page.build();
    }

    private KeyPage readKey(String key) {
        KeyPage.Builder page = KeyPage.newBuilder();
        AccountLookup accounts = new AccountLookup(registry, directory);
        if (RegistryTransfer.isRegistryKey(key)) {
            accounts.readRegister(key).ifPresent(page::addRegisters);
        } else if (!Filters.isForwardKey(key)) {
            page.addAllRegisters(accounts.readMailboxRegisters(key)).addMailboxes(summarizeMailbox(key));
        }
        return page.build();
    }

    /** Returns the folders that have a UIDVALIDITY, without their messages. The folders are read one after another. */
    public MailboxImage summarizeMailbox(String mailbox) {
        MailboxClient client = createClient(mailbox);
        MailboxReply listing =
                client.runQuery(ImportCommands.createCatalogQuery().setIncludesScripts(true));
        FolderCatalog catalog = listing.getCatalog();
        MailboxImage.Builder image = MailboxImage.newBuilder()
                .setMailbox(mailbox)
                .addAllSubscriptions(Folders.listSubscriptions(catalog))
                .putAllSpecialUseNames(SpecialUses.listAssignedNames(catalog))
                .addAllDeletedImports(listing.getDeletedImportsList());
        if (listing.getFilter().getScripts().getSerializedSize() > 0) {
            image.setScripts(listing.getFilter().getScripts());
        }
        for (FolderEntry folder : Folders.listFolders(catalog)) {
            try {
                MailboxReply reply = client.peekState(folder.getFolderId());
                if (!reply.getLacksUidValidity()) {
                    image.addFoldersBuilder()
                            .getSummaryBuilder()
                            .setName(folder.getName())
                            .setFolderId(folder.getFolderId())
                            .setUidValidity(reply.getUidValidity())
                            .setLastUid(reply.getState().getLastUid())
                            .setChangeNumber(reply.getState().getChangeNumber())
                            .setMessageCount(reply.getState().getMessageCount())
                            .setSizeBytes(reply.getState().getSizeBytes())
                            .setReplayCount(reply.getReplayCount())
                            .setRestoredSourceName(reply.getState().getRestoredSourceName())
                            .setGuid(FolderGuid.computeGuid(
                                    mailbox, folder.getFolderId(), reply.getUidValidity(), reply.getState()))
                            .setImportProgress(ImportProgresses.getProgress(reply.getState()));
                }
            } catch (MailboxException rejection) {
                requireDeletedFolder(rejection);
                return summarizeMailbox(mailbox);
            }
        }
        return image.build();
    }

    /** The caller compares summaries to learn whether the folder has changed meanwhile. */
    public FolderImage listMessages(MessagePageRequest request) {
        MailboxClient client = createClient(request.getMailbox());
        int folderId = request.getFolder().getFolderId();
        FolderImage.Builder page = FolderImage.newBuilder();
        try {
            SequenceSet uids = SequenceSets.computeIntersection(
                    client.readUids(folderId),
                    SequenceSets.createRange(
                            request.getPreviousUid() + 1, request.getFolder().getLastUid() + 1));
            FolderUids.splitBatches(uids)
                    .limit(BATCHES_PER_PAGE)
                    .map(batch -> client.readMessages(folderId, batch))
                    .forEach(reply -> reply.getMessagesList()
                            .forEach(message -> page.addMessages(createImage(reply.getState(), message))));
        } catch (MailboxException rejection) {
            requireDeletedFolder(rejection);
        }
        return page.build();
    }

    /** Reads at the lowest priority. */
    public BodyRanges readBodies(BodyRanges request) {
        return BodyRanges.newBuilder()
                .addAllRanges(request.getRangesList().stream()
                        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READ_COUNT, this::readRange))
                        .toList())
                .build();
    }

    MailboxClient createClient(String mailbox) {
        return new MailboxClient(keyedClient, mailbox);
    }

    private BodyRanges.Range readRange(BodyRanges.Range range) {
        BodyRanges.Range.Builder result = BodyRanges.Range.newBuilder();
        try {
            result.setContent(ByteString.copyFrom(bodyReader
                    .openBody(new BodyReference(range.getBodyReference().toByteArray()), Priority.REPAIR)
                    .join()
                    .readRange(range.getOffset(), range.getLength())
                    .join()));
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof BodyReclaimedException) {
                result.setIsExpunged(true);
            } else if (UnavailableException.isPermanentLoss(failure)) {
                result.setIsLost(true);
            } else if (BodyUnreadableException.isUnreadable(failure)) {
                result.setIsUnreadable(true);
            } else {
                throw failure;
            }
        }
        return result.build();
    }

    private static void requireDeletedFolder(MailboxException rejection) {
        if (rejection.getStatus() != MailboxReply.Status.NO_SUCH_FOLDER) {
            throw rejection;
        }
    }

    private static MessageImage.Builder createImage(FolderState folder, StoredMessage message) {
        return MessageImage.newBuilder()
                .setUid(message.getUid())
                .setSourceUid(message.getSourceUid())
                .setFlags(FlagSet.newBuilder()
                        .setFlagMask(message.getFlagMask())
                        .addAllKeywords(Keywords.listKeywords(folder, message.getKeywordMask())))
                .setReceivedEpochSeconds(message.getReceivedEpochSeconds())
                .setUtcOffsetSeconds(message.getUtcOffsetSeconds())
                .setContent(ContentId.newBuilder()
                        .setBodyReference(message.getBodyReference())
                        .setHeaderPrefix(message.getHeaderPrefix())
                        .setSizeBytes(message.getSizeBytes()));
    }
}
