package io.stageflow.mail.imap;

import static io.stageflow.mail.imap.UidValidityTest.readUidValidity;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.MailGraph;
import io.stageflow.mail.TestCertificate;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.net.IpRange;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ImapServerTest extends ImapTestBase {
    private static final String MULTIPART = """
            From: "Doe, J" <j@a.test>
            To: team: k@b.test (K);
            Subject: =?utf-8?q?hi?=
            Content-Type: multipart/mixed; boundary=b

            --b

            one
            --b
            Content-Type: message/rfc822

            Subject: inner

            two

            --b--
            """;

    @Test
    void sendsResponsesThatExceedTheSocketBuffersAfterAHalfClose() throws IOException {
        String body = ("x".repeat(99) + "\n").repeat(20_000);
        fixture.deliverMessage("\n" + body);
        Client client = fixture.selectInbox();
        client.sendLine("tag FETCH 1 BODY.PEEK[]\n".repeat(10) + "last NOOP");
        client.shutDownOutput();
        for (int index = 0; index < 10; index++) {
            assertThat(client.readUntil("tag OK").length()).isGreaterThan(body.length());
        }
    }

    @Test
    void fetchesStructureAndSections() throws IOException {
        fixture.deliverMessage(MULTIPART);
        Client client = fixture.selectInbox();
        assertThat(client.runCommand("FETCH 1 BODY.PEEK[]")).endsWith("}\nX-A: 1\n" + MULTIPART + ")\n");
        assertThat(client.runCommand("FETCH 1 ENVELOPE"))
                .contains(
                        "(NIL \"=?utf-8?q?hi?=\" ((\"Doe, J\" NIL \"j\" \"a.test\"))",
                        "((NIL NIL \"team\" NIL)(\"K\" NIL \"k\" \"b.test\")(NIL NIL NIL NIL))");
        assertThat(client.runCommand("FETCH 1 BODY"))
                .contains(
                        "\"7bit\" 3 0)(\"message\" \"rfc822\" NIL NIL NIL \"7bit\" 23 (NIL \"inner\"",
                        "5 1) 3) \"mixed\")");
        assertThat(client.runCommand(
                        "FETCH 1 (BODY[1]<1.9> BODY[2.1] BODY[2.HEADER] BODY[HEADER.FIELDS (x-a)] BODY[3])"))
                .isEqualTo(
                        "* 1 FETCH (FLAGS (\\Seen \\Recent) BODY[1]<1> {2}\nne BODY[2.1] {5}\ntwo\n BODY[2.HEADER] {18}\nSubject: inner\n\n BODY[HEADER.FIELDS (X-A)] {10}\nX-A: 1\n\n BODY[3] {0}\n)\n");
    }

    @Test
    void appendWaitsBrieflyForAPartitionThatIsBehind() throws IOException {
        Client client = fixture.selectInbox();
        var source = fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
        source.setKeyRefusal(ImapFixture.USER, OverloadReason.PARTITION_BEHIND);
        assertThat(client.tryCommand("APPEND INBOX {1+}\nx")).startsWith("tag NO [UNAVAILABLE]");

        CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS)
                .execute(() -> source.setKeyRefusal(ImapFixture.USER, null));

        assertThat(client.tryCommand("APPEND INBOX {1+}\nx")).contains("tag OK");
    }

    @Test
    void streamsALargeAppendedMessage() throws IOException {
        String message = "x".repeat(3 * Body.CHUNK_SIZE_BYTES + 5);
        Client client = fixture.selectInbox();
        assertThat(client.tryCommand("APPEND INBOX (\\Draft $Work) \" 5-jan-2027 10:00:00 +0100\" {" + message.length()
                        + "+}\n" + message))
                .contains(
                        "* 1 EXISTS",
                        "[APPENDUID %d 1] APPEND completed, queued as ".formatted(readUidValidity(client, "INBOX")));
        assertThat(client.runCommand("UID FETCH 9:* (FLAGS INTERNALDATE BODY.PEEK[])"))
                .contains("(\\Draft \\Recent $Work)", "\"05-Jan-2027 10:00:00 +0100\"")
                .endsWith("}\n" + message + ")\n");
    }

    @Test
    void reportsAnotherSessionsChangesOnlyWhereTheProtocolAllows() throws IOException {
        Stream.of("\na", "\nb", "\nc").forEach(fixture::deliverMessage);
        Client writer = fixture.selectInbox();
        Client observer = fixture.selectInbox();
        assertThat(writer.runCommand("STORE 2:3 +FLAGS.SILENT (\\Deleted)")).isEmpty();
        assertThat(writer.runCommand("UID EXPUNGE 2")).isEqualTo("* 2 EXPUNGE\n* 2 RECENT\n");
        assertThat(observer.runCommand("SEARCH ALL")).isEqualTo("* 3 FETCH (UID 3 FLAGS (\\Deleted))\n* SEARCH 1 3\n");
        assertThat(observer.tryCommand("FETCH 2:3 UID")).startsWith("* 3 FETCH (UID 3)\ntag OK [EXPUNGEISSUED]");
        assertThat(observer.runCommand("NOOP")).isEqualTo("* 2 EXPUNGE\n");
        writer.runCommand("EXPUNGE");
        for (int count = 0; count < 301; count++) {
            writer.runCommand("STORE 1 " + (count % 2 == 0 ? "+" : "-") + "FLAGS \\Seen");
        }
        assertThat(observer.runCommand("NOOP")).isEqualTo("* 1 FETCH (UID 1 FLAGS (\\Seen))\n* 2 EXPUNGE\n");
    }

    @Test
    void listsEveryNumberOfALargeSearchResult() throws IOException {
        fixture.deliverMessage("\nkeep");
        Client client = fixture.selectInbox();
        for (int count = 1; count < 4096; count *= 2) {
            client.runCommand("COPY 1:* INBOX");
        }
        assertThat(client.runCommand("SEARCH ALL"))
                .isEqualTo(IntStream.rangeClosed(1, 4096)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" ", "* SEARCH ", "\n")));
    }

    @Test
    void releasesABodyWithItsLastCopy() throws IOException {
        fixture.deliverMessage("\nkeep");
        Client client = fixture.selectInbox();
        assertThat(client.tryCommand("COPY 1 A/B")).contains("NO [TRYCREATE]");
        client.runCommand("CREATE A/B");
        long uidValidity = readUidValidity(client, "A/B");
        assertThat(client.tryCommand("COPY 1 A/B")).contains("[COPYUID " + uidValidity + " 1 1]");
        assertThat(client.runCommand("MOVE 1 A/B"))
                .isEqualTo("* OK [COPYUID " + uidValidity + " 1 2] Moved\n* 1 EXPUNGE\n* 0 RECENT\n");
        client.runCommand("RENAME A C");
        assertThat(client.runCommand("LIST \"\" %"))
                .contains("(\\Noselect \\HasChildren) \"/\" \"C\"", "\\Junk")
                .doesNotContain("C/B");
        client.runCommand("SELECT C/B");
        client.runCommand("STORE 1 FLAGS \\Deleted");
        client.runCommand("CLOSE");
        assertThat(client.runCommand("STATUS C/B (MESSAGES UIDNEXT UNSEEN)"))
                .contains("(MESSAGES 1 UIDNEXT 3 UNSEEN 1)");
        assertThat(fixture.runtime.getKeyedClient().listReleases()).isEmpty();
        client.runCommand("DELETE C/B");
        assertThat(fixture.runtime.getKeyedClient().listReleases()).hasSize(1);
    }

    @Test
    void searchesAcrossBatchesAndMoves() throws IOException {
        for (int number = 1; number <= 600; number++) {
            fixture.deliverMessage("Subject: s" + number + "\n\n" + (number % 150 == 0 ? "rare word" : "word"));
            if (number == 400) {
                fixture.runtime.getDeferredClient(MailGraph.INDEX_STAGE).processBacklog();
            }
        }
        Client client = fixture.selectInbox();
        client.runCommand("MOVE 2:300 Junk");
        client.runCommand("UID STORE 450 +FLAGS (\\Flagged)");
        assertThat(client.runCommand("SEARCH BODY \"rare word\"")).isEqualTo("* SEARCH 151 301\n");
        assertThat(client.runCommand("UID SEARCH OR (TEXT rare UNFLAGGED) SUBJECT s599"))
                .isEqualTo("* SEARCH 599 600\n");
        fixture.deliverMessage("\nlatest");
        assertThat(client.runCommand("UID SEARCH BODY latest")).endsWith("* SEARCH 601\n");
        client.runCommand("SELECT Junk");
        client.runCommand("MOVE 1:* INBOX");
        client.runCommand("EXAMINE INBOX");
        assertThat(client.runCommand("UID SEARCH CHARSET utf-8 BODY rare")).isEqualTo("* SEARCH 450 600 750 900\n");
        assertThat(client.tryCommand("EXPUNGE")).contains("NO [READ-ONLY]");
    }

    @Test
    void refusesAPlaintextPasswordOfAProxiedRemoteClient(@TempDir Path directory) throws IOException {
        try (ImapFixture proxied = new ImapFixture(directory, IpRange.fromAddress(InetAddress.getLoopbackAddress()))) {
            Client client = proxied.connectClient("PROXY TCP4 192.0.2.1 192.0.2.2 40000 143");
            assertThat(client.runCommand("CAPABILITY"))
                    .contains("LOGINDISABLED")
                    .doesNotContain("AUTH=");
            assertThat(client.tryCommand("LOGIN user secret")).startsWith("tag NO [PRIVACYREQUIRED]");
        }
    }

    @Test
    void reportsTheRecentCountAfterAnExpunge() throws IOException {
        fixture.deliverMessage("\none");
        fixture.deliverMessage("\ntwo");
        Client firstClient = fixture.selectInbox();
        Client secondClient = fixture.selectInbox();
        secondClient.runCommand("STORE 1 +FLAGS (\\Deleted)");
        assertThat(secondClient.runCommand("EXPUNGE")).isEqualTo("* 1 EXPUNGE\n");
        assertThat(firstClient.runCommand("NOOP")).isEqualTo("* 1 EXPUNGE\n* 1 RECENT\n");
    }

    @Test
    void notifiesAnIdleClient() throws IOException {
        Client client = fixture.selectInbox();
        client.sendLine("tag IDLE");
        client.readUntil("+");
        fixture.deliverMessage("\nnew");
        client.readUntil("* 1 EXISTS");
        client.sendLine("DONE");
        assertThat(client.readUntil("tag")).contains("tag OK");
    }

    @Test
    void separatesAccountsAndLimitsFailedLogins() throws IOException {
        fixture.deliverMessage("\nprivate");
        Client client = fixture.selectInbox();
        client.runCommand("UNAUTHENTICATE");
        assertThat(client.tryCommand("FETCH 1 BODY[]")).startsWith("tag BAD");
        client.runCommand(
                "AUTHENTICATE PLAIN " + Base64.getEncoder().encodeToString("\0other\0secret".getBytes(UTF_8)));
        assertThat(client.runCommand("SELECT INBOX")).contains("* 0 EXISTS");
        client.runCommand("UNAUTHENTICATE");
        StringBuilder responses = new StringBuilder();
        for (int count = 0; count < 100; count++) {
            responses.append(client.tryCommand("LOGIN other wrong"));
        }
        assertThat(responses)
                .contains("AUTHENTICATIONFAILED", "Too many failed logins")
                .doesNotContain("tag OK");
    }

    @Test
    void rejectsBadCommandsAndStaysUsable() throws IOException {
        fixture.quotaBytes = 1024;
        fixture.deliverMessage("\n" + "x".repeat(1010));
        Client client = fixture.selectInbox();
        for (String command : List.of(
                "FETCH 0 UID",
                "FETCH 2 UID",
                "FETCH 1 BODY[0]",
                "FETCH 1 (UID",
                "SEARCH " + "NOT ".repeat(5000) + "ALL",
                "SEARCH SINCE soon",
                "STORE 1 FLAGS \\Recent",
                "SELECT {99999999}",
                "UNKNOWN {10+}\ntag LOGOUT",
                "STATUS INBOX (X)")) {
            assertThat(client.tryCommand(command)).startsWith("tag BAD");
        }
        assertThat(client.tryCommand("APPEND INBOX {10+}\ntag LOGOUT")).startsWith("tag NO [OVERQUOTA]");
        assertThat(client.runCommand("GETQUOTA \"\"")).isEqualTo("* QUOTA \"\" (STORAGE 1 1)\n");
        fixture.runtime.getKeyedClient().setAvailable(false);
        assertThat(client.tryCommand("SEARCH ALL")).startsWith("tag NO [UNAVAILABLE]");
        fixture.runtime.getKeyedClient().setAvailable(true);
        assertThat(client.runCommand("SEARCH ALL")).isEqualTo("* SEARCH 1\n");
    }

    @Test
    void servesAngusMailOverStartTls() throws Exception {
        fixture.tlsContext = TestCertificate.getServerContext();
        fixture.deliverMessage(MULTIPART);
        Properties properties = new Properties();
        properties.putAll(Map.of(
                "mail.imap.starttls.required",
                "true",
                "mail.imap.ssl.trust",
                "*",
                "mail.imap.ssl.checkserveridentity",
                "false",
                "mail.imap.timeout",
                "30000"));
        try (jakarta.mail.Store store =
                jakarta.mail.Session.getInstance(properties).getStore("imap")) {
            store.connect("127.0.0.1", fixture.getPort(), ImapFixture.USER, ImapFixture.PASSWORD);
            jakarta.mail.Folder inbox = store.getFolder("INBOX");
            inbox.open(jakarta.mail.Folder.READ_WRITE);
            assertThat(inbox.getMessage(1).getSubject()).isEqualTo("hi");
            assertThat(((jakarta.mail.Multipart) inbox.getMessage(1).getContent())
                            .getBodyPart(0)
                            .getContent())
                    .isEqualTo("one");
            assertThat(inbox.search(new jakarta.mail.search.BodyTerm("inner"))).hasSize(1);
        }
    }

    @Test
    void appendCompletesWithoutItsSessionAndIsNeverRefusedOnceStored() throws Exception {
        var source = fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE);
        source.holdCommits();
        ImapFixture.Client appender = fixture.selectInbox();
        appender.sendLine("tag APPEND Junk {1+}\na");
        awaitHeldCommit();
        source.failCommits();
        assertThat(appender.readUntil("* BYE")).doesNotContain("tag NO");

        fixture.selectInbox().runCommand("APPEND Junk (\\Seen) {1+}\nb");
        assertThat(source.listRequests().getLast().input().getMailboxCommand().hasAppend())
                .as("the stored record holds the command, so a takeover applies it")
                .isTrue();
    }

    @Test
    void appendNamesItsUidAfterThePartitionWasUnavailable() throws Exception {
        var partition = fixture.runtime.getKeyedClient();
        fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE).holdCommits();
        Client appender = fixture.selectInbox();
        appender.sendLine("tag APPEND Junk {1+}\na");
        awaitHeldCommit();
        partition.setAvailable(false);
        fixture.runtime.getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE).releaseCommits();
        await().atMost(Duration.ofSeconds(30))
                .pollInterval(Duration.ofMillis(5))
                .until(() -> partition.getFailedCallCount() > 0);
        partition.setAvailable(true);
        assertThat(appender.readUntil("tag"))
                .contains("tag OK [APPENDUID " + readUidValidity(appender, "Junk") + " 1]");
    }

    @Test
    void fetchReturnsOtherMessagesWhenOneBodyIsLost() throws IOException {
        Stream.of("\na", "\nb", "\nc").forEach(fixture::deliverMessage);
        ImapFixture.Client client = fixture.selectInbox();
        fixture.runtime.setReadFailure(1, new UnavailableException("no copy answers"));
        assertThat(client.tryCommand("FETCH 1:3 BODY.PEEK[]")).contains("tag NO [UNAVAILABLE]");
        fixture.runtime.setReadFailure(1, new BodyReclaimedException("no copy exists"));
        assertThat(client.tryCommand("FETCH 1:3 BODY.PEEK[]"))
                .contains("* 1 FETCH", "* 3 FETCH", "tag NO [CORRUPTION]")
                .doesNotContain("* 2 FETCH");
    }

    @Test
    void fetchReturnsOtherMessagesWhenALaterChunkIsLost() throws IOException {
        Stream.of("\n" + "a\n".repeat(Body.CHUNK_SIZE_BYTES), "\nb").forEach(fixture::deliverMessage);
        fixture.runtime.replaceBody(0, new Body() {
            @Override
            public long getSizeBytes() {
                return 3L * CHUNK_SIZE_BYTES;
            }

            @Override
            public byte @Nullable [] getBytesIfInMemory() {
                return null;
            }

            @Override
            public CompletableFuture<byte[]> readRange(long offset, int length) {
                return offset == 0
                        ? CompletableFuture.completedFuture(new byte[length])
                        : CompletableFuture.failedFuture(new BodyReclaimedException("no copy exists"));
            }

            @Override
            public InputStream openStream() {
                throw new UnsupportedOperationException();
            }
        });
        assertThat(fixture.selectInbox().tryCommand("FETCH 1:2 BODY.PEEK[]"))
                .contains("* 2 FETCH", "tag NO [CORRUPTION]")
                .doesNotContain("* 1 FETCH");
    }

    private void awaitHeldCommit() {
        await().atMost(Duration.ofSeconds(30))
                .until(() -> fixture.runtime
                                .getSource(MailGraph.APPEND_STAGE, MailGraph.ENVELOPE)
                                .getHeldCommitCount()
                        > 0);
    }
}
