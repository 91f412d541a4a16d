package io.stageflow.server.cli;

import io.stageflow.mail.backup.SnapshotSet;
import io.stageflow.mail.backup.TransferJobs;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "verify-backup",
        description = "Read every file of a snapshot, or of the newest one in a directory. Needs no cluster.")
final class VerifyBackupCommand implements Callable<Integer> {
    @Mixin
    private TransferOptions options = new TransferOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        TransferJobs jobs = options.createJobs();
        SnapshotSet backup = SnapshotSet.openSnapshots(options.directory);
        backup.verifyFiles(jobs);
        var result = new TransferOptions.Result(backup.directory().toString(), jobs.getTotals());
        result.printText();
        return result.getExitCode();
    }
}
