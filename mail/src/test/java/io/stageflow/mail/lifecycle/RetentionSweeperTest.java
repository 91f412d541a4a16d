package io.stageflow.mail.lifecycle;

import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.Folders;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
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
    void expungesOnlyWhileTheFolderHasTheNameOfTheRule(String renamedFolder, long expectedCount) {
        runtime.submitRequest(List.of(MAILBOX), Delivery.getDefaultInstance(), new byte[1]);
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder("Trash"));
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder("Other"));
        int folderId = client.findFolderId("Trash", MailboxReply.Status.NO_SUCH_FOLDER);
        client.executeCommand(MailboxCommand.newBuilder()
                .setFolderId(Folders.INBOX.getFolderId())
                .addUids(1)
                .setMoveToFolderId(folderId));
        runSweep("Trash 7", 100, 100, 100);

        requests.interceptBatch(
                0,
                runBefore(() -> client.executeCommand(MailboxCommand.newBuilder()
                        .setRenameFolder(MailboxCommand.Rename.newBuilder()
                                .setName(renamedFolder)
                                .setNewName("Kept")))));
        runSweep("Trash 7", 108, 108, 108);

        assertThat(client.readState(folderId).getState().getMessageCount()).isEqualTo(expectedCount);
    }

    @Test
    void keepsAFallbackInJunkButNotInAnotherFolder() {
        for (String headerPrefix : List.of("X-Spam-Status: Yes, score=9.0\r\n", FallbackVerdict.STATUS_LINE)) {
            Delivery.Builder delivery = Delivery.newBuilder().setHeaderPrefix(ByteString.copyFromUtf8(headerPrefix));
            runtime.submitRequest(List.of(MAILBOX), delivery.build(), new byte[1]);
            runtime.submitRequest(List.of(MAILBOX), delivery.setIsJunk(true).build(), new byte[1]);
        }
        runSweep("INBOX 7,Junk 7", 100, 100, 100);
        runSweep("INBOX 7,Junk 7", 108, 108, 108);

        assertThat(countMessages()).isOne();
        assertThat(client.readMessages(Folders.JUNK.getFolderId(), List.of(2L)).getMessagesList())
                .hasSize(1);
    }

    @Test
    void renameToAnotherRuleStartsThePeriodAgain() {
        String rules = "Archive 365,Trash 7";
        runtime.submitRequest(List.of(MAILBOX), Delivery.getDefaultInstance(), new byte[1]);
        client.executeCommand(MailboxCommand.newBuilder().setCreateFolder("Archive"));
        client.executeCommand(MailboxCommand.newBuilder()
                .setFolderId(Folders.INBOX.getFolderId())
                .addUids(1)
                .setMoveToFolderId(client.findFolderId("Archive", MailboxReply.Status.NO_SUCH_FOLDER)));
        runSweep(rules, 100, 100, 100);
        client.executeCommand(MailboxCommand.newBuilder()
                .setRenameFolder(
                        MailboxCommand.Rename.newBuilder().setName("Archive").setNewName("Trash")));
        runSweep(rules, 110, 110, 110);
        assertThat(countMessages()).isOne();

        runSweep(rules, 118, 118, 118);
        assertThat(countMessages()).isZero();
    }

    @Test
    void oneWrongClockExpungesNothingEarly() {
        runtime.submitRequest(List.of(MAILBOX), Delivery.getDefaultInstance(), new byte[1]);
        runSweep("INBOX 7", 1, 100, 100);
        runSweep("INBOX 7", 1, 100);
        runSweep("INBOX 7", 200, 106, 106);
        runSweep("INBOX 7", 200, 106);
        assertThatThrownBy(() -> runSweep("INBOX 7", 200)).hasMessageContaining("confirmed the time");
        assertThat(countMessages()).isOne();

        runSweep("INBOX 7", 1, 108, 108);
        assertThat(countMessages()).isZero();
    }

    @Test
    void ruleThatReturnsStartsItsPeriodAgain() {
        runtime.submitRequest(List.of(MAILBOX), Delivery.getDefaultInstance(), new byte[1]);
        runSweep("INBOX 7", 100, 100, 100);
        createSweeper(List.of(), 101, 101, 101).startSweep();
        runSweep("INBOX 7", 110, 110, 110);
        runSweep("INBOX 7", 116, 116, 116);
        assertThat(countMessages()).isOne();

        runSweep("INBOX 7", 118, 118, 118);
        assertThat(countMessages()).isZero();
    }

    @Test
    void restoredCopyStartsThePeriodAgain() {
        runtime.submitRequest(List.of(MAILBOX), Delivery.getDefaultInstance(), new byte[1]);
        runSweep("INBOX 7", 100, 100, 100);
        runtime.getKeyedClient().setReplayCount(1);
        runSweep("INBOX 7", 110, 110, 110);
        assertThat(countMessages()).isOne();

        runSweep("INBOX 7", 118, 118, 118);
        assertThat(countMessages()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"., inbox.Trash, INBOX/Trash", "/, a.b/c, a.b/c"})
    void ruleHasTheNameThatClientsSee(char delimiter, String name, String storedName) {
        assertThat(RetentionRule.parseRule(name + " 1", delimiter, _ -> Duration.ZERO)
                        .folderName())
                .isEqualTo(storedName);
    }

    private long countMessages() {
        return client.readUsage().join().getMessageCount();
    }

    /** The periods of the comma-separated {@code rules} and the clocks are in days. */
    private void runSweep(String rules, long... clockDays) {
        RetentionSweeper sweeper = createSweeper(
                Stream.of(rules.split(",", -1))
                        .map(rule -> RetentionRule.parseRule(rule, '/', days -> Duration.ofDays(Long.parseLong(days))))
                        .toList(),
                clockDays);
        sweeper.sweepMailbox(MAILBOX, sweeper.startSweep());
    }

    private RetentionSweeper createSweeper(List<RetentionRule> rules, long... clockDays) {
        return new RetentionSweeper(
                new MailboxInventory(null, requests, runtime.getBodyReader(), new AccountRegistry(requests), null),
                rules,
                () -> LongStream.of(clockDays)
                        .mapToObj(days -> Duration.ofDays(days).toMillis())
                        .toList());
    }
}
