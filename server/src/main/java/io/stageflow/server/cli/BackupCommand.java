package io.stageflow.server.cli;

import io.stageflow.mail.backup.ClusterBackup;
import io.stageflow.mail.backup.SnapshotSet;
import io.stageflow.mail.backup.TransferJobs;
import io.stageflow.mail.lifecycle.KeyShard;
import io.stageflow.server.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        description = "Add a snapshot of all mail of a running cluster to a directory. Run it again to resume.")
final class BackupCommand implements Callable<Integer> {
    @Mixin
    private AdminOptions admin = new AdminOptions();

    @Mixin
    private TransferOptions options = new TransferOptions();

    @Option(
            names = "--quick",
            description = "Check only the sizes of the files that the previous snapshot supplies, not their content.")
    private boolean isQuick;

    @Option(
            names = "--shard",
            paramLabel = "K/N",
            description = "Copy only the Kth of N equal shares of the mailboxes, so that N commands can run at once.")
    private KeyShard shard = KeyShard.ALL;

    @Override
    public Integer call() throws IOException, InterruptedException {
        TransferJobs jobs = options.createJobs();
        try (AdminClient client = admin.createClient()) {
            Path snapshot = new ClusterBackup(
                            RetryingChannel.createClient(client),
                            jobs,
                            SnapshotSet.locateShard(options.directory, shard),
                            shard,
                            !isQuick)
                    .writeSnapshot();
            var result = new TransferOptions.Result(snapshot.toString(), jobs.getTotals());
            admin.printResult(result, result::printText);
            return result.getExitCode();
        }
    }
}
