package io.stageflow.mail.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.stageflow.mail.directory.AccountIds;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderImage;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.ImportProgress;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.MessageImage;
import io.stageflow.mail.proto.RestoreBatch;
import io.stageflow.mail.proto.RestoreProgress;
import io.stageflow.mail.proto.ScriptImage;
import io.stageflow.mail.proto.SubscriptionImage;
import io.stageflow.mail.registry.AccountRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;

/** Restores a snapshot, or resumes that. */
public record SnapshotRestore(
        StoredMailClient client, TransferJobs jobs, SnapshotSet backup, boolean keepsUidValidity) {
    private static final int MAX_BATCH_BYTES = 1 << 20;
    private static final int MAX_BATCH_LENGTH = 1024;

    /** Each node reads the registry's changes once a second. */
    private static final Duration REGISTRY_PROPAGATION_DELAY = Duration.ofSeconds(2);

    /**
     * Restores the registry, and then every mailbox of {@code shard} under its own key. {@code confirmedAddresses} have
     * the same users as in the snapshot, whatever their password hashes.
     */
    public void restoreCluster(KeyShard shard, Set<String> confirmedAddresses)
            throws IOException, InterruptedException {
        backup.requireAllShards();
        List<Snapshot> selected = backup.snapshots().stream()
                .filter(snapshot -> shard.equals(KeyShard.ALL)
                        || shard.equals(snapshot.header().shard()))
                .toList();
        if (selected.isEmpty()) {
            throw new TransferException("directory=%s has no shard=%s".formatted(backup.directory(), shard));
        }
        List<Path> registryFiles = new ArrayList<>();
        for (Snapshot snapshot : backup.snapshots().stream()
                .sorted(Comparator.comparingLong(snapshot -> snapshot.header().epochSeconds()))
                .toList()) {
            registryFiles.add(snapshot.getVerifiedRegistryFile());
        }
        boolean hasRegistry = client.channel().sendName("/restore/start", backup.computeId(), Boolean.class);
        if (!hasRegistry && shard.number() != 1) {
            throw new TransferException(
                    "the account registry is not restored yet. Start --shard 1/%d first, and wait until it reports mailboxes."
                            .formatted(shard.count()));
        }
        String restoreId = client.channel().sendName("/restore/id", backup.computeId(), String.class);
        Map<Snapshot, Long> uidGaps = new LinkedHashMap<>();
        for (Snapshot snapshot : selected) {
            RestoreLog log = new RestoreLog(snapshot, restoreId);
            uidGaps.put(snapshot, keepsUidValidity ? log.reserveUidGap() : log.computeUidGap());
        }
        if (!hasRegistry) {
            new RegistryRestore(client, jobs, backup).restoreRegistry(registryFiles, confirmedAddresses);
        }
        if (!hasRegistry || shard.number() != 1) {
            Thread.sleep(REGISTRY_PROPAGATION_DELAY);
        }
        for (Map.Entry<Snapshot, Long> entry : uidGaps.entrySet()) {
            restoreMailboxes(entry.getKey(), entry.getValue());
        }
    }

    private void restoreMailboxes(Snapshot snapshot, long uidGap) throws IOException, InterruptedException {
        snapshot.visitMailboxes(jobs, files -> {
            MailboxImage image = files.readManifest();
            String address = AccountRegistry.getFirstAddress(image.getMailbox());
            boolean hasAddress = !AccountIds.isChosenIdMailbox(image.getMailbox());
            if (!(hasAddress && client.channel().sendName("/restore/user", address, Boolean.class))
                    && new AccountMailboxes(client)
                            .findIdOwner(image.getMailbox())
                            .isEmpty()) {
                jobs.reportWarning(
                        hasAddress
                                ? "the directory has no user %s. A later user of that address will not get mailbox=%s."
                                        .formatted(address, image.getMailbox())
                                : "no user has the id of mailbox=%s.".formatted(image.getMailbox()));
            }

            restoreMailbox(backup.computeId(), files, image, image.getMailbox(), "", uidGap);
            if (!client.channel().sendName("/restore/owner", image.getMailbox(), Boolean.class)) {
                jobs.reportWarning(
                        "the backup does not identify the LDAP entry of mailbox=%s. If it is the present user of that address, run: directory attach %s %1$s"
                                .formatted(image.getMailbox(), address));
            }
        });
    }

    /**
     * Restores the folders of {@code sourceMailbox} below a new folder of {@code targetMailbox}, and returns that
     * folder's name.
     */
    public String restoreBeside(String sourceMailbox, String targetMailbox) throws InterruptedException {
        Snapshot snapshot = backup.findSnapshot(sourceMailbox);
        MailboxFiles files = MailboxFiles.locateMailbox(snapshot.directory(), sourceMailbox);
        String parentName = "Restored-" + Snapshot.formatName(snapshot.header().epochSeconds());
        // The other shards can get new snapshots between two runs.
        String backupId = new SnapshotSet(snapshot.directory(), List.of(snapshot)).computeId();
        jobs.startJob(
                "mailbox=" + sourceMailbox,
                () -> restoreMailbox(backupId, files, files.readManifest(), targetMailbox, parentName + "/", 1));
        jobs.awaitJobs();
        return parentName;
    }

    private void restoreMailbox(
            String backupId,
            MailboxFiles files,
            MailboxImage image,
            String targetMailbox,
            String namePrefix,
            long uidGap) {
        Set<ByteString> intactPacks = files.findIntactPacks(image, /* readsContent= */ true);
        RestoredFolders earlierFolders = new RestoredFolders(client, client.summarizeMailbox(targetMailbox));
        String snapshotId = DigestUtils.sha256Hex(backupId + image.getMailbox()).substring(0, 16);
        if (namePrefix.isEmpty() && !earlierFolders.hasFolderOfSnapshot(snapshotId)) {
            removeDefaultSubscriptions(image, targetMailbox);
        }
        for (FolderImage folder : image.getFoldersList()) {
            FolderSummary summary = folder.getSummary();
            String description = "mailbox=%s folder=%s".formatted(image.getMailbox(), summary.getName());
            List<MessageImage> messages = folder.getMessagesList().stream()
                    .filter(message -> intactPacks.contains(message.getExtent().getPackSha256()))
                    .map(message -> namePrefix.isEmpty()
                            ? message
                            : message.toBuilder().clearSourceUid().build())
                    .toList();
            if (messages.size() < folder.getMessagesCount()) {
                jobs.reportError("%s: %d messages are in damaged packs"
                        .formatted(description, folder.getMessagesCount() - messages.size()));
            }
            boolean hasRoomForGap = summary.getLastUid() + uidGap <= FolderUids.MAX_SKIPPED_UID;
            String name = Folders.shortenName(namePrefix + summary.getName());
            RestoreBatch.Builder batch = RestoreBatch.newBuilder()
                    .setSnapshotId(snapshotId)
                    .setSourceName(snapshotId + "/" + name)
                    .setMailbox(targetMailbox)
                    .setKeepsUidValidity(keepsUidValidity && hasRoomForGap);
            Optional<FolderSummary> earlierFolder = earlierFolders.findFolder(batch.getSourceName(), name);
            FolderSummary.Builder target = summary.toBuilder()
                    .setName(earlierFolder.map(FolderSummary::getName).orElse(name));
            if (!target.getName().equals(namePrefix + summary.getName())) {
                jobs.reportWarning("%s is in folder=%s".formatted(description, target.getName()));
            }
            // A repeated import continues in the live folder, not in its copy.
            batch.getFolderBuilder()
                    .setSummary(
                            namePrefix.isEmpty()
                                    ? target
                                    : target.clearGuid().setImportProgress(ImportProgress.getDefaultInstance()));
            try {
                long resumedUid = restoreFolder(
                        files, batch, new ArrayDeque<>(messages), summary.getLastUid() + (hasRoomForGap ? uidGap : 1));
                List<MessageImage> earlierMessages = messages.stream()
                        .filter(message -> message.getUid() <= resumedUid)
                        .toList();
                long missingCount = earlierMessages.isEmpty()
                        ? 0
                        : earlierFolders.countMissingMessages(batch.getSourceName(), name, earlierMessages);
                if (missingCount > 0) {
                    throw new TransferException(
                            "folder=%s lacks %d messages that an earlier run has restored or left out. To restore them, %s."
                                    .formatted(
                                            target.getName(),
                                            missingCount,
                                            namePrefix.isEmpty()
                                                    ? "use --mailbox"
                                                    : "delete that folder and run the command again"));
                }
                messages.forEach(jobs::countMessage);
            } catch (IOException | TransferException | ZstdException failure) {
                jobs.reportFailure(description, failure);
            }
        }
        SubscriptionImage subscriptions = SubscriptionImage.newBuilder()
                .setMailbox(targetMailbox)
                .setNamePrefix(namePrefix)
                .setKeepsDefaultSubscriptions(true)
                .putAllSpecialUseNames(namePrefix.isEmpty() ? image.getSpecialUseNamesMap() : Map.of())
                .addAllSubscriptions(image.getSubscriptionsList().stream()
                        .map(namePrefix::concat)
                        .map(Folders::shortenName)
                        .toList())
                .build();
        client.sendMessage("/restore/subscriptions", subscriptions);
        if (namePrefix.isEmpty()) {
            // All records together can exceed a request's size limit. Earlier releases remove unlisted subscriptions.
            for (ImportProgress progress : image.getDeletedImportsList()) {
                client.sendMessage(
                        "/restore/subscriptions",
                        subscriptions.toBuilder().addDeletedImports(progress).build());
            }
        }
        // These come last, because a script could create a folder whose restore has not begun.
        if (image.hasScripts()) {
            client.sendMessage(
                    "/restore/scripts",
                    ScriptImage.newBuilder()
                            .setMailbox(targetMailbox)
                            .setScripts(image.getScripts())
                            .setNamePrefix(namePrefix.replace('/', ' '))
                            .build());
        }
    }

    /** Removes those that {@code image} lacks. It precedes the first folder, so that no later run repeats it. */
    private void removeDefaultSubscriptions(MailboxImage image, String targetMailbox) {
        List<String> names = new ArrayList<>(Folders.listSubscriptions(FolderCatalog.getDefaultInstance()));
        if (names.retainAll(image.getSubscriptionsList())) {
            client.sendMessage(
                    "/restore/subscriptions",
                    SubscriptionImage.newBuilder()
                            .setMailbox(targetMailbox)
                            .addAllSubscriptions(names)
                            .build());
        }
    }

    /** The first batch is empty, and returns the progress of earlier runs, as this method does. */
    private long restoreFolder(
            MailboxFiles files, RestoreBatch.Builder batch, ArrayDeque<MessageImage> messages, long lastUsedUid)
            throws IOException {
        long resumedUid = sendBatch(files, batch.build());
        for (long restoredUid = resumedUid;
                restoredUid <= batch.getFolder().getSummary().getLastUid();
                restoredUid = sendBatch(files, batch.build())) {
            while (!messages.isEmpty() && messages.element().getUid() <= restoredUid) {
                messages.remove();
            }
            FolderImage.Builder folder =
                    batch.setPreviousUid(restoredUid).getFolderBuilder().clearMessages();
            long sizeBytes = 0;
            for (MessageImage message : messages) {
                sizeBytes += message.getContent().getSizeBytes();
                if (folder.getMessagesCount() == MAX_BATCH_LENGTH
                        || (folder.getMessagesCount() > 0 && sizeBytes > MAX_BATCH_BYTES)) {
                    break;
                }
                folder.addMessages(message);
            }
            batch.setLastUsedUid(folder.getMessagesCount() == messages.size() ? lastUsedUid : 0);
        }
        return resumedUid;
    }

    private long sendBatch(MailboxFiles files, RestoreBatch batch) throws IOException {
        ByteArrayOutputStream request = new ByteArrayOutputStream();
        batch.writeDelimitedTo(request);
        for (MessageImage message : batch.getFolder().getMessagesList()) {
            request.write(Zstd.decompress(
                    files.readFrame(message.getExtent()),
                    Math.toIntExact(message.getContent().getSizeBytes())));
        }
        long restoredUid = RestoreProgress.parseFrom(
                        client.channel().sendBytes("/restore/batch", request.toByteArray()))
                .getLastRestoredUid();
        jobs.countTransfers(batch.getFolder().getMessagesList().stream()
                .filter(message -> message.getUid() <= restoredUid)
                .count());
        return restoredUid;
    }
}
