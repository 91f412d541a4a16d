package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import io.stageflow.mail.smtp.SmtpFixture;
import io.stageflow.testsupport.ExpectedFailure;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** The failed logins of other clients do not lock a user out. */
class AccountLockoutTest {
    private final InMemoryRuntime<Delivery> runtime =
            new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                    .addKeyedStage("mailbox-write", new RegistryStage<>(new MailboxStage())));
    private final AtomicLong nowNanos = new AtomicLong();
    private LoginThrottle throttle = createThrottle();

    @Test
    void admitsTheOwnerFromAKnownAddressAfterARestart() {
        assertThat(tryLogin("127.0.1.1", Optional.of("ann"))).isTrue();
        throttle = createThrottle();
        for (int index = 1; index <= LoginLimits.ACCOUNT_BURST_COUNT; index++) {
            tryLogin("127.0.0." + index, Optional.empty());
        }
        assertThat(tryLogin("127.0.0.1", Optional.of("ann")))
                .as("login from a guessing address")
                .isFalse();
        assertThat(tryLogin("127.0.1.1", Optional.of("ann")))
                .as("login from a known address")
                .isTrue();
    }

    @Test
    void admitsTheOwnerFromANewAddressWhileOtherAddressesKeepGuessing() {
        for (int index = 0; index < 1000; index++) {
            nowNanos.addAndGet(Duration.ofSeconds(1).toNanos());
            tryLogin("127.0.0." + index % 25, Optional.empty());
        }
        assertThat(tryLogin("127.0.1.2", Optional.of("ann"))).isTrue();
    }

    @Test
    @ExpectedFailure(issue = "KB39", message = "login with the correct password from a new address")
    void admitsTheOwnerFromANewAddress() {
        assertThat(tryLogin("127.0.1.1", Optional.of("ann"))).isTrue();
        for (int index = 1; index <= LoginLimits.ACCOUNT_BURST_COUNT; index++) {
            assertThat(tryLogin("127.0.0." + index, Optional.empty())).isFalse();
        }
        assertThat(tryLogin("127.0.1.2", Optional.of("ann")))
                .as("login with the correct password from a new address")
                .isTrue();
    }

    private LoginThrottle createThrottle() {
        return new LoginThrottle(
                SmtpFixture.createRuntime(),
                new KnownClientStore(new AccountRegistry(runtime.getKeyedClient()), Runnable::run),
                nowNanos::get);
    }

    private boolean tryLogin(String clientAddress, Optional<String> passwordCheckResult) {
        try {
            return throttle.runAttempt(InetAddress.ofLiteral(clientAddress), "ann", () -> passwordCheckResult)
                    .isPresent();
        } catch (ImapException _) {
            return false;
        }
    }
}
