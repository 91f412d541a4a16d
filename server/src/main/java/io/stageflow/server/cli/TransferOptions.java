package io.stageflow.server.cli;

import io.stageflow.mail.backup.TransferJobs;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The options and the result line of the commands that read or write a backup. */
final class TransferOptions {
    /** The {@code --json} output. */
    record Result(String snapshot, TransferJobs.Totals totals) {
        void printText() {
            System.out.printf(
                    "%s: %d mailboxes, %d messages, %d bytes; %d messages transferred; %d errors%n",
                    snapshot,
                    totals.mailboxCount(),
                    totals.messageCount(),
                    totals.sizeBytes(),
                    totals.transferredCount(),
                    totals.errorCount());
        }

        int getExitCode() {
            return totals.errorCount() == 0 ? 0 : 1;
        }
    }

    @Parameters(paramLabel = "BACKUP", description = "The backup directory, on this host.")
    Path directory = Path.of("");

    @Option(names = "--jobs", paramLabel = "N", description = "Concurrent mailboxes. Default: ${DEFAULT-VALUE}.")
    private int jobCount = 8;

    TransferJobs createJobs() {
        return new TransferJobs(jobCount, System.err::println);
    }
}
