package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.Signature;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with a real Rspamd before the reply. It loads no module that uses another server than the test's DNS. */
class RspamdPolicyTest {
    private static final String LARGE_TEXT = "A line of a large message.\r\n".repeat(30_000);

    @TempDir
    Path directory;

    private volatile boolean isClamdFailing = true;

    @Test
    @Timeout(300)
    void refusesForgedMailAndExplainsEachVerdict() throws Exception {
        assumeThat(Path.of("/usr/bin/rspamd")).exists();
        KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
        generator.initialize(1024); // Fits in one string of a TXT record.
        KeyPair dkimKeys = generator.generateKeyPair();
        int rspamdPort = Ports.findFreePort();
        try (TestDnsServer dns = new TestDnsServer(Map.of(
                        "bank.test", "v=spf1 ip4:192.0.2.1 -all",
                        "_dmarc.bank.test", "v=DMARC1; p=reject",
                        "key._domainkey.bank.test",
                                "v=DKIM1; p="
                                        + encodeBase64(dkimKeys.getPublic().getEncoded()),
                        "shop.test", "v=spf1 ip4:127.0.0.1 -all",
                        "_dmarc.shop.test", "v=DMARC1; p=reject"));
                ServerSocket clamd = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                AutoCloseable _ = startRspamd(rspamdPort, dns.getPort());
                ProductionCluster cluster = new ProductionCluster(
                        directory,
                        ProductionCluster.SYNTHETIC_USERS + """
                        score.rspamd = localhost:%d
                        score.rspamd_before_reply = true
                        score.clamd = 127.0.0.1:%d
                        """.formatted(rspamdPort, clamd.getLocalPort()))) {
            Thread.startVirtualThread(() -> serveClamd(clamd));
            while (!sendMessage(cluster, "shop.test", "first", "user0").startsWith("250")) {
                Thread.sleep(200);
            }
            String unscannedId = getQueueId(sendMessage(cluster, "shop.test", "unscannable", "user4"));

            checkRefusals(cluster);
            checkAcceptedMail(cluster);
            checkSignedMail(cluster, dkimKeys.getPrivate());
            checkRescan(cluster, unscannedId);
        }
    }

    private void checkRefusals(ProductionCluster cluster) throws Exception {
        assertThat(sendMessage(cluster, "bank.test", "text", "user1")).startsWith("550 5.7.1");
        assertThat(sendMessage(cluster, "bank.test", LARGE_TEXT, "user1")).startsWith("550 5.7.1");
        for (String action : List.of("soft reject", "greylist")) {
            assertThat(sendMessage(cluster, "shop.test", action, "user1")).startsWith("451 4.7.1 Deferred");
        }
        cluster.waitUntil(
                "events --sender a@bank.test", result -> result.output().contains("DMARC_POLICY_REJECT"));
    }

    private void checkAcceptedMail(ProductionCluster cluster) throws Exception {
        getQueueId(sendMessage(cluster, "shop.test", "greylist, but retried", "user2", "user3"));
        String queueId = getQueueId(sendMessage(cluster, "shop.test", LARGE_TEXT, "user1+tag"));
        cluster.waitUntil("trace " + queueId, result -> result.output().contains("user1@example.test: INBOX, UID 1"));
        String trace = cluster.runCommand("trace " + queueId).output();
        assertThat(trace)
                .contains("DMARC_POLICY_ALLOW", "R_SPF_ALLOW", "dmarc=pass")
                .doesNotContain("?");

        Matcher scanId = Pattern.compile("no action; id=(\\w+);").matcher(trace);
        assertThat(scanId.find()).as(trace).isTrue();
        assertThat(Files.readAllLines(directory.resolve("scans.log")))
                .as("the queue ids of Rspamd's scans")
                .containsOnlyOnce(scanId.group(1));

        assertThat(readInbox(cluster, "user1"))
                .as("only the accepted message")
                .contains("* 1 EXISTS", "for <user1+tag@example.test>;");
        assertThat(readInbox(cluster, "user2")).contains("Received: ").doesNotContain("user3");
    }

    /** SPF fails for the client, as after forwarding, so the signature decides. */
    private static void checkSignedMail(ProductionCluster cluster, PrivateKey key) throws Exception {
        String from = "From: a@bank.test\r\n";
        byte[] bodyHash = MessageDigest.getInstance("SHA-256").digest("signed\r\n".getBytes(UTF_8));
        String field = "DKIM-Signature: v=1; a=rsa-sha256; d=bank.test; s=key; h=from; bh=%s; b="
                .formatted(encodeBase64(bodyHash));
        Signature signature = Signature.getInstance("SHA256withRSA");
        signature.initSign(key);
        signature.update((from + field).getBytes(UTF_8));
        String header = field + encodeBase64(signature.sign()) + "\r\n" + from + "\r\n";

        getQueueId(sendContent(cluster, "bank.test", header + "signed", "user5"));
        assertThat(sendContent(cluster, "bank.test", header + "altered", "user5"))
                .startsWith("550 5.7.1");
    }

