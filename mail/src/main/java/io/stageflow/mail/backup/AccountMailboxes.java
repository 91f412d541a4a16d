package io.stageflow.mail.backup;

import io.stageflow.mail.lifecycle.AccountLookup;
import io.stageflow.mail.proto.KeyCursor;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryTransfer;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Relates accounts and mailboxes for the operator's commands: a mailbox's key does not name its user. */
public record AccountMailboxes(StoredMailClient client) {
    /** See {@link AccountLookup#findRecordedMailbox}. */
    public String findRecordedMailbox(String name) {
        return client.channel().sendName("/mailboxes/recorded", name, String.class);
    }

    /** See {@link AccountLookup#findFormerMailbox}. */
    public String findFormerMailbox(String name) {
        return client.channel().sendName("/mailboxes/former", name, String.class);
    }

    /** Returns the address of the user whose line has the id of {@code mailbox}. */
    Optional<String> findIdOwner(String mailbox) {
        return Optional.of(client.channel().sendName("/mailboxes/id-owner", mailbox, String.class))
                .filter(address -> !address.isEmpty());
    }

    /** Describes a user who has {@code mailbox} now. It lists all keys of the cluster. */
    public Optional<String> findCurrentUser(String mailbox) {
        return findIdOwner(mailbox)
                .or(() -> Optional.of(AccountRegistry.getFirstAddress(mailbox))
                        .filter(address -> client.findMailbox(address).equals(Optional.of(mailbox))))
                .or(() -> client.streamPages(KeyCursor.newBuilder().setOmitsMailboxes(true))
                        .flatMap(page -> page.getRegistersList().stream())
                        .filter(image -> !image.getValue().isEmpty()
                                && RegistryTransfer.findAssignedMailbox(image).equals(Optional.of(mailbox)))
                        .flatMap(image -> describeUser(image).stream())
                        .findFirst());
    }

    /**
     * Fails if the address of the empty {@code mailbox} has mail in an earlier mailbox without a user, as after a
     * restore that did not identify that user. It may list all keys of the cluster.
     */
    public void requireNoDetachedMail(String mailbox) {
        String address = AccountRegistry.getFirstAddress(mailbox);
        if (address.equals(mailbox)) {
            return;
        }
        List<String> mailboxes = client.streamPages(KeyCursor.newBuilder())
                .flatMap(page -> page.getMailboxesList().stream())
                .filter(image -> image.getFoldersList().stream()
                        .anyMatch(folder -> folder.getSummary().getMessageCount() > 0))
                .map(MailboxImage::getMailbox)
                .filter(key -> AccountRegistry.getFirstAddress(key).equals(address)
                        && findCurrentUser(key).isEmpty())
                .toList();
        if (!mailboxes.isEmpty()) {
            throw new TransferException(
                    "mailbox=%s was empty, but %s has mail in the earlier mailboxes=%s. To erase one, name it with --key."
                            .formatted(mailbox, address, mailboxes));
        }
    }

    /** Returns the mailbox in {@code backup} of the user {@code address}, whose mailbox is {@code liveMailbox} now. */
    public String findBackupMailbox(SnapshotSet backup, String address, String liveMailbox) throws IOException {
        AccountLookup.Identity identity =
                client.channel().sendName("/mailboxes/identity", address, AccountLookup.Identity.class);
        if (identity.registerName().isEmpty() || isSameMailbox(backup, liveMailbox)) {
            return liveMailbox;
        }
        Set<String> mailboxes = new HashSet<>();
        for (Snapshot snapshot : backup.snapshots()) {
            Snapshot.visitRegisters(
                    snapshot.getVerifiedRegistryFile(),
                    page -> page.getRegistersList().stream()
                            .filter(identity::matchesRegister)
                            .flatMap(image -> RegistryTransfer.findAssignedMailbox(image).stream())
                            .forEach(mailboxes::add));
        }
        if (mailboxes.size() != 1) {
            throw new TransferException(
                    "the backup has no mailbox that is known to be that of the present user %s. Name one with --from MAILBOX."
                            .formatted(address));
        }
        return mailboxes.iterator().next();
    }

    private Optional<String> describeUser(RegisterImage image) {
        return RegistryTransfer.isAddressRegister(image)
                ? Optional.of(image.getName())
                : Optional.of("an LDAP entry")
                        .filter(_ -> client.channel()
                                .sendName("/mailboxes/account", RegistryTransfer.getEntryId(image), Boolean.class));
    }

    /** A mailbox of another cluster has other UIDVALIDITY values, unless it was restored or imported from this one. */
    private boolean isSameMailbox(SnapshotSet backup, String mailbox) throws IOException {
        for (Snapshot snapshot : backup.snapshots()) {
            MailboxFiles files = MailboxFiles.locateMailbox(snapshot.directory(), mailbox);
            if (Files.exists(files.directory())) {
                Set<String> folders = collectFolderVersions(client.summarizeMailbox(mailbox));
                folders.retainAll(collectFolderVersions(files.readManifest()));
                return !folders.isEmpty();
            }
        }
        return false;
    }

    private static Set<String> collectFolderVersions(MailboxImage image) {
        Set<String> folders = new HashSet<>();
        image.getFoldersList()
                .forEach(folder -> folders.add(folder.getSummary().getUidValidity() + " "
                        + folder.getSummary().getName()));
        return folders;
    }
}
