package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.FileUserStoreTest.ANN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.unboundid.ldap.sdk.LDAPConnection;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.directory.UserDirectory.Account;
import io.stageflow.mail.proto.LdapIdRecord;
import io.stageflow.mail.proto.RegisterImage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.LdapAccounts;
import io.stageflow.mail.registry.RegistryTransfer;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs against OpenLDAP. */
class LdapUserStoreTest {
    private static final String BOB = "bob@a.test";

    @TempDir
    Path testDirectory;

    /** The one that was opened last. */
    private LdapUserStore store;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @Test
    void findsUsersAndReportsOutages() throws IOException {
        Server server = new Server("");
        StoredDirectory directory = openDirectory(server.url);
        StoredDirectory misconfigured = openDirectory(List.of(server.url), List.of(), "ou=absent,o=test");
        for (int startCount = 0; startCount < 2; startCount++) {
            assertUnavailable(directory, "ann@a.test");
            try (TestProcess _ = server.startProcess()) {
                assertThat(Stream.of("ann+tag@a.test", "Sales@b.test", "postmaster"))
                        .allSatisfy(name -> assertThat(
                                        directory.resolveRecipient(name).join())
                                .containsExactly(ANN));
                assertThat(Stream.of(BOB, "a*@a.test", "x)(mail=ann@a.test"))
                        .allSatisfy(name ->
                                assertThat(resolveMailboxes(directory, name)).isEmpty());
                assertThat(directory.authenticate("ANN@a.test", "secret").join().map(FileUserStoreTest::removeVersion))
                        .contains(ANN);
                assertThat(Stream.of("", "wrong"))
                        .allSatisfy(password -> assertThat(directory
                                        .authenticate("ann@a.test", password)
                                        .join())
                                .isEmpty());
                assertUnavailable(misconfigured, "ann@a.test");
            }
        }
    }

    @Test
    void bindsMailToEntriesAndNotToAddresses() throws Exception {
        cluster.deliverMessage(BOB);
        cluster.deliverMessage("dave@a.test");
        Server server = new Server("", formatUser("bob"), formatUser("dave", "createTimestamp: 99990101000000Z"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            awaitScan();
            administrator.modifyDN("cn=bob,o=test", "cn=carol", true);
            replaceValue(administrator, "carol", "mail", "carol@a.test");
            administrator.add(formatUser("bob").split("\n", -1));
            String secondMailbox = resolveMailboxes(directory, BOB).getFirst();
            assertThat(secondMailbox).isNotEqualTo(BOB);
            assertThat(resolveMailboxes(directory, "carol@a.test")).containsExactly(BOB);
            assertThat(resolveMailboxes(directory, "dave@a.test"))
                    .singleElement()
                    .isNotEqualTo("dave@a.test");

            cluster.deliverMessage(secondMailbox);
            administrator.delete("cn=bob,o=test");
            administrator.add(formatUser("bob").split("\n", -1));
            assertThat(resolveMailboxes(directory, BOB)).singleElement().isNotIn(BOB, secondMailbox);
            cluster.createAssignments(openDirectory(server.url)).attachMailbox(BOB, secondMailbox);
            await().until(() -> resolveMailboxes(directory, BOB).equals(List.of(secondMailbox)));
        }
    }

    @Test
    void confirmsALoginUntilThePasswordChanges() throws Exception {
        Server server = new Server("", formatUser("bob"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            Account account = directory.authenticate(BOB, "secret").join().orElseThrow();
            assertThat(directory.confirmLogin(BOB, "secret", account).join()).contains(account);
            replaceValue(administrator, "bob", "description", "1K");
            assertThat(directory.confirmLogin(BOB, "secret", account).join().map(Account::quotaBytes))
                    .contains(1024L);
            replaceValue(administrator, "bob", "userPassword", "changed");
            assertThat(directory.confirmLogin(BOB, "secret", account).join()).isEmpty();
        }
    }

    @ParameterizedTest(name = "hidesChangeTime={0}")
    @ValueSource(booleans = {false, true})
    void sessionsLockNoAccountAfterAPasswordChange(boolean hidesChangeTime) throws Exception {
        Server server = createPolicyServer(hidesChangeTime);
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            List<StoredDirectory> nodes = List.of(openDirectory(server.url), openDirectory(server.url));
            List<Account> sessions = IntStream.range(0, 6)
                    .mapToObj(index -> nodes.get(index % 2)
                            .authenticate(BOB, "secret")
                            .join()
                            .orElseThrow())
                    .toList();
            replaceValue(administrator, "bob", "userPassword", "changed");

            for (int index = 0; index < sessions.size(); index++) {
                assertThat(nodes.get(index % 2)
                                .confirmLogin(BOB, "secret", sessions.get(index))
                                .join())
                        .isEmpty();
            }
            assertThat(LdapEntries.listValues(administrator.getEntry("cn=bob,o=test", "+"), "pwdFailureTime"))
                    .hasSize(hidesChangeTime ? 1 : 0);
            Account account =
                    nodes.getFirst().authenticate(BOB, "changed").join().orElseThrow();
            replaceValue(administrator, "bob", "description", "1K");
            assertThat(nodes.getFirst().confirmLogin(BOB, "changed", account).join())
                    .isPresent();
        }
    }

    @Test
    void sessionBindsAgainOnlyWhenItsAccountIsLocked() throws Exception {
        Server server = createPolicyServer(/* hidesChangeTime= */ false);
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            replaceValue(administrator, "bob", "userPassword", "changed");
            StoredDirectory directory = openDirectory(server.url);
            Account account = directory.authenticate(BOB, "changed").join().orElseThrow();

            // A bind with this password would fail.
            assertThat(directory.confirmLogin(BOB, "unused", account).join()).contains(account);
            replaceValue(administrator, "bob", "pwdAccountLockedTime", "000001010000Z");
            assertThat(directory.confirmLogin(BOB, "changed", account).join()).isEmpty();
        }
    }

