package io.stageflow.mail.scanner;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.ServiceCrashException;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.TestProcess;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.score.ScoreStage;
import io.stageflow.mail.score.SignatureSet;
import io.stageflow.mail.score.SpamModel;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExternalScanStageTest {
    private static final String SPAM_TEXT =
            "Earn guaranteed cash from home! Lowest mortgage rates! Click here to be removed from our mailings. ";
    private static final Envelope ENVELOPE = Envelope.newBuilder()
            .setClientAddress(ByteString.fromHex("c0000207"))
            .setHeloName("client.test")
            .setReversePath("jörg@bücher.test")
            .addRecipients("a@example.test")
            .addRecipients("b@example.test")
            .build();

    @TempDir
    Path serverDirectory;

    private final InetSocketAddress address = TestProcess.findFreeAddress();

    ExternalScanStageTest() throws IOException {}

    @Test
    void scansWithClamdAndFollowsItsAvailability() throws Exception {
        ExternalScanStage stage = createStage(new ClamdScanner(address));
        assertThatThrownBy(() -> scanText(stage, ENVELOPE, "text")).isExactlyInstanceOf(UnavailableException.class);
        assertThat(stage.isAvailable()).isFalse();
        String aboveMaxFileSize = "scanner test marker\r\n" + "line\r\n".repeat(100_000);
        try (TestProcess _ = startClamd("AlertExceedsMax yes\nAlertEncrypted yes\nStreamMaxLength 1M")) {
            stage.checkDaemons();
            assertThat(scanText(stage, ENVELOPE, "text")).startsWith("INBOX").endsWith("X-Virus-Status: Clean\r\n");
            for (String text : List.of("", SPAM_TEXT)) {
                assertThat(scanText(stage, ENVELOPE, text + "scanner test marker"))
                        .startsWith("Junk")
                        .endsWith("X-Virus-Status: Infected (Test.Marker.UNOFFICIAL)\r\n");
            }
            assertThat(scanText(stage, ENVELOPE, aboveMaxFileSize))
                    .startsWith("Junk")
                    .contains("X-Virus-Status: Unscanned (Heuristics.Limits.Exceeded");
            assertThatThrownBy(() -> scanText(stage, ENVELOPE, "line\r\n".repeat(400_000)))
                    .isInstanceOf(IOException.class);
            assertThat(stage.isAvailable()).isTrue();
            assertThat(scoreMessage(stage.createFallback(ENVELOPE), Body.wrap(new byte[0]))
                            .getIsJunk())
                    .isTrue();
        }
        stage.checkDaemons();
        assertThat(stage.isAvailable()).isFalse();
        try (TestProcess _ = startClamd("StreamMaxLength 60M")) {
            stage.checkDaemons();
            assertThat(scanText(stage, ENVELOPE, aboveMaxFileSize)).contains("X-Virus-Status: Unverified");
            assertThat(scanText(stage, ENVELOPE, aboveMaxFileSize.repeat(45)))
                    .startsWith("Junk")
                    .contains("X-Virus-Status: Unverified");
        }
    }

    @Test
    void reportsADaemonThatStopsDuringTheScan() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, address.getAddress())) {
            ExternalScanStage stage = createStage(new ClamdScanner(listener.getLocalSocketAddress()));
            FutureTask<String> scan = new FutureTask<>(() -> scanText(stage, ENVELOPE, "text"));
            Thread.startVirtualThread(scan);
            try (Socket _ = listener.accept()) {
                listener.close();
            }
            assertThatThrownBy(scan::get).hasCauseInstanceOf(ServiceCrashException.class);
        }
    }

    /** The probes are part of a scan's time, which the runtime limits. */
    @Test
    void sendsAllProbesBeforeTheFirstAnswer() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 8, address.getAddress())) {
            listener.setSoTimeout(8000);
            ExternalScanStage stage = createStage(new ClamdScanner(listener.getLocalSocketAddress()));
            FutureTask<String> scan = new FutureTask<>(() -> scanText(stage, ENVELOPE, "text"));
            Thread.startVirtualThread(scan);
            try (Socket message = listener.accept()) {
                sendOk(message);
                try (Socket first = listener.accept();
                        Socket second = listener.accept();
                        Socket third = listener.accept()) {
                    for (Socket probe : List.of(first, second, third)) {
                        sendOk(probe);
                    }
                    assertThat(scan.get()).contains("Unverified (clamd lacks AlertExceedsMax, AlertEncrypted)");
                }
            }
        }
    }

    @Test
    void sharesProbesThatRunDuringTheFirstScans() throws Exception {
        List<Socket> connections = new ArrayList<>();
        try (ServerSocket listener = new ServerSocket(0, 16, address.getAddress())) {
            listener.setSoTimeout(8000);
            ExternalScanStage stage = createStage(new ClamdScanner(listener.getLocalSocketAddress()));
            List<FutureTask<String>> scans = List.of(startScan(stage), startScan(stage));
            while (connections.size() < scans.size() + ClamdProbe.createProbes().size()) {
                connections.add(listener.accept());
            }
            for (Socket connection : connections) {
                sendOk(connection);
            }
            for (FutureTask<String> scan : scans) {
                assertThat(scan.get()).contains("Unverified (clamd lacks AlertExceedsMax, AlertEncrypted)");
            }
        } finally {
            for (Socket connection : connections) {
                connection.close();
            }
        }
    }

    @Test
    void repeatsSharedProbesThatFailed() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 16, address.getAddress())) {
            listener.setSoTimeout(8000);
            FutureTask<String> scan = startScan(createStage(new ClamdScanner(listener.getLocalSocketAddress())));
            String streamEnd = "\0\0\0\0";
            answerRequest(listener, "text\r\n" + streamEnd, "stream: OK\0");
            // Lets the scan wait for the probes before they fail.
            Thread.sleep(200);
            for (String response : List.of("ERROR\0", "stream: OK\0")) {
                List<Socket> connections = new ArrayList<>();
                while (connections.size() < ClamdProbe.createProbes().size()) {
                    connections.add(listener.accept());
                }
                for (Socket connection : connections) {
                    answerConnection(connection, "\n" + streamEnd, response);
                }
            }
            assertThat(scan.get()).contains("Unverified");
        }
    }

    @Test
    void reportsAWorkerCrashUnlessEveryScanCrashes() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 8, address.getAddress())) {
            listener.setSoTimeout(8000);
            ExternalScanStage stage =
                    createStage(new RspamdScanner(listener.getLocalSocketAddress(), "mx.test", _ -> Optional.empty()));
            assertScanFailure(listener, stage, "HTTP/1.1 500 Error\r\n\r\n", false);
            for (int crashCount = 0; crashCount < 5; crashCount++) {
                assertScanFailure(listener, stage, "", crashCount < 3);
            }
            FutureTask<String> scan = startScan(stage);
            answerRequest(listener, "text\r\n", "HTTP/1.1 200 OK\r\n\r\n{\"action\":\"no action\",\"score\":0}");
            assertThat(scan.get()).startsWith("INBOX");
            assertScanFailure(listener, stage, "", true);
        }
    }

    private static void assertScanFailure(
            ServerSocket listener, ExternalScanStage stage, String response, boolean isCrashExpected)
            throws IOException {
        FutureTask<String> scan = startScan(stage);
        answerRequest(listener, "text\r\n", response);
        answerRequest(listener, "\r\n\r\n", "pong");
        assertThatThrownBy(scan::get)
                .cause()
                .matches(
                        cause -> (cause instanceof ServiceCrashException) == isCrashExpected,
                        "isCrashExpected=" + isCrashExpected);
    }

    private static void answerRequest(ServerSocket listener, String requestSuffix, String response) throws IOException {
        answerConnection(listener.accept(), requestSuffix, response);
    }

    private static void answerConnection(Socket connection, String requestSuffix, String response) throws IOException {
        try (connection) {
            StringBuilder request = new StringBuilder();
            while (!request.toString().endsWith(requestSuffix)) {
                request.appendCodePoint(connection.getInputStream().read());
            }
            connection.getOutputStream().write(response.getBytes(UTF_8));
        }
    }

    private static FutureTask<String> startScan(ExternalScanStage stage) {
        FutureTask<String> scan = new FutureTask<>(() -> scanText(stage, ENVELOPE, "text"));
        Thread.startVirtualThread(scan);
        return scan;
    }

    private static void sendOk(Socket socket) throws IOException {
        socket.getOutputStream().write("stream: OK\0".getBytes(UTF_8));
        socket.shutdownOutput();
    }

    /** The configuration loads only the settings module, so Rspamd makes no network lookup. */
    @Test
    void letsRspamdDecideFromTheEnvelope() throws Exception {
        Files.writeString(serverDirectory.resolve("rules.lua"), """
                rspamd_config.ENVELOPE_MATCHES = {score = 9, callback = function(task)
                  return tostring(task:get_from_ip()) == '192.0.2.7' and task:get_helo() == 'client.test'
                    and task:get_hostname() == 'verified.test' and task:get_queue_id() == '1-2-3'
                    and task:get_from('smtp')[1].addr == 'j?rg@xn--bcher-kva.test' and #task:get_recipients('smtp') == 2
                end}
                rspamd_config:register_symbol({name = 'GREYLIST_CHECK', type = 'prefilter', callback = function(task)
                  if tostring(task:get_rawbody()):find('defer') then task:set_pre_result('soft reject', 'later') end
                end})
                rspamd_config:register_symbol({name = 'ADD_RESULTS', callback = function(task)
                  local value = tostring(task:get_request_header('MTA-Name')) .. ';\\n\\nspf=fail'
                  task:set_milter_reply({add_headers = {['Authentication-Results'] = {order = 1, value = value}}})
                end})
                """);
        Path configuration = Files.writeString(
                serverDirectory.resolve("rspamd.conf"), """
                options { filters = ""; disable_hyperscan = true; disable_monitoring = true; tempdir = "%1$s"; dns { nameserver = ["127.0.0.1:%2$d"]; } }
                logging { type = "console"; level = "warning"; }
                actions { add_header = 6; reject = 15; }
                lua = "%1$s/rules.lua";
                modules { path = "${PLUGINSDIR}/settings.lua"; }
                settings {}
                worker "normal" { bind_socket = "127.0.0.1:%2$d"; count = 1; }
                """.formatted(serverDirectory, address.getPort()));
        RspamdScanner scanner = new RspamdScanner(address, "mx.test", _ -> Optional.of("verified.test"));
        ExternalScanStage stage = createStage(scanner);
        try (TestProcess _ = TestProcess.startServer(
                serverDirectory,
                address,
                "rspamd",
                "--no-fork",
                "--insecure",
                "-c",
                configuration.toString(),
                "--var=DBDIR=" + serverDirectory)) {
            Awaitility.await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(scanner::pingDaemon);
            Envelope otherSender = ENVELOPE.toBuilder().setReversePath("").build();
            for (String text : List.of("text", "defer", SPAM_TEXT)) {
                assertThat(scanText(stage, stage.addRequestId(ENVELOPE, () -> "1-2-3"), text)
                                .lines())
                        .containsExactly(
                                "Junk X-Spam-Status: Yes, score=9.0",
                                "X-Rspamd-Status: Yes, score=9.0",
                                "X-Rspamd-Result: add header; id=1-2-3;",
                                " ENVELOPE_MATCHES(9.0)",
                                "Authentication-Results: mx.test;",
                                "\tspf=fail");
                assertThat(scanText(stage, otherSender, text))
                        .startsWith("INBOX X-Spam-Status: No, score=0.0\r\nX-Rspamd-Status: No, score=0.0\r\n");
            }
            Envelope manyRecipients = otherSender.toBuilder()
                    .addAllRecipients(Collections.nCopies(998, "a+" + "x".repeat(233) + "@example.test"))
                    .build();
            assertThat(scanText(stage, manyRecipients, "text")).contains("X-Rspamd-Status: No");
        }
    }

    private TestProcess startClamd(String options) throws Exception {
        Files.writeString(
                serverDirectory.resolve("test.ndb"),
                "Test.Marker:0:*:" + HexFormat.of().formatHex("scanner test marker".getBytes(UTF_8)) + "\n");
        Files.writeString(
                serverDirectory.resolve("clamd.conf"),
                "Foreground yes\nMaxFileSize 100K\nTCPAddr 127.0.0.1\nTCPSocket %d\nDatabaseDirectory %s\n%s\n"
                        .formatted(address.getPort(), serverDirectory, options));
        return TestProcess.startServer(serverDirectory, address, "/usr/sbin/clamd", "-c", "clamd.conf");
    }

    private static String scanText(ExternalScanStage stage, Envelope envelope, String text) throws Exception {
        Body body = Body.wrap(("Subject: Test\r\n\r\n" + text + "\r\n").getBytes(UTF_8));
        Delivery delivery = scoreMessage(stage.processItem(envelope, body), body);
        return (delivery.getIsJunk() ? "Junk " : "INBOX ")
                + delivery.getHeaderPrefix().toStringUtf8();
    }

    private static Delivery scoreMessage(Envelope scanned, Body body) throws IOException {
        return new ScoreStage(SpamModel.loadDefault(), SignatureSet.loadFiles(List.of())).processItem(scanned, body);
    }

    private static ExternalScanStage createStage(ExternalScanner scanner) {
        return new ExternalScanStage(List.of(scanner));
    }
}
