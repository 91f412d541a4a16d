package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.ImapFixture.PASSWORD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.StoredDirectory;
import io.stageflow.mail.directory.UserStore;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.registry.AccountRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Logins through the real directory, whose password threads the test can keep busy. */
class LoginStormTest {
    private static final int THREAD_COUNT = Math.max(2, Runtime.getRuntime().availableProcessors());
    private static final String OVERLOAD_RESPONSE = "* BYE " + ImapSession.OVERLOAD_TEXT + "\n";

    private final CompletableFuture<Void> hashCompletion = new CompletableFuture<>();
    private final List<String> hashedUsers = new CopyOnWriteArrayList<>();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private volatile String currentPassword = PASSWORD;
    private volatile Runnable onPasswordCheck = () -> {};
    private StoredDirectory users;
    private ImapFixture fixture;
    private int addressCount;

    @BeforeEach
    void openFixture(@TempDir Path directory) throws IOException {
        // The store has every mailbox, so the registry needs no client.
        users = new StoredDirectory(
                new Store(),
                new LocalDomains(Set.of("example.test"), ImapFixture.USER),
                new AccountRegistry(null),
                new Metrics());
        fixture = new ImapFixture(directory, false, List.of(IpRange.parseRange("127.0.0.1")), '/', users);
    }

    @AfterEach
    void closeFixture() throws IOException {
        hashCompletion.complete(null);
        fixture.close();
        users.close();
    }

    @Test
    void computesNoHashForClientsThatHaveLeft() throws IOException {
        Client openSession = logIn("open");
        occupyThreads();
        int connectionCount = fixture.getConnectionCount();
        List<Client> stormClients = new ArrayList<>();
        for (int index = 0; index < 20; index++) {
            stormClients.add(startLogin("storm" + index, PASSWORD));
        }
        await().until(() -> lookupCount.get() == 1 + THREAD_COUNT + stormClients.size());
        openSession.runCommand("SELECT INBOX");
        logIn("open");

        for (Client client : stormClients) {
            client.shutDownOutput();
        }
        for (Client client : stormClients) {
            assertThat(client.readUntil("* BYE")).isEqualTo(OVERLOAD_RESPONSE);
        }
        await().until(() -> fixture.getConnectionCount() == connectionCount + 1);
        hashCompletion.complete(null);
        logIn("later");

        assertThat(hashedUsers).noneMatch(name -> name.startsWith("storm"));
    }

    @Test
    void expiredLoginsGetByeAndAreNoFailures() throws IOException {
        occupyThreads();
        onPasswordCheck = () -> fixture.clockOffsetNanos.addAndGet(LoginCommand.TIMEOUT.toNanos());
        for (int index = 0; index <= LoginLimits.ACCOUNT_BURST_COUNT; index++) {
            assertThat(startLogin("ann", "wrong").readUntil("* BYE")).isEqualTo(OVERLOAD_RESPONSE);
        }
        onPasswordCheck = () -> {};
        hashCompletion.complete(null);

        logIn("ann");
        assertThat(hashedUsers).containsOnlyOnce("ann@example.test");
    }

    @Test
    void servesAScriptThatHalfClosesAfterItsCommands() throws IOException {
        Client client = startLogin("ann", PASSWORD + "\nlast LOGOUT");
        client.shutDownOutput();
        assertThat(client.readUntil("last OK")).contains("tag OK");
    }

    @Test
    void hashesAPasswordOncePerUserUntilItChanges() throws IOException {
        logIn("ann");
        logIn("ann");
        assertThat(startLogin("ann", "wrong").readUntil("tag ")).startsWith("tag NO [AUTHENTICATIONFAILED]");
        logIn("bob");
        assertThat(hashedUsers).containsExactly("ann@example.test", "bob@example.test");

        currentPassword = "changed";
        assertThat(startLogin("ann", PASSWORD).readUntil("tag ")).startsWith("tag NO [AUTHENTICATIONFAILED]");
        assertThat(startLogin("ann", "changed").readUntil("tag ")).startsWith("tag OK");
    }

    private void occupyThreads() throws IOException {
        int expectedCount = hashedUsers.size() + THREAD_COUNT;
        for (int index = 0; index < THREAD_COUNT; index++) {
            startLogin("blocking" + index, PASSWORD);
        }
        await().until(() -> hashedUsers.size() == expectedCount);
    }

    private Client logIn(String localPart) throws IOException {
        Client client = startLogin(localPart, PASSWORD);
        assertThat(client.readUntil("tag ")).startsWith("tag OK");
        return client;
    }

    private Client startLogin(String localPart, String password) throws IOException {
        addressCount++;
        Client client = fixture.connectClient(
                "PROXY TCP4 127.1.%d.%d 127.0.0.1 40000 143".formatted(addressCount / 256, addressCount % 256));
        client.sendLine("tag LOGIN " + localPart + "@example.test " + password);
        return client;
    }

    private final class Store implements UserStore {
        @Override
        public void startStore(AccountRegistry registry, Metrics metrics) {}

        @Override
        public List<User> findUsers(List<String> addresses) {
            return List.of(new StoredUser(addresses.getFirst()));
        }

        @Override
        public boolean isInMemory() {
            return true;
        }

        @Override
        public void close() {}
    }

    private final class StoredUser extends StubUser {
        StoredUser(String address) {
            super(address);
        }

        @Override
        public String getPasswordHash() {
            lookupCount.incrementAndGet();
            onPasswordCheck.run();
            return "$6$salt$" + currentPassword;
        }

        @Override
        public boolean checkPassword(String password) {
            hashedUsers.add(address);
            if (address.startsWith("blocking")) {
                hashCompletion.join();
            }
            return password.equals(currentPassword);
        }
    }
}
