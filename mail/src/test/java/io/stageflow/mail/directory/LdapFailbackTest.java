package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.Filter;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import io.stageflow.mail.TestProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LdapFailbackTest {
    private static final SearchRequest PROBE =
            new SearchRequest("o=test", SearchScope.SUB, Filter.createPresenceFilter("objectClass"));

    /** The registry's note, which outlasts a node's restart. */
    private final AtomicReference<ByteString> sharedValue = new AtomicReference<>(ByteString.EMPTY);

    @AutoClose
    private InMemoryDirectoryServer first;

    @AutoClose
    private InMemoryDirectoryServer second;

    @AutoClose
    private LdapServers servers;

    @BeforeEach
    void startServers() throws LDAPException, IOException {
        first = startServer();
        second = startServer();
        servers = createServers();
    }

    @Test
    void returnsToARebuiltServerOnlyAfterItHasCaughtUp() throws Exception {
        SearchRequest request = new SearchRequest("o=test", SearchScope.SUB, "(objectClass=*)");
        LdapServers.Operation<String> readName =
                pool -> pool.search(request).getSearchEntries().getFirst().getAttributeValue("cn");
        try (LdapServers rootServers = new LdapServers(
                List.of("ldap://127.0.0.1:" + first.getListenPort(), "ldap://127.0.0.1:" + second.getListenPort()),
                null,
                "o=test",
                sharedValue::updateAndGet)) {
            second.add("dn: o=test", "objectClass: top", "cn: replica", "contextCSN: 2");
            assertThat(rootServers.runOperation(readName)).isEqualTo("replica");
            first.add("dn: o=test", "objectClass: top", "cn: primary");
            for (String nextChangeNumber : List.of("1", "2")) {
                rootServers.probeServers(request);
                assertThat(rootServers.runOperation(readName)).isEqualTo("replica");
                first.modify("o=test", new Modification(ModificationType.REPLACE, "contextCSN", nextChangeNumber));
            }
            rootServers.probeServers(request);
            assertThat(rootServers.runOperation(readName)).isEqualTo("primary");
        }
    }

    @Test
    void usesAFirstServerThatHidesItsChangeNumber() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: provider");
        second.add("dn: o=test", "objectClass: top", "cn: consumer", "contextCSN: 1");
        assertThat(readServerName(servers)).isEqualTo("provider");
    }

    /** It may be refilling or hide the attribute, which only the operator knows. */
    @Test
    void doubtsANewFirstServerWithoutAChangeNumberUntilItIsAccepted() throws Exception {
        try (LdapServers laterProcess = createServers()) {
            first.add("dn: o=test", "objectClass: top", "cn: first");
            second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
            assertThat(isCurrent(servers))
                    .as("trust in a first server that may be refilling")
                    .isFalse();

            servers.acceptServers();
            servers.probeServers(PROBE);

            assertThat(isCurrent(servers)).isTrue();
            assertThat(isCurrent(laterProcess)).isTrue();
        }
    }

    @Test
    void skipsARefillingFirstServerAfterAStart() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 1");
        second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
        try (LdapServers earlierProcess = createServers()) {
            earlierProcess.probeServers(PROBE);
        }
        removeChangeNumber(first);
        assertThat(readServerName(servers)).as("server after a start").isEqualTo("second");
        second.shutDown(true);
        assertThatThrownBy(() -> readServerName(servers)).isInstanceOf(IOException.class);
        first.modify("o=test", new Modification(ModificationType.REPLACE, "contextCSN", "1"));
        assertThat(readServerName(servers)).isEqualTo("first");
    }

    @Test
    void skipsAServerThatWasRebuiltBetweenTwoLookups() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 1");
        second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
        assertThat(readServerName(servers)).isEqualTo("first");
        removeChangeNumber(first);
        assertThat(readServerName(servers)).isEqualTo("second");
        removeChangeNumber(second);
        assertThatThrownBy(() -> readServerName(servers))
                .as("no server has a contextCSN")
                .hasMessageContaining("accept-servers");
        servers.acceptServers();
        assertThat(readServerName(servers)).isEqualTo("second");
    }

    @Test
    void comparesTheChangesOfEachProvider() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 3#0#001#0");
        second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1#0#001#0", "contextCSN: 2#0#002#0");
        servers.probeServers(PROBE);
        assertThat(readServerName(servers)).as("replication may take one round").isEqualTo("first");

        servers.probeServers(PROBE);
        assertThatThrownBy(() -> readServerName(servers)).isInstanceOf(IOException.class);

        second.modify("o=test", new Modification(ModificationType.REPLACE, "contextCSN", "3#0#001#0", "2#0#002#0"));
        servers.probeServers(PROBE);
        assertThat(readServerName(servers)).isEqualTo("second");
    }

    @Test
    void stillRequiresTheChangesOfAnAcceptedServer() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 3#0#001#0");
        second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1#0#001#0", "contextCSN: 2#0#002#0");
        servers.probeServers(PROBE);
        first.shutDown(true);
        servers.acceptServers();
        assertThat(readServerName(servers)).isEqualTo("second");

        first.startListening();
        servers.probeServers(PROBE);
        assertThat(readServerName(servers)).isEqualTo("second");
    }

    @Test
    void requiresWaivedChangesAgainOnceTheFirstServerHasShownThem() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 2");
        second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
        servers.probeServers(PROBE);
        first.shutDown(true);
        servers.acceptServers();
        assertThat(readServerName(servers)).isEqualTo("second");
        first.startListening();
        servers.probeServers(PROBE);
        assertThat(readServerName(servers)).isEqualTo("first");

        first.shutDown(true);

        assertThatThrownBy(() -> readServerName(servers)).hasMessageContaining("accept-servers");
    }

    @Test
    void usesNoStalledReplicaAfterTheFirstServerFails() throws Exception {
        try (LdapServers laterProcess = createServers()) {
            first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 2");
            second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
            servers.probeServers(PROBE);
            first.shutDown(true);

            assertThatThrownBy(() -> readServerName(servers)).isInstanceOf(IOException.class);
            assertThatThrownBy(() -> readServerName(laterProcess)).isInstanceOf(IOException.class);

            servers.acceptServers();
            laterProcess.probeServers(PROBE);
            laterProcess.probeServers(PROBE);
            assertThat(readServerName(laterProcess)).isEqualTo("second");
        }
    }

    @Test
    void usesAServerThatNeverHadAChangeNumberWhileTheOtherIsDown() throws Exception {
        first.add("dn: o=test", "objectClass: top", "cn: first");
        second.shutDown(true);
        assertThat(readServerName(servers)).isEqualTo("first");
    }

    private static void removeChangeNumber(InMemoryDirectoryServer server) throws LDAPException {
        server.modify("o=test", new Modification(ModificationType.DELETE, "contextCSN"));
        server.closeAllConnections(false);
    }

    private static String readServerName(LdapServers servers) throws IOException {
        return servers.runOperation(pool -> pool.getEntry("o=test").getAttributeValue("cn"));
    }

    private static boolean isCurrent(LdapServers servers) throws IOException {
        return LdapServers.runOnAny(List.of(servers), pool -> pool.getEntry("o=test"))
                .isCurrent();
    }

    private LdapServers createServers() throws LDAPException {
        return new LdapServers(
                List.of("ldap://127.0.0.1:" + first.getListenPort(), "ldap://127.0.0.1:" + second.getListenPort()),
                null,
                "ou=users,o=test",
                sharedValue::updateAndGet);
    }

    private static InMemoryDirectoryServer startServer() throws LDAPException, IOException {
        InMemoryDirectoryServerConfig configuration = new InMemoryDirectoryServerConfig("o=test");
        configuration.setSchema(null);
        configuration.setListenerConfigs(InMemoryListenerConfig.createLDAPConfig(
                "ldap",
                InetAddress.ofLiteral("127.0.0.1"),
                TestProcess.findFreeAddress().getPort(),
                null));
        InMemoryDirectoryServer server = new InMemoryDirectoryServer(configuration);
        server.startListening();
        return server;
    }
}
