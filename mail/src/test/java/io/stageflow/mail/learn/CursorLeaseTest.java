package io.stageflow.mail.learn;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import org.junit.jupiter.api.Test;

class CursorLeaseTest {
    private long nowNanos;

    @Test
    void anotherNodeResumesFromTheStoredCursorOnlyAfterRenewalsEnd() {
        InMemoryRuntime<Delivery> runtime =
                new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                        .addKeyedStage("mailbox", new RegistryStage<>(new MailboxStage())));
        AccountRegistry registry = new AccountRegistry(runtime.getKeyedClient());
        CursorLease first = new CursorLease(registry, () -> nowNanos, 1);
        CursorLease second = new CursorLease(registry, () -> nowNanos, 2);

        assertThat(first.tryAcquire()).contains("");
        for (int index = 0; index < 3; index++) {
            nowNanos += CursorLease.TIMEOUT.toNanos();
            assertThat(first.renewIfDue("cursor")).isTrue();
            assertThat(second.tryAcquire()).isEmpty();
        }
        nowNanos += CursorLease.TIMEOUT.toNanos() - 1;
        assertThat(second.tryAcquire()).isEmpty();
        nowNanos++;
        assertThat(second.tryAcquire()).contains("cursor");
        assertThat(first.renewIfDue("outdated")).isFalse();
        assertThat(second.tryAcquire()).contains("cursor");
    }
}
