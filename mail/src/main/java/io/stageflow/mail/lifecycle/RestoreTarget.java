package io.stageflow.mail.lifecycle;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.ImportProgresses;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.mailbox.client.ImportCommands;
import io.stageflow.mail.mailbox.client.ImportSession;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.client.MessageUploads;
import io.stageflow.mail.proto.DetachedMailboxes;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.FolderCatalog;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.FolderSummary;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.MessageImage;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.proto.RegisterImages;
import io.stageflow.mail.proto.RestoreBatch;
import io.stageflow.mail.proto.RestoreProgress;
import io.stageflow.mail.proto.ScriptImage;
import io.stageflow.mail.proto.SieveScript;
import io.stageflow.mail.proto.SpecialUse;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.proto.SubscriptionImage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.commons.codec.digest.DigestUtils;

/** Writes the content of a backup into this cluster. Methods block and are idempotent. */
public record RestoreTarget(MailboxInventory inventory, Source<Envelope> source, UserDirectory directory) {
    private static final String PROGRESS_NOTE = "restore";

    /** Shorter than the client's timeout. */
    private static final long REQUEST_NANOS = Duration.ofSeconds(45).toNanos();

    /**
     * Returns whether the registry of the snapshot is in place. If not, the cluster must have no mail, because other
     * accounts could own it.
     */
    public boolean startRestore(String snapshotId) {
        if (inventory
                .registry()
                .updateNote(PROGRESS_NOTE, value -> value)
                .toStringUtf8()
                .equals(snapshotId)) {
            return true;
        }
        KeyPages.streamPages(inventory::readPage)
                .flatMap(page -> page.getMailboxesList().stream())
                .forEach(mailbox -> {
                    if (mailbox.getScripts().getScriptsCount() > 0
                            || mailbox.getFoldersList().stream()
                                    .anyMatch(folder -> folder.getSummary().getMessageCount() > 0)) {
                        throw new IllegalArgumentException(
                                "A whole backup needs a cluster without mail or scripts, but mailbox=%s has some. Restore single mailboxes with --mailbox, or erase that mail with `mailbox delete`."
                                        .formatted(mailbox.getMailbox()));
                    }
                });
        return false;
    }

    /**
     * {@code images} are of this cluster. An entry that was looked up here may have got the key of another's mailbox.
     */
    public void unbindEntries(RegisterImages images) throws IOException {
        for (RegisterImage image : images.getRegistersList()) {
            new RegistryTransfer(inventory.registry()).unbindEntry(image);
        }
    }

    /** An address keeps its mailbox only if its user is known to be that of the backup (I15). */
    public DetachedMailboxes restoreRegisters(RegisterImages images) throws IOException {
        inventory.registry().postponeLdapScan();
        RegistryTransfer transfer = new RegistryTransfer(inventory.registry());
        boolean hasGeneratedIds = inventory.registry().hasGeneratedIds();
        DetachedMailboxes.Builder detached = DetachedMailboxes.newBuilder();
        for (RegisterImage image : images.getRegistersList()) {
            if (!image.getNewAddress().isEmpty()) {
                RegistryTransfer.findAssignedMailbox(image).ifPresent(mailbox -> {
                    transfer.recordRename(image.getName(), image.getNewAddress());
                    directory.attachMailbox(image.getNewAddress(), mailbox);
                });
                continue;
            }
            transfer.restoreRegister(image);
            if (RegistryTransfer.isAddressRegister(image)
                    && image.getValue().isEmpty()
                    && directory.findUserFingerprint(image.getName()).join().isEmpty()) {
                transfer.reserveMailbox(image.getName());
            }
            if (!image.hasUserFingerprint()) {
                continue;
            }
            if (hasGeneratedIds) {
                requireSameIdOwner(image);
            }
            Optional<String> idOwner = RegistryTransfer.findAssignedMailbox(image)
                    .flatMap(mailbox -> directory.findIdOwner(mailbox).join());
            if (idOwner.isPresent() && idOwner.get().equals(image.getName())) {
                continue;
            }
            Optional<String> newAddress = idOwner.isPresent() ? Optional.empty() : findNewAddress(image);
            if (newAddress.isEmpty() && idOwner.isEmpty() && !mayHaveAnotherUser(image)) {
                continue;
            }
            boolean hasUser = newAddress.isEmpty()
                    && idOwner.isEmpty()
                    && directory.hasUser(image.getName()).join();
            long removedFingerprint = hasUser ? 0 : image.getUserFingerprint();
            transfer.detachMailbox(image.getName(), removedFingerprint)
                    .filter(_ -> hasUser)
                    .ifPresent(mailbox -> detached.putMailboxesByAddress(image.getName(), mailbox));
            newAddress.ifPresent(
                    address -> detached.addRenames(image.toBuilder().setNewAddress(address)));
        }
        return detached.build();
    }

