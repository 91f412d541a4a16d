package io.stageflow.mail.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class QuotaCheckerTest {
    private static final long MESSAGE_SIZE_BYTES = 512 << 10;
    private static final Account ACCOUNT = new Account("ann@a.test", 300 << 20);

    @Test
    void everyNodeChecksMailboxBeforeMailFillsIt() {
        InMemoryRuntime<Delivery> runtime = createRuntime();
        QuotaChecker checker = new QuotaChecker(runtime, new Random(1));
        long usageBytes = 0;
        while (checker.checkRecipient(List.of(ACCOUNT), 0).join()) {
            if (usageBytes < ACCOUNT.quotaBytes() - QuotaChecker.MARGIN_BYTES) {
                assertThat(checker.mayExceedQuota(ACCOUNT, 0)).isFalse();
            }
            checker.recordMessage(ACCOUNT, MESSAGE_SIZE_BYTES);
            runtime.submitRequest(
                    List.of(ACCOUNT.mailbox()),
                    Delivery.newBuilder().setBodySizeBytes(MESSAGE_SIZE_BYTES).build(),
                    new byte[0]);
            usageBytes += MESSAGE_SIZE_BYTES;
            assertThat(usageBytes).isLessThanOrEqualTo(ACCOUNT.quotaBytes());
        }
        assertThat(usageBytes).isEqualTo(ACCOUNT.quotaBytes());

        for (int restartCount = 0; restartCount < 3; restartCount++) {
            InMemoryRuntime<Delivery> partner = createRuntime();
            QuotaChecker partnerChecker = new QuotaChecker(partner, new Random(1));
            runtime.sendStateTo(partner);
            assertThat(partnerChecker.mayExceedQuota(ACCOUNT, 0)).isTrue();
            assertThat(partnerChecker.mayExceedQuota(new Account("bob@a.test", ACCOUNT.quotaBytes()), 0))
                    .isFalse();
        }
    }

    private static InMemoryRuntime<Delivery> createRuntime() {
        return new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                .addKeyedStage("mailbox-write", new MailboxStage()));
    }
}