    private static String encodeBase64(byte[] bytes) {
        return Base64.getEncoder().encodeToString(bytes);
    }

    private void checkRescan(ProductionCluster cluster, String queueId) throws Exception {
        cluster.waitUntil("failed list-unscanned", result -> result.output().contains(queueId));
        assertThat(cluster.runCommand("trace " + queueId).output()).contains("Junk, UID", "Unknown, scoring failed");

        isClamdFailing = false;
        cluster.waitUntil(
                "failed rescan all",
                _ -> cluster.runCommand("trace " + queueId).output().contains("INBOX, UID 1"));
        assertThat(cluster.runCommand("trace " + queueId).output())
                .contains("R_SPF_ALLOW")
                .doesNotContain("Junk");
        assertThat(cluster.runImap("user4", "SELECT INBOX", "SEARCH BODY unscannable")
                        .toString())
                .contains("* SEARCH 1");
        cluster.waitUntil("failed list-unscanned", result -> result.output().contains("0 of 0"));
    }

    private static String readInbox(ProductionCluster cluster, String user) throws IOException {
        return cluster.runImap(user, "SELECT INBOX", "FETCH 1 BODY.PEEK[HEADER]")
                .toString();
    }

    private static String getQueueId(String reply) {
        assertThat(reply).startsWith("250 ");
        return reply.replaceAll(".* ", "");
    }

    private static String sendMessage(ProductionCluster cluster, String senderDomain, String text, String... users)
            throws IOException {
        return sendContent(
                cluster, senderDomain, "From: a@" + senderDomain + "\r\nSubject: Test\r\n\r\n" + text, users);
    }

    /** Returns the last reply. */
    private static String sendContent(ProductionCluster cluster, String senderDomain, String content, String... users)
            throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), cluster.getPort(0, "smtp"))) {
            BufferedReader replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
            String recipients = Stream.of(users)
                    .map(user -> "RCPT TO:<" + user + "@example.test>\r\n")
                    .collect(Collectors.joining());
            String reply = replies.readLine();
            for (String command : ("HELO client.test\r\nMAIL FROM:<a@" + senderDomain + ">\r\n" + recipients + "DATA")
                    .split("\r\n", -1)) {
                if (reply.startsWith("2")) {
                    socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
                    reply = replies.readLine();
                }
            }
            if (!reply.startsWith("354")) {
                return reply;
            }
            socket.getOutputStream().write((content + "\r\n.\r\n").getBytes(UTF_8));
            return replies.readLine();
        }
    }

    /** A mock of clamd that can fail for one message. */
    private void serveClamd(ServerSocket listener) {
        while (!listener.isClosed()) {
            try (Socket connection = listener.accept()) {
                DataInputStream input = new DataInputStream(connection.getInputStream());
                String response = "PONG\0";
                if (new String(input.readNBytes("zPING\0".length()), UTF_8).equals("zINSTR")) {
                    input.skipNBytes("EAM\0".length());
                    String content = new String(input.readNBytes(input.readInt() + Integer.BYTES), UTF_8);
                    response = isClamdFailing && content.contains("unscannable") ? "ERROR\0" : "stream: OK\0";
                }
                connection.getOutputStream().write(response.getBytes(UTF_8));
            } catch (IOException _) {
                // A node or the listener has stopped.
            }
        }
    }

    private AutoCloseable startRspamd(int port, int dnsPort) throws IOException {
        Files.writeString(directory.resolve("rules.lua"), """
                rspamd_config:register_symbol({name = 'GREYLIST', callback = function(task)
                  local log = io.open('%s/scans.log', 'a')
                  log:write(task:get_queue_id() .. '\\n')
                  log:close()
                  local text = tostring(task:get_rawbody())
                  if text:find('soft reject') then task:set_pre_result('soft reject', 'later') end
                  if text:find('greylist') then task:set_pre_result('greylist', 'later') end
                  if text:find('retried') then return true, 0.0, 'pass' end
                end})
                """.formatted(directory));
        Path configuration =
                Files.writeString(directory.resolve("rspamd.conf"), """
                options {
                  filters = "dkim"; disable_hyperscan = true; disable_monitoring = true; tempdir = "%1$s";
                  check_local = true; url_tld = "${SHAREDIR}/effective_tld_names.dat";
                  dns { nameserver = ["127.0.0.1:%3$d"]; }
                }
                logging { type = "console"; level = "warning"; }
                actions { greylist = 4; add_header = 6; reject = 15; }
                lua = "%1$s/rules.lua";
                modules {
                  path = "${PLUGINSDIR}/spf.lua";
                  path = "${PLUGINSDIR}/dmarc.lua";
                  path = "${PLUGINSDIR}/milter_headers.lua";
                }
                spf {}
                dkim {}
                dmarc { actions { reject = "reject"; } }
                milter_headers { use = ["authentication-results"]; skip_local = false; }
                worker "normal" { bind_socket = "127.0.0.1:%2$d"; count = 1; }
                """.formatted(directory, port, dnsPort));
        return RspamdProcess.start(configuration);
    }
}
