package io.stageflow.mail.smtp;

import static io.stageflow.mail.smtp.TestSmtpClient.ENVELOPE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.TestProcess;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.SenderRule;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClientAddressTest {
    private static final String HEADER = "PROXY TCP6 2001:db8::7 2001:db8::1 40000 25\r\n";
    private static final String TRANSACTION = "EHLO client.test\r\n" + ENVELOPE + ".\r\n";

    @AutoClose
    private final SmtpFixture fixture = new SmtpFixture(
            new SmtpSettings(
                    SmtpFixture.SETTINGS.listenAddress(),
                    "mx.example.test",
                    1000,
                    100,
                    List.of(),
                    List.of(IpRange.parseRange("127.0.0.1"))),
            SmtpFixture.DIRECTORY);

    ClientAddressTest() throws IOException {}

    @ParameterizedTest
    @ValueSource(strings = {"send-proxy", "send-proxy-v2"})
    void identifiesClientsBehindHaproxy(String option, @TempDir Path serverDirectory) throws Exception {
        InetSocketAddress address = TestProcess.findFreeAddress();
        Files.writeString(
                serverDirectory.resolve("haproxy.cfg"),
                "global\n maxconn 100\nlisten smtp\n bind 127.0.0.1:%d\n server node 127.0.0.1:%d %s\n"
                        .formatted(address.getPort(), fixture.getPort(), option));
        fixture.server.getSenders().getRules().setRule(IpRange.parseRange("127.0.0.6"), SenderRule.Action.BLOCK, 1);
        try (TestProcess _ = TestProcess.startServer(
                        serverDirectory, address, "/usr/sbin/haproxy", "-db", "-f", "haproxy.cfg");
                TestSmtpClient client = new TestSmtpClient(address, "127.0.0.5");
                TestSmtpClient blocked = new TestSmtpClient(address, "127.0.0.6")) {
            blocked.expectCodes(554).expectEndOfStream();
            client.expectCodes(220).sendText("STARTTLS\r\n").expectCodes(220).startTls();
            client.sendText(TRANSACTION).expectCodes(250, 250, 250, 354, 250);
        }
        assertThat(getStoredText(fixture)).contains("([127.0.0.5])");
    }

    @Test
    void requiresTheHeaderFromLoadBalancersAndRejectsItFromOthers() throws IOException {
        try (TestSmtpClient balancer = fixture.connectFrom("127.0.0.1");
                TestSmtpClient withoutHeader = fixture.connectFrom("127.0.0.1");
                TestSmtpClient direct = fixture.connectFrom("127.0.0.2")) {
            balancer.sendText(HEADER + TRANSACTION).expectCodes(220, 250, 250, 250, 354, 250);
            withoutHeader.sendText(TRANSACTION).expectEndOfStream();
            direct.sendText(HEADER).expectCodes(220, 500);
        }
        assertThat(getStoredText(fixture)).contains("([IPv6:2001:db8::7])");
    }

    @Test
    void listensOnIpv6() throws IOException {
        InetAddress loopback = InetAddress.ofLiteral("::1");
        Assumptions.assumeTrue(
                NetworkInterface.getByInetAddress(loopback) != null, "the host has no IPv6 loopback address");
        try (SmtpFixture ipv6 = new SmtpFixture(
                        SmtpFixture.createSettings(
                                new InetSocketAddress(loopback, 0), SmtpSettings.DEFAULT_MAX_MESSAGE_SIZE_BYTES),
                        SmtpFixture.DIRECTORY);
                TestSmtpClient client = ipv6.connectFrom("::1")) {
            client.sendText(TRANSACTION).expectCodes(220, 250, 250, 250, 354, 250);
            assertThat(getStoredText(ipv6)).contains("([IPv6:::1])");
            ipv6.server.getSenders().getRules().setRule(IpRange.parseRange("::1"), SenderRule.Action.BLOCK, 1);
            try (TestSmtpClient blocked = ipv6.connectFrom("::1")) {
                blocked.expectCodes(554);
            }
        }
    }

    private static String getStoredText(SmtpFixture server) {
        return new String(server.runtime.listRequests().getFirst().body(), UTF_8);
    }
}
