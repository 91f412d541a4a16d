package io.stageflow.mail.directory;

import static io.stageflow.mail.directory.FileUserStoreTest.ANN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.TestProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LdapUserStoreTest {
    @Test
    void usesOpenLdapAndReportsOutages(@TempDir Path serverDirectory) throws IOException {
        Path configuration = Files.writeString(serverDirectory.resolve("slapd.conf"), """
                include /etc/ldap/schema/core.schema
                include /etc/ldap/schema/misc.schema
                modulepath /usr/lib/ldap
                moduleload back_mdb
                database mdb
                suffix o=test
                directory %s
                """.formatted(serverDirectory));
        Path entries = Files.writeString(serverDirectory.resolve("entries.ldif"), """
                dn: o=test
                objectClass: organization

                dn: cn=ann,o=test
                objectClass: person
                objectClass: extensibleObject
                sn: Example
                mail: Ann@a.test
                mailLocalAddress: sales@b.test
                description: 1.5G
                userPassword: secret
                """);
        TestProcess.runCommand("/usr/sbin/slapadd", "-f", configuration.toString(), "-l", entries.toString());
        InetSocketAddress address = TestProcess.findFreeAddress();
        String url = "ldap://127.0.0.1:" + address.getPort();
        try (StoredDirectory directory = openDirectory(url, "o=test");
                StoredDirectory misconfigured = openDirectory(url, "ou=absent,o=test")) {
            for (int startCount = 0; startCount < 2; startCount++) {
                assertThatThrownBy(directory.resolveRecipient("ann@a.test")::join)
                        .hasCauseInstanceOf(UnavailableException.class);
                try (TestProcess _ = TestProcess.startServer(
                        serverDirectory,
                        address,
                        "/usr/sbin/slapd",
                        "-d",
                        "0",
                        "-f",
                        configuration.toString(),
                        "-h",
                        url)) {
                    assertThat(Stream.of("ann+tag@a.test", "Sales@b.test", "postmaster"))
                            .allSatisfy(name -> assertThat(
                                            directory.resolveRecipient(name).join())
                                    .containsExactly(ANN));
                    assertThat(Stream.of("bob@a.test", "a*@a.test", "x)(mail=ann@a.test"))
                            .allSatisfy(name -> assertThat(
                                            directory.resolveRecipient(name).join())
                                    .isEmpty());
                    assertThat(directory.authenticate("ANN@a.test", "secret").join())
                            .contains(ANN);
                    assertThat(Stream.of("", "wrong"))
                            .allSatisfy(password -> assertThat(directory
                                            .authenticate("ann@a.test", password)
                                            .join())
                                    .isEmpty());
                    assertThatThrownBy(misconfigured.resolveRecipient("ann@a.test")::join)
                            .hasCauseInstanceOf(UnavailableException.class);
                }
            }
        }
    }

    private static StoredDirectory openDirectory(String url, String baseName) {
        return new StoredDirectory(
                new LdapUserStore(new LdapUserStore.Options(
                        List.of(url),
                        "cn=ann,o=test",
                        "secret",
                        baseName,
                        LdapUserStore.DEFAULT_FILTER,
                        "mail",
                        "description")),
                FileUserStoreTest.DOMAINS);
    }
}
