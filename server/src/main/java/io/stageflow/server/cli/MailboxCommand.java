package io.stageflow.server.cli;

import io.stageflow.mail.maildir.TransferProgress;
import io.stageflow.server.mail.MigrationRoutes;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "mailbox", description = "Operate on stored mail.")
final class MailboxCommand {
    /** The arguments of an import or export. */
    static final class TransferArguments {
        @Parameters(index = "0", paramLabel = "ADDRESS", description = "The mailbox.")
        String address = "";

        @Parameters(
                index = "1",
                paramLabel = "MAILDIR",
                description = "A directory on the node, below its migration.directory.")
        String maildir = "";
    }

    @Command(
            name = "import",
            description = "Import a Dovecot Maildir with its UIDs, flags and dates. Run it again to resume.")
    void importMailbox(@Mixin AdminOptions admin, @Mixin TransferArguments arguments)
            throws IOException, InterruptedException {
        transferMailbox(admin, "import", arguments);
    }

    @Command(name = "export", description = "Export a mailbox as a Dovecot Maildir. Run it again to resume.")
    void exportMailbox(@Mixin AdminOptions admin, @Mixin TransferArguments arguments)
            throws IOException, InterruptedException {
        transferMailbox(admin, "export", arguments);
    }

    private static void transferMailbox(AdminOptions admin, String direction, TransferArguments arguments)
            throws IOException, InterruptedException {
        long messageCount = 0;
        Set<String> warnings = new LinkedHashSet<>();
        MigrationRoutes.Result step;
        do {
            step = admin.sendRequest(
                    "POST",
                    "/mailbox/" + direction,
                    Map.of("address", arguments.address, "maildir", arguments.maildir),
                    MigrationRoutes.Result.class);
            messageCount += step.progress().messageCount();
            for (String warning : step.progress().warnings()) {
                if (warnings.add(warning)) {
                    System.err.printf("Warning: %s: %s%n", arguments.address, warning);
                }
            }
            if (!step.progress().isComplete()) {
                System.err.printf("%s: %d messages so far%n", arguments.address, messageCount);
            }
        } while (!step.progress().isComplete());
        MigrationRoutes.Result total = new MigrationRoutes.Result(
                step.directory(), new TransferProgress(messageCount, true, List.copyOf(warnings)));
        admin.printResult(
                total,
                () -> System.out.printf(
                        "%d messages %sed: %s%n", total.progress().messageCount(), direction, total.directory()));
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
