package io.stageflow.mail.lifecycle;

import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.mailbox.MailboxClient;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RetentionSweeperTest {
    private static final String MAILBOX = "ann@a.test";

    private final InMemoryRuntime<Delivery> runtime =
            new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                    .addKeyedStage("mailbox-write", new RegistryStage<>(new MailboxStage())));
    private final InterceptingClient requests = new InterceptingClient(runtime.getKeyedClient());
    private final MailboxClient client = new MailboxClient(runtime.getKeyedClient(), MAILBOX);

    @ParameterizedTest
    @CsvSource({"Trash, 1", "Other, 0"})
    @SuppressWarnings("NullAway") // The sweep of one mailbox lists no keys and reads no users.
    void expungesOnlyWhileTheFolderHasTheNameOfTheRule(String renamedFolder, long expectedCount) {
        runtime.submitRequest(List.of(MAILBOX), Delivery.getDefaultInstance(), new byte[1]);
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder("Trash"));
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder("Other"));
        int folderId = client.findFolderId("Trash", MailboxReply.Status.NO_SUCH_FOLDER);
        client.executeCommand(MailboxCommand.newBuilder()
                .setFolderId(Folders.INBOX.getFolderId())
                .addUids(1)
                .setMoveToFolderId(folderId));
        RetentionSweeper sweeper = new RetentionSweeper(
                new MailboxInventory(null, requests, runtime.getBodyReader(), new AccountRegistry(requests), null),
                List.of(new RetentionRule("Trash", Duration.ZERO)));
        sweeper.sweepMailbox(MAILBOX);

        requests.interceptBatch(
                0,
                runBefore(() -> client.executeCommand(MailboxCommand.newBuilder()
                        .setRenameFolder(MailboxCommand.Rename.newBuilder()
                                .setName(renamedFolder)
                                .setNewName("Kept")))));
        sweeper.sweepMailbox(MAILBOX);

        assertThat(client.readState(folderId).getState().getMessageCount()).isEqualTo(expectedCount);
    }
}