    /** An id that this cluster has generated names the mailbox of the address, whoever has that in the backup. */
    private void requireSameIdOwner(RegisterImage image) {
        String address = image.getName();
        directory.findIdOwner(address).join().ifPresent(owner -> {
            long fingerprint = directory.findUserFingerprint(owner).join().orElse(0);
            if (!RegistryTransfer.findAssignedMailbox(image).equals(Optional.of(address))
                    || fingerprint == 0
                    || fingerprint != image.getUserFingerprint()) {
                throw new IllegalArgumentException(
                        "'directory add-ids' has run before the restore, and the id of %s may name another person's mailbox=%s of the backup. Use a user file without those ids, or list %2$s in --same-users."
                                .formatted(owner, address));
            }
        });
    }

    /** Another form of the domain is a new address too, because each form has its own register. */
    private Optional<String> findNewAddress(RegisterImage image) {
        return image.getUserFingerprint() == 0
                        || RegistryTransfer.findAssignedMailbox(image).isEmpty()
                ? Optional.empty()
                : directory
                        .findRenamedUser(image.getName(), image.getUserFingerprint())
                        .join()
                        .filter(address -> !address.equals(image.getName()));
    }

    private boolean mayHaveAnotherUser(RegisterImage image) {
        return directory.findIdMailbox(image.getName()).join().isPresent()
                || directory.findUserFingerprint(image.getName()).join().stream()
                        .anyMatch(fingerprint -> fingerprint == 0 || fingerprint != image.getUserFingerprint());
    }

    /** Returns the id of this cluster's restore of the snapshot, which a resumed run shares. */
    public String assignRestoreId(String snapshotId) {
        return inventory
                .registry()
                .updateNote(
                        PROGRESS_NOTE + ":" + snapshotId,
                        id -> id.isEmpty()
                                ? ByteString.copyFromUtf8(UUID.randomUUID().toString())
                                : id)
                .toStringUtf8();
    }

    public void completeRegistry(String snapshotId) {
        inventory.registry().updateNote(PROGRESS_NOTE, _ -> ByteString.copyFromUtf8(snapshotId));
    }

    /**
     * Returns whether {@code address} has a user. If that was removed after the backup, the next one must not get the
     * mail (I15).
     */
    public boolean checkUser(String address) {
        boolean hasUser = directory.hasUser(address).join();
        if (!hasUser) {
            new RegistryTransfer(inventory.registry()).recordMissingUser(address);
        }
        return hasUser;
    }

    /**
     * Binds restored mail without an owner to the LDAP entry of its address. Returns false if that entry may not own
     * it.
     */
    public boolean bindMailbox(String mailbox) {
        String address = AccountRegistry.getFirstAddress(mailbox);
        return directory.findAccountId(address).join().isEmpty()
                || !new RegistryTransfer(inventory.registry()).isUnownedMailbox(mailbox)
                || !inventory.registry().hasUserData(mailbox)
                || directory.findMailbox(address).join().equals(Optional.of(mailbox));
    }

    public void restoreSubscriptions(SubscriptionImage image) {
        MailboxClient client = inventory.createClient(image.getMailbox());
        List<String> currentNames = Folders.listSubscriptions(client.readCatalog());
        image.getSubscriptionsList().stream()
                .filter(name -> !currentNames.contains(name))
                .forEach(name ->
                        client.executeCommand(MailboxCommand.newBuilder().setSubscribe(name)));
        if (!image.getKeepsDefaultSubscriptions()) {
            removeDefaultSubscriptions(client, image);
        }
        try {
            image.getSpecialUseNamesMap()
                    .forEach((attribute, name) -> client.findFolder(name)
                            .ifPresent(folder -> client.executeCommand(MailboxCommand.newBuilder()
                                    .setSetSpecialUse(SpecialUse.newBuilder()
                                            .setAttribute(attribute)
                                            .setFolderId(folder.getFolderId())))));
            image.getDeletedImportsList()
                    .forEach(progress ->
                            client.executeCommand(MailboxCommand.newBuilder().setSetDeletedImport(progress)));
        } catch (MailboxException rejection) {
            throw new IllegalArgumentException("the snapshot needs a cluster whose nodes are all upgraded", rejection);
        }
    }

