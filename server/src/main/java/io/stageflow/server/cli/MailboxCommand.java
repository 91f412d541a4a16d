package io.stageflow.server.cli;

import io.stageflow.mail.backup.AccountMailboxes;
import io.stageflow.mail.backup.StoredMailClient;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.mail.proto.MailboxImage;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mailbox", description = "Operate on stored mail.")
final class MailboxCommand {
    static final class UidValidityConverter implements ITypeConverter<ImportOptions.UidValidity> {
        @Override
        public ImportOptions.UidValidity convert(String text) throws Exception {
            return Settings.createEnumParser(ImportOptions.UidValidity.class).parseValue(text);
        }
    }

    static final class UnknownFilesConverter implements ITypeConverter<ImportOptions.UnknownFiles> {
        @Override
        public ImportOptions.UnknownFiles convert(String text) throws Exception {
            return Settings.createEnumParser(ImportOptions.UnknownFiles.class).parseValue(text);
        }
    }

    static final class MissingFoldersConverter implements ITypeConverter<ImportOptions.MissingFolders> {
        @Override
        public ImportOptions.MissingFolders convert(String text) throws Exception {
            return Settings.createEnumParser(ImportOptions.MissingFolders.class).parseValue(text);
        }
    }

    private static final String KEY_DESCRIPTION =
            "The name is one from `mailbox list`, even if a user with another mailbox has that address.";

    @Command(name = "list", description = "List all mailboxes with their size, also those of removed users.")
    void listMailboxes(@Mixin AdminOptions admin) throws IOException {
        try (AdminClient client = admin.createClient()) {
            streamMailboxes(client)
                    .forEach(mailbox ->
                            MailUsage.sumFolders(mailbox.getMailbox(), mailbox).printLine(admin));
        }
    }

    @Command(name = "usage", description = "Show the size of each domain, or of each folder of one mailbox.")
    void showUsage(
            @Mixin AdminOptions admin,
            @Parameters(arity = "0..1", paramLabel = "ADDRESS", description = "A user, or a mailbox without one.")
                    @Nullable
                    String name,
            @Option(names = "--key", description = KEY_DESCRIPTION) boolean isKey)
            throws IOException {
        try (AdminClient client = admin.createClient()) {
            Stream<MailUsage> lines = name == null
                    ? MailUsage.sumDomains(streamMailboxes(client)).stream()
                    : MailUsage.streamFolders(summarizeMailbox(RetryingChannel.createClient(client), name, isKey));
            lines.forEach(usage -> usage.printLine(admin));
        }
    }

    @Command(name = "delete", description = "Erase all messages, folders and scripts of a mailbox. This is final.")
    void deleteMailbox(
            @Mixin AdminOptions admin,
            @Parameters(paramLabel = "ADDRESS", description = "A user, or a mailbox without one.") String name,
            @Option(names = "--key", description = KEY_DESCRIPTION) boolean isKey,
            @Option(names = "--yes", description = "Without it, the command only says what it would erase.")
                    boolean isConfirmed)
            throws IOException {
        try (AdminClient adminClient = admin.createClient()) {
            StoredMailClient client = RetryingChannel.createClient(adminClient);
            MailboxImage mailbox = summarizeMailbox(client, name, isKey);
            MailUsage usage = MailUsage.sumFolders(mailbox.getMailbox(), mailbox);
            if (!isKey && !client.findMailbox(name).equals(Optional.of(usage.name()))) {
                requireFormerMailbox(new AccountMailboxes(client), name, usage.name());
            }
            if (!isConfirmed) {
                throw new UserError("mailbox=%s has %d messages. Pass --yes to erase them."
                        .formatted(usage.name(), usage.messageCount()));
            }
            client.eraseMailbox(usage.name());
            if (!isKey && usage.messageCount() == 0) {
                new AccountMailboxes(client).requireNoDetachedMail(usage.name());
            }
            admin.printResult(
                    usage,
                    () -> System.out.printf(
                            "Erased %d messages of mailbox=%s. They leave the disks within erasure_period.%n",
                            usage.messageCount(), usage.name()));
        }
    }

    /** Fails unless {@code mailbox} has no user now, and is that of the last user of {@code address}. */
    private static void requireFormerMailbox(AccountMailboxes accounts, String address, String mailbox) {
        accounts.findCurrentUser(mailbox).ifPresent(user -> {
            throw new UserError(
                    "%s has no user, and its last mailbox=%s belongs to %s. To erase that, name the user or pass --key."
                            .formatted(address, mailbox, user));
        });
        if (!accounts.findFormerMailbox(address).equals(mailbox)) {
            throw new UserError("the mailbox of %s changed during the command; run it again".formatted(address));
        }
    }

