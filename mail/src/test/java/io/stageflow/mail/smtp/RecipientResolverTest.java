package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecipientResolverTest {
    private final InMemoryRuntime<Envelope> runtime =
            new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Envelope::toByteArray, Envelope::parseFrom))
                    .addStatelessStage(
                            "score",
                            new ScoreStage(SpamModel.loadDefault(), SignatureSet.loadFiles(List.of())),
                            Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                    .addKeyedStage("mailbox-write", new MailboxStage()));
    private CompletableFuture<List<Account>> lookup =
            CompletableFuture.completedFuture(List.of(new Account("ann@a.test", 1000)));
    private final RecipientResolver resolver = new RecipientResolver(
            new UserDirectory() {
                @Override
                public CompletableFuture<List<Account>> resolveRecipient(String address) {
                    return lookup;
                }

                @Override
                public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
                    throw new UnsupportedOperationException();
                }
            },
            runtime);

    RecipientResolverTest() throws IOException {}

    @Test
    void checksTheQuotaAgainstUsageAndDeclaredSize() {
        deliverMessage(600);
        assertThat(getRefusal(100)).isNull();
        assertThat(getRefusal(500)).isEqualTo(Reply.OVER_QUOTA);
        deliverMessage(400);
        assertThat(runtime.getKeyedClient().listOutputs()).hasSize(2);
        assertThat(getRefusal(0)).isEqualTo(Reply.OVER_QUOTA);
        lookup = CompletableFuture.completedFuture(
                List.of(new Account("ann@a.test", 1000), new Account("bob@a.test", 1000)));
        assertThat(getRefusal(0)).isNull();
    }

    @Test
    void boundsAMailboxThatAnAliasFills() {
        lookup = CompletableFuture.completedFuture(
                List.of(new Account("bob@a.test", 0), new Account("ann@a.test", 100_000)));
        int acceptedCount = 0;
        while (acceptedCount < 100 && getRefusal(10_000) == null) {
            deliverMessage(10_000);
            acceptedCount++;
        }
        assertThat(acceptedCount).isEqualTo(12);
        assertThat(getRefusal(10_000)).isEqualTo(Reply.OVER_QUOTA);
    }

    @Test
    void externalTargetWaitsForThePartitionsUpgrade() {
        lookup = CompletableFuture.completedFuture(List.of(new Account(Filters.createForwardKey("a@b.test"), 0)));
        assertThat(getRefusal(0)).isNull();

        runtime.getKeyedClient().setStageVersion(3);
        assertThat(resolver.resolveRecipient("ann@a.test", 0, 1)).isCompletedExceptionally();
    }

    @Test
    void reportsADirectoryOutageAsTemporary() {
        lookup = CompletableFuture.failedFuture(new UnavailableException("no server answers"));
        assertThat(getRefusal(0).getLine()).startsWith("451 ");
    }

    private Reply getRefusal(long declaredSizeBytes) {
        return resolver.resolveRecipient("ann@a.test", declaredSizeBytes, 1)
                .join()
                .refusal();
    }

    private void deliverMessage(int sizeBytes) {
        runtime.submitRequest(
                List.of("ann@a.test"),
                Envelope.newBuilder().setBodySizeBytes(sizeBytes).build(),
                new byte[sizeBytes]);
    }
}
