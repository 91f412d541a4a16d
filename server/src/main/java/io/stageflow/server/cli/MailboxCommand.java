package io.stageflow.server.cli;

import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "mailbox", description = "Operate on stored mail.")
final class MailboxCommand {
    @Command(
            name = "import",
            description = "Import Dovecot Maildirs with their UIDs, flags and dates. Run it again to resume.")
    void importMailboxes(@Mixin MailboxTransfer transfer) throws IOException, InterruptedException {
        transfer.transferMailboxes("import");
    }

    @Command(name = "export", description = "Export mailboxes as Dovecot Maildirs. Run it again to resume.")
    void exportMailboxes(@Mixin MailboxTransfer transfer) throws IOException, InterruptedException {
        transfer.transferMailboxes("export");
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
