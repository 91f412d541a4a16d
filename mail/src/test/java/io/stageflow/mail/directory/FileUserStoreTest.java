package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.mailbox.Filters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FileUserStoreTest {
    static final Account ANN = new Account("ann@a.test", 3L << 29);
    private static final String ARGON2_HASH =
            "$argon2id$v=19$m=256,t=2,p=1$c2FsdHNhbHQ$XZ+rLFx4dpKwI44ADV0d/iL6LSeQwqiZ7xyZOyfT3uM";
    private static final Account JOERG = new Account("jörg@a.test", 0);

    @TempDir
    Path testDirectory;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private StoredDirectory directory;

    private FileUserStore store;

    @Test
    void resolvesUsersAliasesAndCatchAll() throws IOException {
        openDirectory(
                "\uFEFF# users\r\n\r\nUSER\tAnn@A.test * 1.5 GB # comment\r\nuser jo\u0308rg@a.test *\r\n"
                        + "alias team@a.test ann@a.test, all@a.test\nalias all@a.test team@a.test jörg@a.test\nalias @b.test jörg@a.test");
        for (String address : List.of("ANN+tag@a.test", "\"ann\"@a.test", "Postmaster", "postmaster@b.test")) {
            assertThat(directory.resolveRecipient(address).join()).as(address).containsExactly(ANN);
        }
        assertThat(directory.resolveRecipient("team+x@a.test").join()).containsExactly(ANN, JOERG);
        assertThat(directory.resolveRecipient("anyone@b.test").join()).containsExactly(JOERG);
        assertThat(Stream.of("bob@a.test", "ann@c.test", "postmaster@c.test", "ann"))
                .allSatisfy(address ->
                        assertThat(directory.resolveRecipient(address).join()).isEmpty());
        assertThat(directory.authenticate("ann@a.test", "*").join()).isEmpty();
    }

    @Test
    void aliasHasTargetsInOtherDomainsOnlyWithASmarthost() throws IOException {
        String content =
                "user ann@a.test *\nalias team@a.test ann@a.test, Bob@c.test\nalias all@a.test team@a.test bob@c.test";
        assertThatThrownBy(() -> openDirectory(content)).hasMessageContaining("smtp.smarthost is not set");

        Path file = testDirectory.resolve("users.txt");
        Path indexFile = testDirectory.resolve("users.index");
        LocalDomains domains = new LocalDomains(Set.of("a.test"), "ann@a.test", /* canForward= */ true);
        store = new FileUserStore(file, indexFile, domains);
        directory = cluster.startDirectory(store);
        store.synchronizeRegistry();
        assertThat(directory.resolveRecipient("all@a.test").join())
                .extracting(UserDirectory.Account::mailbox)
                .containsExactlyInAnyOrder("ann@a.test", Filters.createForwardKey("bob@c.test"));
        assertThat(directory.resolveRecipient("bob@c.test").join()).isEmpty();
        assertThat(directory.findMailbox("bob@c.test").join()).isEmpty();

        Files.writeString(file, content + " absent@a.test");
        assertThatThrownBy(() -> UserFileCheck.checkFile(file, domains, List.of()))
                .hasMessageContaining("has no entry");
    }

    /** The hashes come from libxcrypt and libargon2. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{SHA512-CRYPT}$6$saltsalt$u52K27Qr01mTxcBXDlJJRtzDuH3mXs4caJA26MtkWZ6q4JaJTZMs7A0VySYTfsRtcIX/nvURevC7UQAtqfONl1",
                "$5$rounds=1000$saltsalt$A0Df.x0BQOwrEvyh8S/z8pYx.b8J5C8wvr2VUSQVm00",
                "$2y$04$abcdefghijklmnopqrstuuxgaAVrATsv2cxAkEB3ENsaS.NPyRuGO",
                ARGON2_HASH
            })
    void verifiesPassword(String hash) throws IOException {
        openDirectory("user ann@a.test " + hash + " 1536M");
        assertThat(directory.authenticate("Ann@a.test", "sécret").join().map(FileUserStoreTest::removeVersion))
                .contains(ANN);
        assertThat(directory.authenticate("ann@a.test", "secret").join()).isEmpty();
        assertThat(directory.authenticate("bob@a.test", "sécret").join()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            user ANN@a.test *              | already defined in line 1
            user bob@a.test hunter2        | the password must be
            user bob@c.test *              | configured domains
            user bob@a.test * 1,5G         | is not a size
            user bob@a.test * id=          | expected id=ID
            user bob@a.test * id=1 id=2    | expected one id
            user bob@a.test id=1           | after the password hash
            user bob@a.test * id=mbx-Ym9i  | incomplete or altered
            bob@a.test:hunter2             | expected 'user
            alias bob@a.test nobody@a.test | has no entry
            alias bob@a.test bob@a.test    | expands to 0 mailboxes
            """)
    void namesTheLineOfAnError(String line, String expectedCause) {
        assertThatThrownBy(() -> openDirectory("user ann@a.test *\n" + line))
                .hasMessageContainingAll("users.txt: line 2: ", expectedCause)
                .hasMessageNotContaining("hunter2");
    }

    @Test
    void reloadsValidVersionsOnly() throws IOException {
        openDirectory("user ann@a.test *\n");
        replaceFile("user ann@a.test *\n"
                + IntStream.range(0, 20_000)
                        .mapToObj("user u%d@a.test *\n"::formatted)
                        .collect(Collectors.joining()));
        replaceFile("");
        assertThat(IntStream.range(0, 30_000)
                        .filter(index -> !store.findUsers(List.of("u" + index + "@a.test"))
                                .isEmpty()))
                .hasSize(20_000)
                .endsWith(19_999);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "user bob@a.test *",
                "alias bob@a.test ann@a.test",
                "user bob@a.test $5$salt$A0Df.x0BQOwrEvyh8S/z8pYx.b8J5C8wvr2VUSQVm00"
            })
    void confirmsALoginUntilItsCredentialsChange(String changedLine) throws IOException {
        openDirectory("user ann@a.test *\nuser bob@a.test " + ARGON2_HASH);
        Account account = directory.authenticate("bob@a.test", "sécret").join().orElseThrow();
        replaceFile("user ann@a.test *\nuser bob@a.test " + ARGON2_HASH + " 1K");
        assertThat(directory
                        .confirmLogin("bob@a.test", "sécret", account)
                        .join()
                        .map(Account::quotaBytes))
                .contains(1024L);
        replaceFile("user ann@a.test *\n" + changedLine);
        assertThat(directory.confirmLogin("bob@a.test", "sécret", account).join())
                .isEmpty();
    }

    @Test
    void rejectsTwoUsersWithOneId() {
        assertThatThrownBy(() -> openDirectory("user ann@a.test * id=7\nuser bob@a.test * 1G ID=7"))
                .hasMessageContaining("line 2: bob@a.test has the same id as line 1");
    }

    @Test
    void ignoresADamagedIndex() throws IOException {
        openDirectory("user ann@a.test *");
        byte[] index = Files.readAllBytes(testDirectory.resolve("users.index"));
        Path copy = testDirectory.resolve("copy");
        for (int offset = 0; offset < index.length; offset++) {
            index[offset] ^= 4;
            assertThat(UserIndex.openIndex(Files.write(copy, index)))
                    .as("offset=%d", offset)
                    .isNull();
            index[offset] ^= 4;
        }
        assertThat(UserIndex.openIndex(Files.write(copy, index))).isNotNull();
    }

    @Test
    void loadsAFileThatIsReplacedBetweenAllChecks() throws IOException {
        TestNode node = new TestNode(cluster, testDirectory);
        StringBuilder lines = new StringBuilder();
        for (int index = 0; index < 3; index++) {
            node.writeContent(TestNode.formatContent(
                    lines.append("user u%d@a.test *\n".formatted(index)).toString()));
            node.store.checkForChange();
        }
        assertThat(node.resolveMailbox("u1@a.test")).isEqualTo("u1@a.test");
    }

    @Test
    void namesUtf16WithoutAByteOrderMark() {
        assertThatThrownBy(() -> openDirectory("user ann@a.test *".replaceAll("[ -~]", "$0\0")))
                .hasMessageContaining("UTF-16");
    }

    @Test
    void readsQuotedFields() throws IOException {
        openDirectory("""
                "# users","",""
                "user","ann@a.test","%s","1.5 GB"
                "user";"jörg@a.test";"*";""
                "alias","team@a.test","ann@a.test, jörg@a.test"
                """.formatted(ARGON2_HASH));
        assertThat(directory.resolveRecipient("team@a.test").join()).containsExactly(ANN, JOERG);
        assertThat(directory.authenticate("ann@a.test", "sécret").join()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(strings = {"bob@straße.test", "bob@xn--strae-oqa.test"})
    void acceptsBothFormsOfADomain(String listedAddress) throws IOException {
        openDirectory("user ann@a.test *\nalias @straße.test ann@a.test\nuser " + listedAddress + " " + ARGON2_HASH);
        for (String address : List.of("Bob@Straße.test", "bob@XN--strae-oqa.test")) {
            assertThat(directory.resolveRecipient(address).join()).containsExactly(new Account(listedAddress, 0));
            assertThat(directory.authenticate(address, "sécret").join()).isPresent();
        }
        assertThat(directory.resolveRecipient("bob@strasse.test").join()).isEmpty();
    }

    @Test
    void rejectsDomainsWithoutACommaBetweenThem() {
        assertThatThrownBy(() -> new LocalDomains(Set.of("a.test", "b.test c.test"), "ann@a.test"))
                .hasMessageContaining("'b.test c.test' is not a domain");
    }

    static Account removeVersion(Account account) {
        return new Account(account.mailbox(), account.quotaBytes());
    }

    private void replaceFile(String content) throws IOException {
        Files.writeString(testDirectory.resolve("users.txt"), content);
        store.checkForChange();
        store.checkForChange();
        UserFileStatus.Hold hold = store.getStatus().hold();
        if (hold != null) {
            store.confirmVersion(hold.version());
        }
        store.synchronizeRegistry();
    }

    private void openDirectory(String content) throws IOException {
        store = new FileUserStore(
                Files.writeString(testDirectory.resolve("users.txt"), content),
                testDirectory.resolve("users.index"),
                TestCluster.DOMAINS);
        directory = cluster.startDirectory(store);
        store.synchronizeRegistry();
    }
}
