package io.stageflow.mail.smtp;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.sender.DnsBlocklists;
import io.stageflow.mail.sender.DnsBlocklists.Blocklist;
import io.stageflow.mail.sender.SenderClass;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xbill.DNS.ARecord;
import org.xbill.DNS.DClass;
import org.xbill.DNS.Flags;
import org.xbill.DNS.Message;
import org.xbill.DNS.Name;
import org.xbill.DNS.Rcode;
import org.xbill.DNS.Section;

class BlocklistTest {
    private static final String CLIENT = "127.0.0.9";
    private static final String RELAY = "127.0.0.5";

    @AutoClose
    private final DatagramSocket resolver = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"));

    /** An address, a response code, or SILENT. */
    private final Map<String, String> answersByName = new ConcurrentHashMap<>();

    private final List<String> queriedNames = new CopyOnWriteArrayList<>();

    BlocklistTest() throws IOException {
        Thread.ofPlatform().daemon().start(this::answerQueries);
    }

    @ParameterizedTest
    @CsvSource({
        "127.0.0.2, NXDOMAIN, 554",
        "SILENT, 127.0.0.4, 554",
        "NXDOMAIN, 127.0.0.10, 220",
        "127.255.255.254, NXDOMAIN, 220",
        "192.0.2.1, 127.0.0.1, 220",
        "SERVFAIL, REFUSED, 220",
        "SILENT, SILENT, 220"
    })
    void refusesOnlyAListedClient(String firstAnswer, String secondAnswer, int expectedCode) throws IOException {
        answersByName.put("9.0.0.127.a.test.", firstAnswer);
        answersByName.put("9.0.0.127.b.test.", secondAnswer);
        try (SmtpFixture fixture = createFixture(SenderClass.BLOCKED)) {
            for (int attempt = 0; attempt < 2; attempt++) {
                fixture.connectFrom(CLIENT).expectCodes(expectedCode).close();
            }
        }
        if (!firstAnswer.equals("SILENT") && !firstAnswer.equals("SERVFAIL")) {
            assertThat(queriedNames).doesNotHaveDuplicates();
        }
    }

    @Test
    void lowersThePriorityOfAListedClient() throws IOException {
        answersByName.put("9.0.0.127.a.test.", "127.0.0.2");
        try (SmtpFixture fixture = createFixture(SenderClass.SPAM)) {
            fixture.connectFrom(CLIENT).expectCodes(220).close();

            assertThat(fixture.server
                            .getSenders()
                            .describeSender(IpRange.parseRange(CLIENT))
                            .senderClass())
                    .isEqualTo(SenderClass.SPAM);
        }
    }

    @Test
    void looksUpTheClientOfAProxyButNotTheProxy() throws IOException {
        answersByName.put("1" + ".0".repeat(23) + ".8.b.d.0.1.0.0.2.a.test.", "127.0.0.2");
        try (SmtpFixture fixture = createFixture(SenderClass.BLOCKED);
                TestSmtpClient proxy = fixture.connectFrom(RELAY)) {
            proxy.expectCodes(220);
            assertThat(queriedNames).isEmpty();
            proxy.sendText("XCLIENT ADDR=IPV6:2001:db8::1\r\n").expectCodes(554).expectEndOfStream();
        }
    }

    private SmtpFixture createFixture(SenderClass listedClass) throws IOException {
        var options = new DnsBlocklists.Options(
                List.of(Blocklist.parseBlocklist("a.test"), Blocklist.parseBlocklist("b.test=127.0.0.0/29")),
                List.of((InetSocketAddress) resolver.getLocalSocketAddress()),
                listedClass);
        return new SmtpFixture(
                SmtpFixture.createSettings(
                        List.of(IpRange.parseRange(RELAY)), new EdgeSettings(null, "", options, false)),
                SmtpFixture.DIRECTORY);
    }

    private void answerQueries() {
        try {
            while (true) {
                DatagramPacket packet = new DatagramPacket(new byte[512], 512);
                resolver.receive(packet);
                Message message = new Message(packet.getData());
                Name name = message.getQuestion().getName();
                queriedNames.add(name.toString());
                String answer = answersByName.getOrDefault(name.toString(), "NXDOMAIN");
                message.getHeader().setFlag(Flags.QR);
                if (answer.contains(".")) {
                    message.addRecord(new ARecord(name, DClass.IN, 60, InetAddress.ofLiteral(answer)), Section.ANSWER);
                } else if (answer.equals("SILENT")) {
                    continue;
                } else {
                    message.getHeader().setRcode(Rcode.value(answer));
                }
                packet.setData(message.toWire());
                resolver.send(packet);
            }
        } catch (IOException _) {
            // The test has closed the socket.
        }
    }
}
