package io.stageflow.server.cli;

import io.stageflow.mail.backup.AccountMailboxes;
import io.stageflow.mail.backup.SnapshotRestore;
import io.stageflow.mail.backup.SnapshotSet;
import io.stageflow.mail.backup.StoredMailClient;
import io.stageflow.mail.backup.TransferJobs;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.server.admin.AdminClient;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        description =
                "Restore a snapshot, or the newest one in a directory, into a cluster without mail; or one mailbox beside live mail. Run it again to resume.")
final class RestoreCommand implements Callable<Integer> {
    static final class Selection {
        @Option(
                names = "--mailbox",
                required = true,
                paramLabel = "ADDRESS",
                description = "Restore only this user's mail, below the folder Restored-TIME.")
        String address = "";

        @Option(
                names = "--from",
                paramLabel = "MAILBOX",
                description = "The mailbox in the backup, as `mailbox list` names it. Default: the user's own.")
        @Nullable
        String sourceMailbox;
    }

    @Mixin
    private AdminOptions admin = new AdminOptions();

    @Mixin
    private TransferOptions options = new TransferOptions();

    @ArgGroup(exclusive = false)
    private @Nullable Selection selection;

    @Option(
            names = "--new-uid-validity",
            description =
                    "Make clients download every folder again. For a read-only backup, or one that lacks the record of an earlier restore.")
    private boolean renewsUidValidity;

    @Option(
            names = "--keep-uid-validity",
            description =
                    "Let clients keep their caches. A folder that was recreated after the backup then gets its lower, former UIDVALIDITY.")
    private boolean keepsUidValidity;

    @Option(
            names = "--same-users",
            paramLabel = "FILE",
            description =
                    "Addresses of a user file, one per line, that keep their mail although their password hash has changed since the backup, or is *.")
    private @Nullable Path sameUsersFile;

    @Option(
            names = "--shard",
            paramLabel = "K/N",
            description = "Restore only this shard of a sharded backup. Start with 1/N, which restores the accounts.")
    private KeyShard shard = KeyShard.ALL;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (selection != null
                && (renewsUidValidity || keepsUidValidity || sameUsersFile != null || !shard.equals(KeyShard.ALL))) {
            throw new UserError(
                    "--keep-uid-validity, --new-uid-validity, --same-users and --shard do not apply to --mailbox");
        }
        if (selection == null && keepsUidValidity == renewsUidValidity) {
            throw new UserError(
                    "a snapshot cannot tell which folders were recreated after it. Pass either --keep-uid-validity, which keeps the clients' caches but lowers the UIDVALIDITY of such a folder, or --new-uid-validity, which makes clients download all folders again.");
        }
        TransferJobs jobs = options.createJobs();
        SnapshotSet backup = SnapshotSet.openSnapshots(options.directory);
        try (AdminClient adminClient = admin.createClient()) {
            StoredMailClient client = RetryingChannel.createClient(adminClient);
            SnapshotRestore restore = new SnapshotRestore(client, jobs, backup, keepsUidValidity);
            if (selection == null) {
                restore.restoreCluster(shard, readConfirmedAddresses());
            } else {
                String address = selection.address;
                String mailbox = client.findMailbox(address)
                        .orElseThrow(() -> new UserError("the directory has no user " + address));
                String folderName = restore.restoreBeside(
                        selection.sourceMailbox == null
                                ? new AccountMailboxes(client).findBackupMailbox(backup, address, mailbox)
                                : selection.sourceMailbox.toLowerCase(Locale.ROOT),
                        mailbox);
                System.err.printf("The mail is below the folder %s of %s.%n", folderName, address);
            }
        }
        var result = new TransferOptions.Result(backup.directory().toString(), jobs.getTotals());
        admin.printResult(result, result::printText);
        return result.getExitCode();
    }

    private Set<String> readConfirmedAddresses() throws IOException {
        if (sameUsersFile == null) {
            return Set.of();
        }
        try (Stream<String> lines = Files.lines(sameUsersFile)) {
            return lines.map(line -> line.replace("\uFEFF", "").strip())
                    .filter(line -> !line.isEmpty())
                    .map(UserDirectory::normalizeUserName)
                    .collect(Collectors.toSet());
        }
    }
}
