package io.stageflow.mail.filter;

import static io.stageflow.mail.filter.FilterFixture.SENDER;
import static io.stageflow.mail.filter.FilterFixture.USER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.mail.TestPostfix;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.forward.OutboundSender;
import io.stageflow.mail.forward.Smarthost;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.OutboundMessage;
import jakarta.mail.Session;
import jakarta.mail.internet.InternetAddress;
import jakarta.mail.internet.MimeMessage;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ForwardingTest {
    private static final String ALIAS_KEY = Filters.createForwardKey("refused@example.net");

    private final FilterFixture fixture = new FilterFixture();

    private SSLSocketFactory tlsSockets = (SSLSocketFactory) SSLSocketFactory.getDefault();

    @TempDir
    Path directory;

    private List<OutboundMessage> claimMessages() {
        return new FilterClient(fixture.client)
                .executeCommand(FilterCommand.newBuilder().setClaimOutbound(true))
                .getOutboundList();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | bob@example.org           |      | To: Ann <ANN@example.test>
            1 | bob@example.org           |      | Cc: a@b.test, other@example.test
            1 | bob@example.org           |      | To: ann@example.test~Auto-Submitted: no
            0 | bob@example.org           |      | To: list@example.org
            0 | bob@example.org           | spam | To: ann@example.test
            0 | bob@example.org           |      | To: ann@example.test~Auto-Submitted: auto-replied
            0 | bob@example.org           |      | To: ann@example.test~Precedence: Bulk
            0 | bob@example.org           |      | To: ann@example.test~List-Id: <a.example.org>
            0 | bob@example.org           |      | To: ann@example.test~X-Auto-Response-Suppress: DR, OOF
            0 | ''                        |      | To: ann@example.test
            0 | ann@example.test          |      | To: ann@example.test
            0 | MAILER-DAEMON@example.org |      | To: ann@example.test
            0 | owner-a@example.org       |      | To: ann@example.test
            0 | a-bounces+b@example.org   |      | To: ann@example.test
            0 | no-reply@example.org      |      | To: ann@example.test
            """)
    void onlyPersonalMailGetsAReply(int expectedCount, String sender, String verdict, String header) {
        fixture.activateScript("vacation :addresses \"other@example.test\" \"Away\";");
        fixture.deliverMessage(
                fixture.createEnvelope().setReversePath(sender).setHeloName(verdict == null ? "" : verdict),
                header.replace('~', '\n'),
                USER);

        assertThat(claimMessages()).hasSize(expectedCount);
        assertThat(fixture.listLocations()).hasSize(1);
    }

    @Test
    void senderGetsOneReplyPerPeriodAndText() {
        fixture.activateScript("vacation :days 2 \"Away\";");
        for (int expectedCount : new int[] {1, 0, 1, 0}) {
            fixture.deliverMessage("To: " + USER);
            fixture.now = fixture.now.plus(Duration.ofDays(1));
            assertThat(claimMessages()).hasSize(expectedCount);
        }
        fixture.deliverMessage("To: " + USER);
        fixture.deliverMessage(fixture.createEnvelope().setReversePath("carl@example.org"), "To: " + USER, USER);
        fixture.activateScript("vacation :days 2 \"Still away\";");
        fixture.deliverMessage("To: " + USER);
        assertThat(claimMessages())
                .extracting(OutboundMessage::getRecipient)
                .containsExactly(SENDER, "carl@example.org", SENDER);
    }

    @Test
    void replyQuotesTheSubjectAsText() throws Exception {
        fixture.activateScript("vacation :from \"\\\"Änn, A\\\" <a@example.test>\" \"Bin weg. Grüße\";");
        fixture.deliverMessage(
                "To: " + USER + "\nMessage-ID: <1@a>\nReferences: <0@a>\nSubject: =?UTF-8?Q?=C3=A9=0D=0ABcc:_x?=");

        OutboundMessage outbound = claimMessages().getFirst();
        MimeMessage reply = new MimeMessage(
                Session.getInstance(new Properties()), outbound.getContent().newInput());
        assertThat(outbound.getReversePath()).isEmpty();
        assertThat(outbound.getContent().toStringUtf8()).matches("\\p{ASCII}*");
        assertThat(reply.getSubject()).isEqualTo("Auto: é  Bcc: x");
        assertThat(((InternetAddress) reply.getFrom()[0]).getPersonal()).isEqualTo("Änn, A");
        assertThat(reply.getHeader("References")).containsExactly("<0@a> <1@a>");
        assertThat(reply.getHeader("Auto-Submitted")).containsExactly("auto-replied");
        assertThat(reply.getContent()).isEqualTo("Bin weg. Grüße");
    }

    @Test
    void variableAddsNoFieldToAMimeReply() {
        fixture.activateScript("if header :matches \"subject\" \"*\" { vacation :mime \"A: ${1}\n\n${1}\"; }");
        fixture.deliverMessage("To: " + USER + "\nSubject: =?UTF-8?Q?a=0D=0ABcc:_x?=");

        assertThat(claimMessages().getFirst().getContent().toStringUtf8())
                .endsWith("\r\nA: a  Bcc: x\r\n\r\na\r\nBcc: x");
    }

    @Test
    void loopEndsInTheMailbox() {
        fixture.activateScript("redirect \"carl@example.org\";");
        fixture.deliverMessage("X-Sieve-Redirected-From: other@example.test");
        String addedHeader = claimMessages().getFirst().getAddedHeader().toStringUtf8();
        fixture.deliverMessage(addedHeader.strip());
        fixture.deliverMessage("Received: by a\n".repeat(41) + "A: 1");
        fixture.deliverMessage(fixture.createEnvelope(), addedHeader.strip(), ALIAS_KEY);

        assertThat(claimMessages()).isEmpty();
        assertThat(fixture.listLocations()).containsExactly("INBOX", "INBOX");
        assertThat(fixture.runtime.getKeyedClient().listMarkedKeys(Filters.OUTBOUND_MARK))
                .containsExactly(USER);
        assertThat(fixture.countReleases()).isEqualTo(1);
    }

    /** Postfix holds what it accepts, and refuses or defers two addresses until it is restarted. */
    @Test
    void postfixGetsEachMessageAfterAnOutage() throws IOException {
        InetSocketAddress address = TestProcess.findFreeAddress();
        OutboundSender sender = createSender(address, Smarthost.Tls.NONE);
        fixture.activateScript("""
                if header :matches "target" "*" { redirect "${1}@example.net"; }
                vacation :subject "Away" "I am away";
                """);
        fixture.deliverMessage("Target: carl\nTo: " + USER);
        fixture.deliverMessage("Target: refused");
        fixture.deliverMessage("Target: deferred\n\na\r.\rb");
        fixture.deliverMessage(fixture.createEnvelope(), "Target: alias", ALIAS_KEY);
        assertThat(sender.runPass()).isFalse();
        assertThat(fixture.countReleases()).isZero();

        Path first = Files.createDirectory(directory.resolve("first"));
        try (TestProcess _ =
                startPostfix(first, address, "{refused@example.net=550 No}, {deferred@example.net=450 Later}")) {
            assertThat(createSender(address, Smarthost.Tls.STARTTLS).runPass())
                    .as("has sent without TLS")
                    .isFalse();
            assertThat(sender.runPass()).isTrue();
            assertThat(sender.runPass()).isFalse();
            assertThat(readHeldMessages(first, 2))
                    .satisfiesExactlyInAnyOrder(
                            redirect -> assertThat(redirect)
                                    .contains("sender: " + SENDER, "recipient: carl@example.net", "\n\n.text é\n")
                                    .contains(
                                            "X-Sieve-Redirected-From: " + USER + "\nX-Spam-Status: No\nTarget: carl\n"),
                            reply -> assertThat(reply).contains("sender: \n", "recipient: " + SENDER, "I am away"));
        }
        assertThat(fixture.listLocations()).as("the refused redirect").containsExactly("INBOX");
        assertThat(fixture.countReleases()).isEqualTo(1);

        Path second = Files.createDirectory(directory.resolve("second"));
        try (TestProcess _ = startPostfix(second, address, "{other@example.net=550 No}")) {
            fixture.now = fixture.now.plusSeconds(60);
            fixture.runtime.setReadFailure(2, new UnavailableException("no copy answers"));
            sender.runPass();
            assertThat(readHeldMessages(second, 1).getFirst()).contains("Target: alias");

            // A claim with a clock that is years ahead must not postpone the message for that long.
            fixture.now = fixture.now.plus(Duration.ofDays(1000));
            sender.runPass();
            fixture.now = fixture.now.minus(Duration.ofDays(1000));
            fixture.runtime.setReadFailure(2, null);
            sender.runPass();
            assertThat(readHeldMessages(second, 2)).anyMatch(message -> message.contains("\n\na\n.\nb\n\n.text"));
            assertThat(sender.runPass()).isFalse();
        }
        assertThat(fixture.countReleases()).isEqualTo(3);
        assertThat(fixture.runtime.getKeyedClient().listMarkedKeys(Filters.OUTBOUND_MARK))
                .isEmpty();
    }

    @Test
    void mailWaitsUntilTlsIsSetUpCorrectly() throws IOException {
        Path certificate = directory.resolve("certificate.pem");
        TestProcess.runCommand(
                ("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=smarthost"
                                + " -addext subjectAltName=IP:127.0.0.1 -keyout " + directory.resolve("key.pem")
                                + " -out " + certificate)
                        .split(" "));
        InetSocketAddress address = TestProcess.findFreeAddress();
        fixture.activateScript("redirect \"carl@example.net\";");
        fixture.deliverMessage("A: 1");

        try (TestProcess _ = TestPostfix.startServer(directory, address, """
                mynetworks = 127.0.0.0/8
                smtpd_tls_security_level = encrypt
                smtpd_tls_chain_files = %1$s/key.pem, %1$s/certificate.pem
                smtpd_data_restrictions = check_client_access static:HOLD
                """.formatted(directory))) {
            assertThat(createSender(address, Smarthost.Tls.NONE).runPass())
                    .as("without TLS")
                    .isFalse();
            fixture.now = fixture.now.plusSeconds(60);
            assertThat(createSender(address, Smarthost.Tls.STARTTLS).runPass())
                    .as("untrusted")
                    .isFalse();
            tlsSockets = Smarthost.createTlsSockets(certificate);
            assertThat(createSender(new InetSocketAddress("localhost", address.getPort()), Smarthost.Tls.STARTTLS)
                            .runPass())
                    .as("with another name")
                    .isFalse();
            assertThat(createSender(
                                    InetSocketAddress.createUnresolved("127.0.0.1", address.getPort()),
                                    Smarthost.Tls.STARTTLS)
                            .runPass())
                    .isTrue();
            assertThat(readHeldMessages(directory, 1).getFirst()).contains("with ESMTPS");
        }
        assertThat(fixture.listLocations()).isEmpty();
    }

    private OutboundSender createSender(InetSocketAddress address, Smarthost.Tls tls) {
        KeyDirectory keys = new KeyDirectory() {
            @Override
            public CompletableFuture<List<String>> listMarkedKeys(String mark, String previousKey) {
                return CompletableFuture.completedFuture(
                        previousKey == null ? fixture.runtime.getKeyedClient().listMarkedKeys(mark) : List.of());
            }

            @Override
            public int getPartitionCount() {
                throw new UnsupportedOperationException();
            }

            @Override
            public CompletableFuture<List<String>> listKeys(int partitionId, int partitionCount, String previousKey) {
                throw new UnsupportedOperationException();
            }

            @Override
            public List<Integer> listAssignedPartitionIds() {
                throw new UnsupportedOperationException();
            }
        };
        return new OutboundSender(
                new Smarthost(address, tls, tlsSockets, "", "", "mx.example.test"),
                keys,
                fixture.runtime.getKeyedClient(),
                fixture.runtime.getBodyReader(),
                () -> fixture.now,
                new Metrics());
    }

    private TestProcess startPostfix(Path root, InetSocketAddress address, String refusals) throws IOException {
        directory.toFile().setExecutable(true, false);
        return TestPostfix.startServer(root, address, """
                mynetworks = 127.0.0.0/8
                smtpd_recipient_restrictions = check_recipient_access inline:{%s}
                smtpd_data_restrictions = check_client_access static:HOLD
                """.formatted(refusals));
    }

    private static List<String> readHeldMessages(Path root, int expectedCount) {
        return await().until(
                        () -> {
                            List<String> messages = new ArrayList<>();
                            try (Stream<Path> files = Files.list(root.resolve("queue/hold"))) {
                                for (Path file : files.toList()) {
                                    messages.add(TestProcess.runCommand(
                                            "/usr/sbin/postcat", "-c", root + "/conf", file.toString()));
                                }
                            }
                            return messages;
                        },
                        messages -> messages.size() == expectedCount);
    }
}
