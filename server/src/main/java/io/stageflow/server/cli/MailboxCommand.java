package io.stageflow.server.cli;

import io.stageflow.mail.maildir.ImportOptions;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "mailbox", description = "Operate on stored mail.")
final class MailboxCommand {
    static final class UidValidityConverter implements ITypeConverter<ImportOptions.UidValidity> {
        @Override
        public ImportOptions.UidValidity convert(String text) throws Exception {
            return Settings.createEnumParser(ImportOptions.UidValidity.class).parseValue(text);
        }
    }

    @Command(
            name = "import",
            description = "Import Dovecot Maildirs with their UIDs, flags and dates. Run it again to resume.")
    void importMailboxes(
            @Mixin MailboxTransfer transfer,
            @Option(
                            names = "--uid-validity",
                            paramLabel = "auto|keep|new",
                            defaultValue = "auto",
                            converter = UidValidityConverter.class,
                            description =
                                    "keep: clients keep their caches; right only if the Maildir has every message that they have seen. new: they download everything again. auto, the default: new for an export of Stageflow, otherwise keep.")
                    ImportOptions.UidValidity uidValidity,
            @Option(
                            names = "--assume-expunged",
                            description =
                                    "Treat a listed UID without a file as expunged, even if Dovecot's index does not say so.")
                    boolean assumesExpunges)
            throws IOException, InterruptedException {
        transfer.transferMailboxes("import", Map.of("uid_validity", uidValidity, "assume_expunged", assumesExpunges));
    }

    @Command(name = "export", description = "Export mailboxes as Dovecot Maildirs. Run it again to resume.")
    void exportMailboxes(
            @Mixin MailboxTransfer transfer,
            @Option(
                            names = "--delete",
                            description = "Delete the exported messages and folders that the mailbox no longer has.")
                    boolean deletesObsoleteFiles)
            throws IOException, InterruptedException {
        transfer.transferMailboxes("export", Map.of("delete", deletesObsoleteFiles));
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