    /** A token needs no bind, so the server does not refuse its user. */
    @Test
    void findsDisabledUsersOnlyForAMasterUser() throws Exception {
        Server server = new Server(
                """
                moduleload ppolicy
                attributetype ( 1.3.6.1.4.1.32473.1 NAME 'userAccountControl' SYNTAX 1.3.6.1.4.1.1466.115.121.1.27 )
                attributetype ( 1.3.6.1.4.1.32473.2 NAME 'nsAccountLock' SYNTAX 1.3.6.1.4.1.1466.115.121.1.15 )""",
                formatUser("off1", "pwdAccountLockedTime: 000001010000Z"),
                formatUser("off2", "userAccountControl: 66050"),
                formatUser("off3", "nsAccountLock: TRUE"),
                formatUser("on1", "pwdAccountLockedTime: 20200101000000Z"),
                formatUser("on2", "userAccountControl: 66048"),
                formatUser("on3", "nsAccountLock: false"));
        List<String> names = List.of("off1", "off2", "off3", "on1", "on2", "on3");
        try (TestProcess _ = server.startProcess()) {
            StoredDirectory directory = openDirectory(server.url);
            assertThat(names)
                    .allMatch(name -> directory
                            .findAccount(name + "@a.test", /* includesDisabled= */ true)
                            .join()
                            .isPresent())
                    .filteredOn(name -> directory
                            .findAccount(name + "@a.test", /* includesDisabled= */ false)
                            .join()
                            .isPresent())
                    .containsExactly("on1", "on2", "on3");
        }
    }

    /** MIT Kerberos keeps its keys in the user's entry, independently of userPassword. */
    @Test
    void sessionEndsAfterAPasswordChangeThatKeepsTheKerberosPassword() throws Exception {
        assertChangeEndsSession(
                new Server(
                        "attributetype ( 1.3.6.1.4.1.32473.1 NAME 'krbLastPwdChange' SYNTAX 1.3.6.1.4.1.1466.115.121.1.24 )",
                        formatUser("bob", "krbLastPwdChange: 20200101000000Z")),
                "userPassword",
                "changed");
    }

    @Test
    void sessionEndsWhenItsAccountIsNotYetValid() throws Exception {
        assertChangeEndsSession(
                createPolicyServer(/* hidesChangeTime= */ false, "pwdChangedTime: 20200101000000Z"),
                "pwdStartTime",
                "20990101000000Z");
    }

    @Test
    @ExpectedFailure(issue = "LP1", message = "session after the change")
    void sessionEndsAfterAPasswordChangeThatKeepsTheChangeTime() throws Exception {
        assertChangeEndsSession(
                new Server("moduleload ppolicy", formatUser("bob", "pwdChangedTime: 20200101000000Z")),
                "userPassword",
                "changed");
    }

