package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.directory.UserDirectory;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import io.stageflow.mail.smtp.SmtpFixture;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void countsTheFailuresOfAllLoginNamesOfAnAccount(@TempDir Path indexDirectory) throws IOException {
        AtomicLong checkCount = new AtomicLong();
        UserDirectory directory = new UserDirectory() {
            @Override
            public CompletableFuture<List<Account>> resolveRecipient(String address) {
                throw new UnsupportedOperationException();
            }

            @Override
            public CompletableFuture<Optional<String>> findAccountId(String userName) {
                return CompletableFuture.completedFuture(Optional.of("id"));
            }

            @Override
            public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
                checkCount.incrementAndGet();
                return CompletableFuture.completedFuture(Optional.empty());
            }
        };
        try (ImapFixture fixture = new ImapFixture(indexDirectory, directory)) {
            List<ImapFixture.Client> clients = new ArrayList<>();
            for (int index = 0; index <= LoginLimits.PAIR_BURST_COUNT; index++) {
                clients.add(fixture.connectClient());
                clients.getLast().sendLine("tag LOGIN name%d@example.test wrong".formatted(index));
            }
            for (ImapFixture.Client client : clients) {
                assertThat(client.readUntil("tag ")).startsWith("tag NO");
            }
        }
        assertThat(checkCount).hasValue(LoginLimits.PAIR_BURST_COUNT);
    }

    @Test
    void limitsTheConcurrentLookupsOfAClient(@TempDir Path indexDirectory) throws IOException {
        AtomicLong lookupCount = new AtomicLong();
        AtomicLong maxLookupCount = new AtomicLong();
        UserDirectory directory = new UserDirectory() {
            @Override
            public CompletableFuture<List<Account>> resolveRecipient(String address) {
                throw new UnsupportedOperationException();
            }

            @Override
            public CompletableFuture<Optional<String>> findAccountId(String userName) {
                maxLookupCount.accumulateAndGet(lookupCount.incrementAndGet(), Math::max);
                return CompletableFuture.supplyAsync(
                        () -> {
                            lookupCount.decrementAndGet();
                            return Optional.empty();
                        },
                        CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS));
            }

            @Override
            public CompletableFuture<Optional<Account>> authenticate(String userName, String password) {
                return CompletableFuture.completedFuture(Optional.of(new Account(userName, 0)));
            }
        };
        try (ImapFixture fixture = new ImapFixture(indexDirectory, directory)) {
            List<ImapFixture.Client> clients = new ArrayList<>();
            for (int index = 0; index < 2 * LoginThrottle.MAX_CONCURRENT_ATTEMPT_COUNT; index++) {
                clients.add(fixture.connectClient());
            }
            for (ImapFixture.Client client : clients) {
                client.sendLine("tag LOGIN ann@example.test secret");
            }
            for (ImapFixture.Client client : clients) {
                assertThat(client.readUntil("tag ")).contains("tag OK");
            }
        }
        assertThat(maxLookupCount).hasValueLessThanOrEqualTo(LoginThrottle.MAX_CONCURRENT_ATTEMPT_COUNT);
    }

    @Test
    void storesTheClientsOfTheLatestLoginsOnAllNodes() {
        AccountRegistry registry = new AccountRegistry(runtime.getKeyedClient());
        KnownClientStore firstStore = new KnownClientStore(registry, Runnable::run);
        KnownClientStore secondStore = new KnownClientStore(registry, Runnable::run);
        for (long clientKey = 2; clientKey <= 5; clientKey++) {
            firstStore.addClient(7, 1);
            secondStore.addClient(7, clientKey);
        }
        assertThat(List.of(1L, 2L, 3L, 4L, 5L))
                .filteredOn(clientKey -> firstStore.containsClient(7, clientKey))
                .containsExactly(1L, 3L, 4L, 5L);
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