    private static Stream<MailboxImage> streamMailboxes(AdminClient client) {
        return RetryingChannel.createClient(client)
                .streamPages(KeyShard.ALL)
                .flatMap(page -> page.getMailboxesList().stream());
    }

    private static MailboxImage summarizeMailbox(StoredMailClient client, String name, boolean isKey) {
        if (isKey && Filters.isForwardKey(name)) {
            return client.summarizeMailbox(name);
        }
        Optional<String> userMailbox = isKey ? Optional.empty() : client.findMailbox(name);
        MailboxImage mailbox = client.summarizeMailbox(userMailbox.orElseGet(
                () -> isKey ? name.toLowerCase(Locale.ROOT) : new AccountMailboxes(client).findRecordedMailbox(name)));
        if (userMailbox.isEmpty() && mailbox.getFoldersCount() == 0 && !mailbox.hasScripts()) {
            throw new UserError("there is no user or mailbox " + name);
        }
        return mailbox;
    }

    @Command(
            name = "import",
            description =
                    "Import Dovecot Maildirs, or the accounts of an IMAP server, with their UIDs, flags and dates. Run it again to resume.")
    void importMailboxes(
            @Mixin MailboxTransfer transfer,
            @Option(
                            names = "--uid-validity",
                            paramLabel = "auto|keep|new",
                            defaultValue = "auto",
                            converter = UidValidityConverter.class,
                            description =
                                    "keep: clients keep their caches; right only if the source has every message that they have seen. new: they download everything again. auto, the default: new for an export of Stageflow, otherwise the earlier run's choice. A folder's first import needs keep or new.")
                    ImportOptions.UidValidity uidValidity,
            @Option(
                            names = "--assume-expunged",
                            description =
                                    "Treat a listed UID without a file as expunged, even if Dovecot's index does not say so.")
                    boolean assumesExpunges,
            @Option(
                            names = "--unknown-files",
                            paramLabel = "refuse|import|skip",
                            defaultValue = "refuse",
                            converter = UnknownFilesConverter.class,
                            description =
                                    "If the source went backwards since an earlier import, as after its restore. refuse, the default: list the files, and change nothing. import: add them. skip: never add them, and keep the messages that the source lacks.")
                    ImportOptions.UnknownFiles unknownFiles,
            @Option(
                            names = "--missing-folders",
                            paramLabel = "refuse|keep|expunge",
                            defaultValue = "refuse",
                            converter = MissingFoldersConverter.class,
                            description =
                                    "If the source no longer lists an imported folder. refuse, the default: name it, and change nothing. keep: keep its messages, even if they are imported into another folder too. expunge: expunge its imported messages.")
                    ImportOptions.MissingFolders missingFolders,
            @ArgGroup(exclusive = false, heading = "From an IMAP server:%n") @Nullable ImapSourceOptions imap)
            throws IOException, InterruptedException {
        if (imap != null) {
            if (assumesExpunges) {
                throw new UserError("--assume-expunged applies only to a Maildir");
            }
            transfer.transferMailboxes(
                    "import",
                    imap.createStep(
                            new ImportOptions(
                                    uidValidity,
                                    false,
                                    unknownFiles,
                                    missingFolders,
                                    imap.virtualFolders,
                                    imap.dropsInvalidFlags),
                            transfer.hasList()));
            return;
        }
        transfer.transferMaildirs(
                "import",
                Map.of(
                        "uid_validity",
                        uidValidity,
                        "assume_expunged",
                        assumesExpunges,
                        "unknown_files",
                        unknownFiles,
                        "missing_folders",
                        missingFolders));
    }

    @Command(name = "export", description = "Export mailboxes as Dovecot Maildirs. Run it again to resume.")
    void exportMailboxes(
            @Mixin MailboxTransfer transfer,
            @Option(
                            names = "--delete",
                            description = "Delete the exported messages and folders that the mailbox no longer has.")
                    boolean deletesObsoleteFiles)
            throws IOException, InterruptedException {
        transfer.transferMaildirs("export", Map.of("delete", deletesObsoleteFiles));
    }

    @Command(
            name = "reindex",
            description = "Rebuild one node's search index in the background. Search results stay complete.")
    void rebuildIndex(@Mixin AdminOptions admin, @Mixin NodeCommand.NodeOption node)
            throws IOException, InterruptedException {
        admin.printResult(
                admin.sendRequest("POST", "/reindex", Map.of("id", node.nodeId), Object.class),
                () -> System.out.printf(
                        "Node %d discarded its index and rebuilds it. The dashboard shows the progress under replication health.%n",
                        node.nodeId));
    }
}