    private void assertChangeEndsSession(Server server, String attribute, String value) throws Exception {
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            Account account = directory.authenticate(BOB, "secret").join().orElseThrow();

            replaceValue(administrator, "bob", attribute, value);

            assertThat(directory.authenticate(BOB, "secret").join()).isEmpty();
            assertThat(directory.confirmLogin(BOB, "secret", account).join())
                    .as("session after the change")
                    .isEmpty();
        }
    }

    private Server createPolicyServer(boolean hidesChangeTime, String... userLines) throws IOException {
        return new Server(
                "moduleload ppolicy",
                List.of(
                        hidesChangeTime ? "access to attrs=pwdChangedTime by * none" : "",
                        "access to * by * read",
                        "lastbind on",
                        "overlay ppolicy",
                        "ppolicy_default cn=policy,o=test"),
                formatUser("bob", userLines),
                """
                dn: cn=policy,o=test
                objectClass: device
                objectClass: pwdPolicy
                pwdAttribute: userPassword
                pwdLockout: TRUE
                pwdMaxFailure: 5""");
    }

    @Test
    void failsOverFromServersThatAcceptConnections() throws IOException {
        Server healthy = new Server("");
        Server refusing = new Server("disallow bind_simple");
        try (TestProcess _ = healthy.startProcess();
                TestProcess _ = refusing.startProcess();
                ServerSocket hung = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
            var logins = Stream.of(
                            "ldap://127.0.0.1:" + hung.getLocalPort(),
                            "ldaps://127.0.0.1:" + hung.getLocalPort(),
                            refusing.url)
                    .map(url -> openDirectory(List.of(url, healthy.url), List.of(), "o=test"))
                    .map(directory -> directory.authenticate("ann@a.test", "secret"))
                    .toList();
            logins.forEach(login -> assertThat(
                            login.thenApply(account -> account.orElseThrow().mailbox()))
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo("ann@a.test"));
        }
    }

    @Test
    void returnsFromAnOutdatedReplicaToTheFirstServer() throws IOException {
        Server primary = new Server("", formatUser("bob"));
        Server replica = new Server("");
        try (TestProcess _ = replica.startProcess()) {
            StoredDirectory directory = openDirectory(List.of(primary.url, replica.url), List.of(), "o=test");
            assertUnavailable(directory, BOB);
            assertThat(resolveMailboxes(directory, "ann@a.test")).containsExactly("ann@a.test");
            try (TestProcess _ = primary.startProcess()) {
                await().atMost(Duration.ofSeconds(30))
                        .ignoreExceptions()
                        .untilAsserted(() ->
                                assertThat(resolveMailboxes(directory, BOB)).containsExactly(BOB));
            }
        }
    }

    /** An empty result is a 550. Either the mailbox or a temporary failure would be correct. */
    @Test
    void doesNotRefuseAUserThatALaggingReplicaLacks() throws IOException {
        Server primary = new Server("", formatUser("bob"));
        Server replica = new Server("");
        List<String> urls = List.of(primary.url, replica.url);
        try (TestProcess _ = replica.startProcess()) {
            try (TestProcess _ = primary.startProcess()) {
                assertThat(resolveMailboxes(openDirectory(urls, List.of(), "o=test"), BOB))
                        .containsExactly(BOB);
            }
            assertThat(openDirectory(urls, List.of(), "o=test")
                            .resolveRecipient(BOB)
                            .handle((accounts, failure) -> failure == null
                                    ? accounts.isEmpty()
                                    : !(failure.getCause() instanceof UnavailableException))
                            .join())
                    .as("permanent refusal of a user that only the replica lacks")
                    .isFalse();
        }
    }

    @Test
    @ExpectedFailure(issue = "LD1", message = "lookup after a crash of the server")
    void usesAServerThatCrashedAfterADeletion() throws Exception {
        assertLookupAfterACrash("");
    }

    @Test
    void usesACrashedServerThatWritesEveryCheckpoint() throws Exception {
        assertLookupAfterACrash("syncprov-checkpoint 1 1");
    }

    private void assertLookupAfterACrash(String directive) throws Exception {
        Server server = new Server("moduleload syncprov");
        Path entryFile = Files.writeString(server.serverDirectory.resolve("bob.ldif"), formatUser("bob") + "\n");
        // -w stores a contextCSN, as any earlier checkpoint does.
        TestProcess.runCommand(
                "/usr/sbin/slapadd", "-w", "-f", server.configurationFile.toString(), "-l", entryFile.toString());
        Files.writeString(server.configurationFile, "overlay syncprov\n" + directive + "\n", StandardOpenOption.APPEND);
        try (LdapServers servers =
                new LdapServers(List.of(server.url), null, "o=test", change -> change.apply(ByteString.EMPTY))) {
            try (TestProcess _ = server.startProcess();
                    LDAPConnection administrator = server.connectAdministrator()) {
                administrator.delete("cn=bob,o=test");
                servers.runOperation(pool -> pool.getEntry("cn=ann,o=test"));
            }
            try (TestProcess _ = server.startProcess()) {
                servers.probeServers(new SearchRequest("o=test", SearchScope.BASE, "(objectClass=*)"));
                assertThatCode(() -> servers.runOperation(pool -> pool.getEntry("cn=ann,o=test")))
                        .as("lookup after a crash of the server")
                        .doesNotThrowAnyException();
            }
        }
    }

    @Test
    void treatsARefusedBindAsAFailedLogin() throws Exception {
        Server server = new Server("disallow bind_simple");
        try (TestProcess _ = server.startProcess();
                LdapServers servers = new LdapServers(
                        List.of(server.url), null, "o=test", change -> change.apply(ByteString.EMPTY))) {
            assertThat(servers.checkPassword("cn=ann,o=test", "secret")).isFalse();
        }
    }

    @Test
    void followsReferencesToConfiguredServersOnly() throws IOException {
        Server child = new Server("", formatUser("bob"));
        Server parent = new Server(
                "",
                formatReference("bob", child.url + "/cn=bob,o=test"),
                formatReference("zones", "ldap://zones.invalid/DC=DomainDnsZones,o=test"));
        try (TestProcess _ = child.startProcess();
                TestProcess _ = parent.startProcess()) {
            StoredDirectory incomplete = openDirectory(parent.url);
            assertThat(resolveMailboxes(incomplete, "ann@a.test")).containsExactly("ann@a.test");
            assertUnavailable(incomplete, "ann+tag@a.test");
            assertUnavailable(incomplete, BOB);
            StoredDirectory complete = openDirectory(List.of(parent.url), List.of(child.url), "o=test");
            assertThat(resolveMailboxes(complete, "bob+tag@a.test")).containsExactly(BOB);
            assertThat(complete.authenticate(BOB, "secret").join()).isPresent();
            assertThat(resolveMailboxes(complete, "nobody@a.test")).isEmpty();
        }
    }

    @Test
    @ExpectedFailure(issue = "RP17", message = "login of a user of the main server")
    void servesTheMainServersUsersWhileAReferredServerIsDown() throws IOException {
        Server child = new Server("", formatUser("bob"));
        Server parent = new Server("", formatReference("bob", child.url + "/cn=bob,o=test"));
        try (TestProcess _ = parent.startProcess()) {
            StoredDirectory directory;
            try (TestProcess _ = child.startProcess()) {
                directory = openDirectory(List.of(parent.url), List.of(child.url), "o=test");
                awaitScan(child.url);
            }
            assertThatCode(() -> directory
                            .authenticate("ann@a.test", "secret")
                            .join()
                            .orElseThrow())
                    .as("login of a user of the main server")
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void expandsAReferredGroupWithAMemberOnTheMainServer() throws IOException {
        Server child = new Server(
                "",
                formatEntry(
                        "team",
                        "groupOfNames",
                        "mail: team@a.test",
                        "member: cn=bob,o=test",
                        "member: cn=deleted,o=test"));
        Server parent = new Server("", formatUser("bob"), formatReference("team", child.url + "/cn=team,o=test"));
        try (TestProcess _ = child.startProcess();
                TestProcess _ = parent.startProcess()) {
            assertThat(resolveMailboxes(
                            openDirectory(List.of(parent.url), List.of(child.url), "o=test"), "team@a.test"))
                    .containsExactly(BOB);
        }
    }

    @Test
    void failsOverBetweenTheUrlsOfAReference() throws IOException {
        String stoppedUrl = new Server("").url;
        Server child = new Server("", formatUser("bob"));
        Server parent = new Server(
                "",
                formatEntry(
                        "bob",
                        "referral",
                        "ref: " + stoppedUrl + "/cn=bob,o=test",
                        "ref: " + child.url + "/cn=bob,o=test"));
        try (TestProcess _ = child.startProcess();
                TestProcess _ = parent.startProcess()) {
            StoredDirectory directory = openDirectory(List.of(parent.url), List.of(stoppedUrl, child.url), "o=test");
            assertThat(resolveMailboxes(directory, BOB)).containsExactly(BOB);
            assertThat(directory.authenticate(BOB, "secret").join()).isPresent();
            awaitScan(stoppedUrl, child.url);
        }
    }

    @Test
    void refusesAPosixGroupWithAMemberThatAnUnconfiguredServerMayHave() throws IOException {
        Server server = new Server(
                "include /etc/ldap/schema/cosine.schema\ninclude /etc/ldap/schema/nis.schema",
                formatUser("carol", "uid: carol"),
                formatReference("bob", "ldap://branch.invalid/cn=bob,o=test"),
                formatEntry("local", "posixGroup", "gidNumber: 1", "mail: local@a.test", "memberUid: carol"),
                formatEntry(
                        "team",
                        "posixGroup",
                        "gidNumber: 2",
                        "mail: team@a.test",
                        "memberUid: carol",
                        "memberUid: bob"));
        try (TestProcess _ = server.startProcess()) {
            StoredDirectory directory = openDirectory(server.url);
            assertThat(resolveMailboxes(directory, "local@a.test")).containsExactly("carol@a.test");
            assertUnavailable(directory, "team@a.test");
        }
    }

    @Test
    void skipsALocalPosixMemberWithoutAnAddressDespiteAnUnconfiguredServer() throws IOException {
        Server server = new Server(
                "include /etc/ldap/schema/cosine.schema\ninclude /etc/ldap/schema/nis.schema",
                formatUser("carol", "uid: carol"),
                formatEntry("daemon", "person", "sn: Example", "uid: daemon"),
                formatReference("bob", "ldap://branch.invalid/cn=bob,o=test"),
                formatEntry(
                        "team",
                        "posixGroup",
                        "gidNumber: 2",
                        "mail: team@a.test",
                        "memberUid: carol",
                        "memberUid: daemon"));
        try (TestProcess _ = server.startProcess()) {
            assertThat(resolveMailboxes(openDirectory(server.url), "team@a.test"))
                    .containsExactly("carol@a.test");
        }
    }

    @Test
    void scansAgainAfterTheBackupOfAUserFileIsRestored() throws Exception {
        Server server = new Server("", formatUser("bob"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            awaitScan();
            cluster.deliverMessage(BOB);
            new RegistryTransfer(new AccountRegistry(cluster)).restoreRegister(RegisterImage.getDefaultInstance());

            awaitScan();

            replaceValue(administrator, "bob", "mail", "robert@a.test");
            assertThat(resolveMailboxes(directory, "robert@a.test")).containsExactly(BOB);
        }
    }

    @Test
    void recordsARenamedEntryAsTheLastUserOfItsNewAddress() {
        AccountRegistry registry = new AccountRegistry(cluster, () -> 0);
        registry.readChanges();
        LdapAccounts accounts = new LdapAccounts(registry, List.of(), _ -> true);
        accounts.completeScan();
        cluster.deliverMessage(accounts.resolveMailbox(new LdapAccounts.User("first", List.of(BOB), 1, 1)));
        String mailbox = accounts.resolveMailbox(new LdapAccounts.User("second", List.of("carol@a.test"), 1, 1));
        LdapAccounts.User renamedUser = new LdapAccounts.User("second", List.of(BOB), 1, 2);
        assertThat(Objects.requireNonNullElseGet(
                        accounts.findCachedMailbox(renamedUser), () -> accounts.resolveMailbox(renamedUser)))
                .isEqualTo(mailbox);
        assertThat(registry.findLastMailbox(BOB)).contains(mailbox);
        assertThat(accounts.resolveMailbox(new LdapAccounts.User("third", List.of(BOB), 1, 1)))
                .isNotIn(BOB, mailbox);
    }

    @Test
    void expandsGroupsAndAcceptsUnusualValues() throws IOException {
        Server server = new Server(
                "",
                formatUser("bob", "mail: robert@a.test", "description: -1"),
                formatEntry(
                        "team",
                        "groupOfNames",
                        "mail: team@a.test",
                        "member: cn=ann,o=test",
                        "member: cn=inner,o=test"),
                formatEntry(
                        "inner",
                        "groupOfNames",
                        "member: cn=bob,o=test",
                        "member: cn=team,o=test",
                        "member: cn=deleted,o=test"));
        try (TestProcess _ = server.startProcess()) {
            StoredDirectory directory = openDirectory(server.url);
            assertThat(resolveMailboxes(directory, "team@a.test")).containsExactly("ann@a.test", BOB);
            assertThat(directory.authenticate("team@a.test", "secret").join()).isEmpty();
            assertThat(directory.authenticate("robert@a.test", "secret").join().map(FileUserStoreTest::removeVersion))
                    .contains(new Account(BOB, 0));
        }
    }

    @Test
    void expandsEveryKindOfGroupCompletelyOrNotAtAll() throws IOException {
        Server server = new Server(
                """
                include /etc/ldap/schema/dyngroup.schema
                attributeoptions range=
                objectclass ( 1.2.840.113556.1.5.8 NAME 'group' SUP top STRUCTURAL MUST cn MAY member )
                objectclass ( 1.1.2.1 NAME 'team' SUP top STRUCTURAL MUST cn )
                objectclass ( 1.1.2.2 NAME 'mailingList' SUP top STRUCTURAL MUST cn )""",
                formatUser("bob", "mailLocalAddress: @a.test"),
                formatEntry(
                        "dynamic",
                        "groupOfURLs",
                        "mail: dynamic@a.test",
                        "memberURL: ldap:///o=test??sub?(sn=Example)"),
                formatEntry("custom", "team", "mail: custom@a.test", "member: cn=nested,o=test"),
                formatEntry("nested", "team", "member: cn=ann,o=test"),
                formatEntry("ranged", "group", "mail: ranged@a.test", "member;range=0-1499: cn=ann,o=test"),
                formatEntry("hidden", "mailingList", "mail: hidden@a.test"),
                formatEntry(
                        "external",
                        "nisMailAlias",
                        "mail: external@a.test",
                        "member: cn=ann,o=test",
                        "rfc822MailMember: x@b.test"),
                formatEntry("remote", "groupOfURLs", "mail: remote@a.test", "memberURL: ldap://other.invalid/o=test"));
        try (TestProcess _ = server.startProcess()) {
            StoredDirectory directory = openDirectory(server.url);
            assertThat(resolveMailboxes(directory, "dynamic@a.test")).containsExactlyInAnyOrder("ann@a.test", BOB);
            assertThat(resolveMailboxes(directory, "custom@a.test")).containsExactly("ann@a.test");
            Stream.of("ranged", "hidden", "external", "remote")
                    .forEach(name -> assertUnavailable(directory, name + "@a.test"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitsForTheOperatorAfterAllIdsChange(boolean areSameUsers) throws Exception {
        List<String> names = List.of("bob", "carol", "dave");
        names.forEach(name -> cluster.deliverMessage(name + "@a.test"));
        Server server =
                new Server("", names.stream().map(LdapUserStoreTest::formatUser).toArray(String[]::new));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            awaitScan();
            await().until(() ->
                    LdapIdRecord.parseFrom(new AccountRegistry(cluster).updateNote("ldap-ids", value -> value))
                                    .getSampleIdsCount()
                            == names.size());
            for (String name : names) {
                administrator.delete("cn=" + name + ",o=test");
                administrator.add(formatUser(name).split("\n", -1));
            }
            assertUnavailable(directory, BOB);
            assertThat(resolveMailboxes(directory, "ann@a.test")).containsExactly("ann@a.test");

            store.acceptNewIds(areSameUsers);
            awaitScan();
            replaceValue(administrator, "carol", "mail", "caroline@a.test");

            assertThat(resolveMailboxes(directory, BOB).equals(List.of(BOB))).isEqualTo(areSameUsers);
            assertThat(resolveMailboxes(directory, "caroline@a.test").equals(List.of("carol@a.test")))
                    .isEqualTo(areSameUsers);
        }
    }

    @Test
    void deliversToNoFormerOwnerThatAnUnverifiedReplicaStillHas() throws Exception {
        String formerBob = formatUser("bob", "entryUUID: 00000000-0000-4000-8000-000000000001");
        Server primary = new Server("", formerBob);
        Server replica = new Server("", formerBob);
        try (TestProcess _ = replica.startProcess()) {
            StoredDirectory directory = openDirectory(List.of(primary.url, replica.url), List.of(), "o=test");
            try (TestProcess _ = primary.startProcess();
                    LDAPConnection administrator = primary.connectAdministrator()) {
                StoredDirectory primaryDirectory = openDirectory(primary.url);
                cluster.deliverMessage(resolveMailboxes(primaryDirectory, BOB).getFirst());
                administrator.delete("cn=bob,o=test");
                administrator.add(formatUser("bob").split("\n", -1));
                assertThat(resolveMailboxes(primaryDirectory, BOB))
                        .singleElement()
                        .isNotEqualTo(BOB);
            }
            assertUnavailable(directory, BOB);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "sizelimit size.pr=100", "sizelimit size.prtotal=disabled"})
    void readsMoreEntriesThanTheSizeLimitOfOneSearch(String directive) throws IOException {
        Server server = new Server(
                directive,
                IntStream.range(0, 600)
                        .mapToObj(index -> formatUser("u" + index, "mailLocalAddress: all@a.test"))
                        .toArray(String[]::new));
        try (TestProcess _ = server.startProcess()) {
            assertThat(resolveMailboxes(openDirectory(server.url), "all@a.test"))
                    .doesNotHaveDuplicates()
                    .hasSize(600);
            awaitScan();
        }
    }

    @Test
    void usesNoFallbackForAnAddressThatAnUnconfiguredServerMayHave() throws IOException {
        Server server = new Server(
                "",
                formatUser("reception", "mailLocalAddress: @a.test", "mailLocalAddress: eve@xn--strae-oqa.test"),
                formatReference("bob", "ldap://branch.invalid/cn=bob,o=test"));
        try (TestProcess _ = server.startProcess()) {
            StoredDirectory directory = openDirectory(server.url);
            assertUnavailable(directory, BOB);
            assertUnavailable(directory, "postmaster@a.test");
            assertThat(resolveMailboxes(directory, "postmaster")).containsExactly("ann@a.test");
            assertThat(resolveMailboxes(directory, "eve@straße.test")).containsExactly("reception@a.test");
        }
    }

    @Test
    void bindsTheMailOfEveryAddressOfAnEntry() throws Exception {
        TestNode fileNode = new TestNode(cluster, testDirectory, "user bob@a.test *");
        fileNode.loadFile("user robert@a.test *", "alias bob@a.test robert@a.test");
        List.of(BOB, "carol@a.test", "eve@straße.test").forEach(cluster::deliverMessage);
        Server server = new Server(
                "",
                formatUser("robert"),
                formatUser("carol", "mail: a.smith@a.test"),
                formatUser("eve", "mail: eve@xn--strae-oqa.test"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            awaitScan();
            replaceValue(administrator, "robert", "mail", "rob@a.test");
            assertThat(Stream.of("rob@a.test", "carol@a.test", "eve@a.test")
                            .flatMap(address -> resolveMailboxes(directory, address).stream()))
                    .containsExactly(BOB, "carol@a.test", "eve@straße.test");
        }
    }

    @Test
    void bindsTheMailOfEntriesOnAReferredServer() throws Exception {
        cluster.deliverMessage(BOB);
        Server child = new Server("", formatUser("bob"));
        Server parent = new Server("", formatReference("bob", child.url + "/cn=bob,o=test"));
        try (TestProcess _ = child.startProcess();
                TestProcess _ = parent.startProcess();
                LDAPConnection administrator = child.connectAdministrator()) {
            openDirectory(parent.url);
            awaitScan();
            StoredDirectory directory = openDirectory(List.of(parent.url), List.of(child.url), "o=test");
            awaitScan(child.url);
            replaceValue(administrator, "bob", "mail", "robert@a.test");
            assertThat(resolveMailboxes(directory, "robert@a.test")).containsExactly(BOB);
        }
    }

    @Test
    void givesUnownedMailToNoEntryThatGetsItsAddressAfterTheScan() throws Exception {
        cluster.deliverMessage(BOB);
        Server server = new Server("", formatUser("carol"), formatUser("dave", "modifyTimestamp: 20200101000000Z"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            awaitScan();
            replaceValue(administrator, "carol", "mail", BOB);
            assertThat(resolveMailboxes(directory, BOB)).singleElement().isNotEqualTo(BOB);
            // A node that still had the user file accepted this message.
            cluster.deliverMessage("dave@a.test");
            assertThat(resolveMailboxes(directory, "dave@a.test")).containsExactly("dave@a.test");
        }
    }

    /** The directory is the same as if carol had always had that address, and the mail were a removed user's. */
    @Test
    @ExpectedFailure(issue = "KB40", message = "mailbox of an entry that was renamed before the scan")
    void bindsTheMailOfAnEntryThatIsRenamedBeforeTheScan() throws Exception {
        cluster.deliverMessage(BOB);
        Server server = new Server("", formatUser("bob"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            replaceValue(administrator, "bob", "mail", "carol@a.test");
            assertThat(resolveMailboxes(openDirectory(server.url), "carol@a.test"))
                    .as("mailbox of an entry that was renamed before the scan")
                    .containsExactly(BOB);
        }
    }

    @Test
    void expandsAGroupWithAnIdentifierAfterAMemberName() throws IOException {
        Server server = new Server(
                "",
                formatEntry("team", "groupOfUniqueNames", "mail: team@a.test", "uniqueMember: cn=ann,o=test#'0101'B"));
        try (TestProcess _ = server.startProcess()) {
            assertThat(resolveMailboxes(openDirectory(server.url), "team@a.test"))
                    .containsExactly("ann@a.test");
        }
    }

    @Test
    void readsNoGroupMemberForALogin() throws IOException {
        Server server = new Server(
                "",
                formatEntry("invalid", "person", "sn: Example", "mailLocalAddress: invalid@a.test"),
                formatEntry("team", "groupOfNames", "mail: team@a.test", "member: cn=invalid,o=test"));
        try (TestProcess _ = server.startProcess()) {
            StoredDirectory directory = openDirectory(server.url);
            // The member has no mailbox attribute, so each lookup that reads it fails.
            assertUnavailable(directory, "team@a.test");
            assertThat(directory.findAccountId("team@a.test").join()).isEmpty();
            assertThat(directory.authenticate("team@a.test", "secret").join()).isEmpty();
        }
    }

    @Test
    void findsAnAccountByItsIdUntilItsEntryIsDeleted() throws Exception {
        Server server = new Server("", formatUser("bob"));
        try (TestProcess _ = server.startProcess();
                LDAPConnection administrator = server.connectAdministrator()) {
            StoredDirectory directory = openDirectory(server.url);
            String accountId = directory.findAccountId(BOB).join().orElseThrow();
            replaceValue(administrator, "bob", "mail", "robert@a.test");
            assertThat(directory.containsAccount(accountId).join()).isTrue();
            administrator.delete("cn=bob,o=test");
            assertThat(directory.containsAccount(accountId).join()).isFalse();
        }
    }

    private void awaitScan(String... referralUrls) {
        await().atMost(Duration.ofMinutes(1))
                .until(
                        new LdapAccounts(new AccountRegistry(cluster), List.of(referralUrls), _ -> true)
                                ::isScanComplete);
    }

    private StoredDirectory openDirectory(String url) {
        return openDirectory(List.of(url), List.of(), "o=test");
    }

    private StoredDirectory openDirectory(List<String> urls, List<String> referralUrls, String baseName) {
        store = new LdapUserStore(new LdapUserStore.Options(
                urls,
                referralUrls,
                "cn=ann,o=test",
                "secret",
                baseName,
                LdapUserStore.DEFAULT_FILTER,
                "mail",
                "description",
                LdapUserStore.DEFAULT_ID_ATTRIBUTES));
        return cluster.startDirectory(store);
    }

    private static List<String> resolveMailboxes(StoredDirectory directory, String address) {
        return directory.resolveRecipient(address).join().stream()
                .map(Account::mailbox)
                .toList();
    }

    private static void assertUnavailable(StoredDirectory directory, String address) {
        assertThatThrownBy(directory.resolveRecipient(address)::join).hasCauseInstanceOf(UnavailableException.class);
    }

    private static void replaceValue(LDAPConnection connection, String name, String attribute, String value)
            throws Exception {
        connection.modify("cn=" + name + ",o=test", new Modification(ModificationType.REPLACE, attribute, value));
    }

    private static String formatUser(String name, String... lines) {
        return formatEntry(name, "person", lines) + "\nsn: Example\nuserPassword: secret\nmail: " + name + "@A.test";
    }

    private static String formatReference(String name, String url) {
        return formatEntry(name, "referral", "ref: " + url);
    }

    private static String formatEntry(String name, String objectClass, String... lines) {
        return "dn: cn=%s,o=test\ncn: %s\nobjectClass: %s\nobjectClass: extensibleObject\n%s"
                .formatted(name, name, objectClass, String.join("\n", lines))
                .strip();
    }

    /** A database with the user ann and {@code entries}. */
    private final class Server {
        final Path serverDirectory = Files.createTempDirectory(testDirectory, "slapd");
        final InetSocketAddress address = TestProcess.findFreeAddress();
        final String url = "ldap://127.0.0.1:" + address.getPort();
        final Path configurationFile = serverDirectory.resolve("slapd.conf");

        Server(String directive, String... entries) throws IOException {
            this(directive, List.of(), entries);
        }

        Server(String directive, List<String> databaseDirectives, String... entries) throws IOException {
            Files.writeString(configurationFile, """
                    include /etc/ldap/schema/core.schema
                    include /etc/ldap/schema/misc.schema
                    modulepath /usr/lib/ldap
                    moduleload back_mdb
                    %s
                    database mdb
                    suffix o=test
                    rootdn cn=root,o=test
                    rootpw root
                    directory %s
                    %s
                    """.formatted(
                            directive, serverDirectory, String.join("\n", databaseDirectives)));
            Path entryFile = Files.writeString(
                    serverDirectory.resolve("entries.ldif"),
                    "dn: o=test\nobjectClass: organization\n\n%s\n\n%s\n"
                            .formatted(
                                    formatUser("ann", "mailLocalAddress: sales@b.test", "description: 1.5G"),
                                    String.join("\n\n", entries)));
            TestProcess.runCommand(
                    "/usr/sbin/slapadd", "-q", "-f", configurationFile.toString(), "-l", entryFile.toString());
        }

        TestProcess startProcess() throws IOException {
            return TestProcess.startServer(
                    serverDirectory,
                    address,
                    "/usr/sbin/slapd",
                    "-d",
                    "0",
                    "-f",
                    configurationFile.toString(),
                    "-h",
                    url);
        }

        LDAPConnection connectAdministrator() throws Exception {
            return new LDAPConnection("127.0.0.1", address.getPort(), "cn=root,o=test", "root");
        }
    }
}