    /** Without a name prefix, it keeps the scripts of a user who has changed them in this cluster. */
    public void restoreScripts(ScriptImage image) {
        FilterClient client = new FilterClient(inventory.createClient(image.getMailbox()));
        try {
            if (image.getNamePrefix().isEmpty()) {
                client.executeCommand(FilterCommand.newBuilder().setReplaceScripts(image.getScripts()));
                return;
            }
            for (SieveScript script : image.getScripts().getScriptsList()) {
                String name = image.getNamePrefix() + script.getName();
                FilterReply.Refusal refusal = client.executeCommand(FilterCommand.newBuilder()
                                .setPutScript(script.toBuilder().setName(name)))
                        .getRefusal();
                if (refusal != FilterReply.Refusal.NONE) {
                    throw new IllegalArgumentException("script=%s was refused with %s".formatted(name, refusal));
                }
            }
        } catch (MailboxException rejection) {
            throw new IllegalArgumentException("the snapshot needs a cluster whose nodes are all upgraded", rejection);
        }
    }

    /** Only the mailbox's first restore does this, because a client may subscribe afterwards. */
    private void removeDefaultSubscriptions(MailboxClient client, SubscriptionImage image) {
        String noteName = PROGRESS_NOTE + "-subscriptions:" + DigestUtils.sha256Hex(image.getMailbox());
        ByteString marker = ByteString.copyFromUtf8("snapshot=")
                .concat(inventory.registry().updateNote(PROGRESS_NOTE, value -> value));
        if (inventory.registry().updateNote(noteName, value -> value).equals(marker)) {
            return;
        }
        Folders.listSubscriptions(FolderCatalog.getDefaultInstance()).stream()
                .filter(name -> name.startsWith(image.getNamePrefix())
                        && !image.getSubscriptionsList().contains(name))
                .forEach(name ->
                        client.executeCommand(MailboxCommand.newBuilder().setUnsubscribe(name)));
        inventory.registry().updateNote(noteName, _ -> marker);
    }

    /** {@code request} holds a {@link RestoreBatch}. */
    public RestoreProgress restoreBatch(InputStream request) throws IOException, InterruptedException {
        inventory.registry().postponeLdapScan();
        RestoreBatch batch = RestoreBatch.parseDelimitedFrom(request);
        MailboxClient client = inventory.createClient(batch.getMailbox());
        try {
            int folderId = findOrCreateFolder(client, batch);
            MailboxReply target = client.peekState(folderId);
            if (isComplete(target.getState(), batch)) {
                request.transferTo(OutputStream.nullOutputStream());
                return RestoreProgress.newBuilder()
                        .setLastRestoredUid(Long.MAX_VALUE)
                        .build();
            }
            MailboxCommand.Builder command = createCommand(folderId, target, batch);
            if (command.getImportMessages().getPreviousSourceUid() >= batch.getPreviousUid()
                    && uploadMessages(batch, request, command)
                    && batch.getLastUsedUid() > 0) {
                command.getImportMessagesBuilder().setLastSourceUid(batch.getLastUsedUid());
                client.executeCommand(command);
            }
            FolderState state = client.peekState(folderId).getState();
            long lastUid = isComplete(state, batch) ? Long.MAX_VALUE : state.getLastSourceUid();
            if (lastUid < command.getImportMessages().getPreviousSourceUid()) {
                throw new MailboxException(MailboxReply.Status.LIMIT_EXCEEDED);
            }
            FolderSummary summary = batch.getFolder().getSummary();
            if (lastUid > summary.getLastUid()
                    && !isComplete(state, batch)
                    && !state.getSourceName().isEmpty()) {
                // An import of the backed-up folder's Maildir can then continue. Without a known progress, the
                // snapshot stays the folder's source, so that an import fails instead of adding its messages again.
                MailboxCommand.Builder replacement = ImportCommands.createReplacement(
                        folderId,
                        state,
                        summary.hasImportProgress()
                                ? summary.getImportProgress()
                                : ImportProgresses.getProgress(state));
                replacement
                        .getReplaceProgressBuilder()
                        .setRestoredSourceName(state.getSourceName())
                        .setGuid(summary.getGuid())
                        .setGuidUidValidity(summary.getUidValidity());
                client.executeCommand(replacement);
            }
            return RestoreProgress.newBuilder().setLastRestoredUid(lastUid).build();
        } catch (MailboxException rejection) {
            throw new IllegalArgumentException("the folder was rejected with " + rejection.getMessage(), rejection);
        }
    }

