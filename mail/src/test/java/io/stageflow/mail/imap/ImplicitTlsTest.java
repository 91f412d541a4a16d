package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.net.IpRange;
import io.stageflow.testsupport.ExpectedFailure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImplicitTlsTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final String LOGIN_COMMAND = "LOGIN " + ImapFixture.USER + " " + ImapFixture.PASSWORD;

    @Test
    void servesAMessageThatSpansTlsRecords(@TempDir Path directory) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory, true, List.of());
                Socket socket = new Socket(LOOPBACK, fixture.getPort())) {
            String text = "a line of the body\n".repeat(10_000);
            fixture.deliverMessage("\n" + text);
            Client client = createTlsClient(socket);
            assertThat(client.readUntil("* OK")).doesNotContain("STARTTLS");
            assertThat(client.tryCommand("STARTTLS")).startsWith("tag BAD");
            client.runCommand(LOGIN_COMMAND);
            client.runCommand("SELECT INBOX");
            assertThat(client.runCommand("FETCH 1 BODY.PEEK[TEXT]")).contains(text);
        }
    }

    @Test
    void acceptsThePasswordOfAProxiedRemoteClient(@TempDir Path directory) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory, true, List.of(IpRange.fromAddress(LOOPBACK)));
                Socket socket = new Socket(LOOPBACK, fixture.getPort())) {
            new Client(socket).sendLine("PROXY TCP4 192.0.2.1 192.0.2.2 40000 993");
            Client client = createTlsClient(socket);
            assertThat(client.readUntil("* OK")).contains("AUTH=PLAIN").doesNotContain("LOGINDISABLED");
            assertThat(client.tryCommand(LOGIN_COMMAND)).startsWith("tag OK");
        }
    }

    /** The header is of version 2, from 192.0.2.1, and has the SSL field of a client that used TLS. */
    @Test
    @ExpectedFailure(issue = "RP12", message = "login through a load balancer that terminates TLS")
    void acceptsAPasswordThatALoadBalancerReceivedOverTls(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory, IpRange.fromAddress(LOOPBACK));
                Socket socket = new Socket(LOOPBACK, fixture.getPort())) {
            socket.getOutputStream()
                    .write(HexFormat.of()
                            .parseHex("0d0a0d0a000d0a515549540a21110014c0000201c00002029c4003e12000050100000000"));
            Client client = new Client(socket);
            client.readUntil("* OK");
            assertThat(client.tryCommand(LOGIN_COMMAND))
                    .as("login through a load balancer that terminates TLS")
                    .startsWith("tag OK");
        }
    }

    @Test
    void closesAPlaintextConnection(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory, true, List.of());
                Socket socket = new Socket(LOOPBACK, fixture.getPort())) {
            new Client(socket).sendLine("tag " + LOGIN_COMMAND);
            assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
                    .doesNotContain("OK", "tag");
        }
    }

    @Test
    void refusesAConnectionInsideTls(@TempDir Path directory) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory, true, List.of());
                var _ = fixture.resources.connections.tryAcquire(ImapResources.formatAddressOwner(LOOPBACK), 100);
                Socket socket = new Socket(LOOPBACK, fixture.getPort())) {
            assertThat(createTlsClient(socket).readUntil("*")).startsWith("* BYE [UNAVAILABLE]");
        }
    }

    private static Client createTlsClient(Socket socket) throws IOException, GeneralSecurityException {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
        return new Client(context.getSocketFactory().createSocket(socket, "localhost", socket.getPort(), true));
    }
}
