package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.unboundid.ldap.listener.InMemoryDirectoryServer;
import com.unboundid.ldap.listener.InMemoryDirectoryServerConfig;
import com.unboundid.ldap.listener.InMemoryListenerConfig;
import com.unboundid.ldap.sdk.LDAPException;
import com.unboundid.ldap.sdk.Modification;
import com.unboundid.ldap.sdk.ModificationType;
import com.unboundid.ldap.sdk.SearchRequest;
import com.unboundid.ldap.sdk.SearchScope;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import org.junit.jupiter.api.Test;

class LdapFailbackTest {
    @Test
    void returnsToARebuiltServerOnlyAfterItHasCaughtUp() throws Exception {
        SearchRequest request = new SearchRequest("o=test", SearchScope.SUB, "(objectClass=*)");
        LdapServers.Operation<String> readName =
                pool -> pool.search(request).getSearchEntries().getFirst().getAttributeValue("cn");
        try (InMemoryDirectoryServer primary = startServer();
                InMemoryDirectoryServer replica = startServer();
                LdapServers servers = new LdapServers(
                        List.of(
                                "ldap://127.0.0.1:" + primary.getListenPort(),
                                "ldap://127.0.0.1:" + replica.getListenPort()),
                        null,
                        "o=test")) {
            replica.add("dn: o=test", "objectClass: top", "cn: replica", "contextCSN: 2");
            assertThat(servers.runOperation(readName)).isEqualTo("replica");
            primary.add("dn: o=test", "objectClass: top", "cn: primary");
            for (String nextChangeNumber : List.of("1", "2")) {
                servers.probeEarlierServers(request);
                assertThat(servers.runOperation(readName)).isEqualTo("replica");
                primary.modify("o=test", new Modification(ModificationType.REPLACE, "contextCSN", nextChangeNumber));
            }
            servers.probeEarlierServers(request);
            assertThat(servers.runOperation(readName)).isEqualTo("primary");
        }
    }

    @Test
    void usesAFirstServerThatHidesItsChangeNumber() throws Exception {
        try (InMemoryDirectoryServer first = startServer();
                InMemoryDirectoryServer second = startServer();
                LdapServers servers = createServers(first, second)) {
            first.add("dn: o=test", "objectClass: top", "cn: provider");
            second.add("dn: o=test", "objectClass: top", "cn: consumer", "contextCSN: 1");
            assertThat(readServerName(servers)).isEqualTo("provider");
        }
    }

    @Test
    @ExpectedFailure(issue = "CG5", message = "server after a start")
    void skipsARefillingFirstServerAfterAStart() throws Exception {
        try (InMemoryDirectoryServer first = startServer();
                InMemoryDirectoryServer second = startServer();
                LdapServers servers = createServers(first, second)) {
            first.add("dn: o=test", "objectClass: top", "cn: first");
            second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
            assertThat(readServerName(servers)).as("server after a start").isEqualTo("second");
            second.shutDown(true);
            assertThatThrownBy(() -> readServerName(servers)).isInstanceOf(IOException.class);
            first.modify("o=test", new Modification(ModificationType.REPLACE, "contextCSN", "1"));
            assertThat(readServerName(servers)).isEqualTo("first");
        }
    }

    @Test
    void skipsAServerThatWasRebuiltBetweenTwoLookups() throws Exception {
        try (InMemoryDirectoryServer first = startServer();
                InMemoryDirectoryServer second = startServer();
                LdapServers servers = createServers(first, second)) {
            first.add("dn: o=test", "objectClass: top", "cn: first", "contextCSN: 1");
            second.add("dn: o=test", "objectClass: top", "cn: second", "contextCSN: 1");
            assertThat(readServerName(servers)).isEqualTo("first");
            removeChangeNumber(first);
            assertThat(readServerName(servers)).isEqualTo("second");
            removeChangeNumber(second);
            assertThat(readServerName(servers)).as("no server has a contextCSN").isEqualTo("second");
        }
    }

    @Test
    void usesAServerThatNeverHadAChangeNumberWhileTheOtherIsDown() throws Exception {
        try (InMemoryDirectoryServer first = startServer();
                InMemoryDirectoryServer second = startServer();
                LdapServers servers = createServers(first, second)) {
            first.add("dn: o=test", "objectClass: top", "cn: first");
            second.shutDown(true);
            assertThat(readServerName(servers)).isEqualTo("first");
        }
    }

    private static void removeChangeNumber(InMemoryDirectoryServer server) throws LDAPException {
        server.modify("o=test", new Modification(ModificationType.DELETE, "contextCSN"));
        server.closeAllConnections(false);
    }

    private static String readServerName(LdapServers servers) throws IOException {
        return servers.runOperation(pool -> pool.getEntry("o=test").getAttributeValue("cn"));
    }

    private static LdapServers createServers(InMemoryDirectoryServer first, InMemoryDirectoryServer second)
            throws LDAPException {
        return new LdapServers(
                List.of("ldap://127.0.0.1:" + first.getListenPort(), "ldap://127.0.0.1:" + second.getListenPort()),
                null,
                "ou=users,o=test");
    }

    private static InMemoryDirectoryServer startServer() throws LDAPException {
        InMemoryDirectoryServerConfig configuration = new InMemoryDirectoryServerConfig("o=test");
        configuration.setSchema(null);
        configuration.setListenerConfigs(
                InMemoryListenerConfig.createLDAPConfig("ldap", InetAddress.ofLiteral("127.0.0.1"), 0, null));
        InMemoryDirectoryServer server = new InMemoryDirectoryServer(configuration);
        server.startListening();
        return server;
    }
}