    private static boolean isComplete(FolderState folder, RestoreBatch batch) {
        return !batch.getSourceName().isEmpty()
                && folder.getRestoredSourceName().equals(batch.getSourceName());
    }

    private static int findOrCreateFolder(MailboxClient client, RestoreBatch batch) {
        FolderSummary folder = batch.getFolder().getSummary();
        if (client.findFolder(folder.getName()).isEmpty()) {
            client.executeCommand(MailboxCommand.newBuilder()
                    .setCreateFolder(folder.getName())
                    .setProposedUidValidity(batch.getKeepsUidValidity() ? folder.getUidValidity() : 0));
        }
        return client.findFolderId(folder.getName(), MailboxReply.Status.NO_SUCH_TARGET);
    }

    private static MailboxCommand.Builder createCommand(int folderId, MailboxReply target, RestoreBatch batch) {
        FolderSummary folder = batch.getFolder().getSummary();
        FolderState state = target.getState();
        if (!state.getRestoredSourceName().isEmpty()
                || (state.getSourceUidValidity() != 0 && !state.getSourceId().equals(batch.getSnapshotId()))
                || (!state.getSourceName().isEmpty() && !state.getSourceName().equals(batch.getSourceName()))) {
            throw new IllegalArgumentException("the folder was imported or restored from another source");
        }
        return MessageUploads.createCommand(folderId, folder.getName(), target)
                .setImportMessages(MailboxCommand.Import.newBuilder()
                        .setSourceUidValidity(folder.getUidValidity())
                        .setSourceId(batch.getSnapshotId())
                        .setSourceName(batch.getSourceName())
                        .setIsRestore(true)
                        .setReservedSourceUid(folder.getLastUid())
                        .setRenewsUidValidity(!batch.getKeepsUidValidity())
                        .setPreviousSourceUid(target.getState().getLastSourceUid()));
    }

    /** Returns false if the node was too busy to admit all messages in time. */
    private boolean uploadMessages(RestoreBatch batch, InputStream contents, MailboxCommand.Builder command)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        ImportSession session =
                new ImportSession(source, batch.getMailbox(), () -> System.nanoTime() - startNanos < REQUEST_NANOS);
        boolean isAdmitted = true;
        for (MessageImage image : batch.getFolder().getMessagesList()) {
            long sizeBytes = image.getContent().getSizeBytes();
            if (image.getUid() <= command.getImportMessages().getPreviousSourceUid()) {
                contents.skipNBytes(sizeBytes);
            } else if (isAdmitted) {
                StoredMessage message = StoredMessage.newBuilder()
                        .setUid(image.getUid())
                        .setSourceUid(image.getSourceUid())
                        .setReceivedEpochSeconds(image.getReceivedEpochSeconds())
                        .setUtcOffsetSeconds(image.getUtcOffsetSeconds())
                        .setSizeBytes(sizeBytes)
                        .build();
                isAdmitted = session.commitMessage(
                        command,
                        MailboxCommand.Append.newBuilder()
                                .setMessage(message)
                                .setFlags(image.getFlags())
                                .build(),
                        upload -> copyContent(contents, sizeBytes, upload));
            }
        }
        session.awaitCommits();
        return isAdmitted;
    }

    private static long copyContent(InputStream contents, long sizeBytes, Upload<Envelope> upload) throws IOException {
        for (long offset = 0; offset < sizeBytes; offset += Body.CHUNK_SIZE_BYTES) {
            byte[] chunk = new byte[(int) Math.min(Body.CHUNK_SIZE_BYTES, sizeBytes - offset)];
            new DataInputStream(contents).readFully(chunk);
            MessageUploads.awaitCompletion(upload.writeBody(ByteBuffer.wrap(chunk)));
        }
        return sizeBytes;
    }
}
