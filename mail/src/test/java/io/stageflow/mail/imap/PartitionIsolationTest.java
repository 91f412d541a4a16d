package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.StoredDirectory;
import io.stageflow.mail.directory.UserStore;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.registry.AccountRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sessions that wait for an unavailable partition hold nothing that other accounts need. */
class PartitionIsolationTest extends ImapTestBase {
    private final CompletableFuture<Void> timeout = new CompletableFuture<>();
    private final AtomicInteger waitingCount = new AtomicInteger();

    @AfterEach
    void endWaits() {
        timeout.complete(null);
    }

    @Test
    void waitingCommandsLeaveTheContentMemoryToOthers() throws IOException {
        Client healthyClient = fixture.selectInbox();
        List<Client> clients = new ArrayList<>();
        // The content memory has room for 120 commands.
        for (int index = 0; index < 130; index++) {
            clients.add(fixture.connectClient());
            clients.getLast().runCommand("LOGIN waiting" + index + "@example.test " + ImapFixture.PASSWORD);
            clients.getLast().runCommand("EXAMINE INBOX");
        }
        for (Client client : clients) {
            stallNextQuery();
            client.sendLine("tag NOOP");
        }
        await().until(() -> waitingCount.get() == clients.size());
        healthyClient.runCommand("NOOP");
        timeout.complete(null);
        for (Client client : clients) {
            assertThat(client.readUntil("tag ")).startsWith("tag NO [UNAVAILABLE]");
        }
    }

    @Test
    void waitingFetchesLeaveCommandMemoryToOthers() throws IOException {
        List<Client> clients = new ArrayList<>();
        // The command memory has room for the records of 14 such commands.
        for (int index = 0; index < 17; index++) {
            Client client = fixture.connectClient();
            client.runCommand("LOGIN user" + index + "@example.test " + ImapFixture.PASSWORD);
            client.runCommand("APPEND INBOX {1+}\na");
            client.runCommand("SELECT INBOX");
            for (int messageCount = 1; messageCount < 256; messageCount *= 2) {
                client.runCommand("COPY 1:* INBOX");
            }
            clients.add(client);
        }
        Client healthyClient = clients.removeLast();
        for (int index = 0; index < clients.size(); index++) {
            stallNextQuery();
            clients.get(index).sendLine("tag FETCH 1:* ENVELOPE");
            int expectedCount = index + 1;
            await().pollInterval(Duration.ofMillis(5)).until(() -> waitingCount.get() == expectedCount);
        }
        assertThat(healthyClient.runCommand("FETCH 1:* ENVELOPE").lines()).hasSize(256);
    }

    private void stallNextQuery() {
        fixture.requests.interceptQuery(_ -> true, _ -> {
            waitingCount.incrementAndGet();
            return timeout.thenCompose(_ -> ImapFixture.createUnavailableReply());
        });
    }

    @Test
    void loginsThatWaitForTheRegistryLeaveTheirAddressUsable(@TempDir Path directory) throws IOException {
        try (StoredDirectory users = new StoredDirectory(
                        new StalledStore(),
                        new LocalDomains(Set.of("example.test"), ImapFixture.USER),
                        new AccountRegistry(fixture.requests),
                        new Metrics());
                ImapFixture loginFixture = new ImapFixture(directory, users)) {
            List<Client> clients = new ArrayList<>();
            for (int index = 0; index <= LoginThrottle.MAX_CONCURRENT_ATTEMPT_COUNT; index++) {
                clients.add(loginFixture.connectClient());
                clients.getLast().sendLine("tag LOGIN waiting" + index + "@example.test " + ImapFixture.PASSWORD);
            }
            await().until(() -> waitingCount.get() == clients.size());
            loginFixture.selectInbox();
            timeout.complete(null);
            for (Client client : clients) {
                assertThat(client.readUntil("tag ")).startsWith("tag NO [UNAVAILABLE]");
            }
        }
    }

    /** Has every user. Only the mailbox of the fixture's user is known without the registry. */
    private final class StalledStore implements UserStore {
        @Override
        public void startStore(AccountRegistry registry, Metrics metrics) {}

        @Override
        public List<User> findUsers(List<String> addresses) {
            return List.of(new StalledUser(addresses.getFirst()));
        }

        @Override
        public void close() {}
    }

    private final class StalledUser extends StubUser {
        StalledUser(String address) {
            super(address);
        }

        @Override
        public @Nullable String findCachedMailbox() {
            return address.equals(ImapFixture.USER) ? ImapFixture.USER : null;
        }

        @Override
        public String resolveMailbox() {
            waitingCount.incrementAndGet();
            timeout.join();
            throw new UnavailableException("the registry's partition has no majority");
        }
    }
}
