package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.tls.Certificates;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Imports from a real Dovecot whose stores are mdbox with zlib. */
@Timeout(300)
class ImapImportTest {
    private static final String FETCH_ALL = "UID FETCH 1:* (UID FLAGS INTERNALDATE RFC822.SIZE BODY.PEEK[])";

    @TempDir
    static Path directory;

    private static ProductionCluster cluster;
    private static DovecotServer dovecot;
    private static Path passwordFile;

    @BeforeAll
    static void startServers() throws Exception {
        Assumptions.assumeTrue(Files.exists(DovecotServer.PROGRAM), "dovecot-imapd is not installed");
        dovecot = new DovecotServer(directory.resolve("dovecot"));
        passwordFile = Files.writeString(directory.resolve("password"), "\uFEFF" + DovecotServer.PASSWORD + "\r\n");
        cluster =
                new ProductionCluster(directory, ProductionCluster.SYNTHETIC_USERS + "imap.hierarchy_delimiter = .\n");
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
    }

    @AfterAll
    static void stopServers() {
        if (cluster != null) {
            cluster.close();
        }
        if (dovecot != null) {
            dovecot.close();
        }
    }

    @Test
    void servesTheSameMailAsDovecotAfterEachRun() throws Exception {
        String drafts = "Work.Entw&APw-rfe";
        List<String> commands = new ArrayList<>(List.of(
                "CREATE " + drafts,
                "SUBSCRIBE " + drafts,
                "CREATE Empty",
                "CREATE Public.News",
                "SUBSCRIBE Public.News"));
        for (int index = 1; index <= 60; index++) {
            commands.add(formatAppend(
                    "INBOX (\\Draft k%d) \" 3-Feb-2019 10:00:%02d +0000\"".formatted(index % 40, index - 1),
                    index,
                    index == 2 ? 700_000 : 1));
        }
        commands.addAll(List.of(
                formatAppend("Public.News", 0, 1),
                "SELECT INBOX",
                "COPY 3:9 " + drafts,
                "STORE 1,50:55,60 +FLAGS (\\Deleted)",
                "EXPUNGE",
                "STORE 4 +FLAGS (\\Deleted \\Seen \\Answered \\Flagged)"));
        dovecot.runImap("alice", commands.toArray(String[]::new));
        dovecot.runImap("alice", formatAppend("INBOX", 61, 1));
        String sourceState = "STATUS INBOX (RECENT UNSEEN HIGHESTMODSEQ)";
        List<String> expectedState = dovecot.runImap("alice", sourceState);

        runImport("user1@example.test alice").assertResult(1, "Pass --uid-validity keep");
        runImport("--uid-validity keep user1@example.test alice").assertResult(0, "60 messages imported");
        assertThat(dovecot.runImap("alice", sourceState)).isEqualTo(expectedState);
        assertSameFolders("alice", "user1", "INBOX", drafts, "Empty");
        assertThat(cluster.runImap("user1", "LIST \"\" *", "LSUB \"\" *"))
                .noneMatch(line -> line.contains("Public"))
                .contains("* LSUB () . " + drafts);

        dovecot.runImap(
                "alice",
                formatAppend("INBOX", 62, 1),
                "RENAME Work Old",
                "SELECT INBOX",
                "STORE 2:20 FLAGS (k7 \\Seen)",
                "MOVE 9 Empty");
        runImport("user1@example.test alice").assertResult(0, "2 messages imported", "expunged 1 messages");
        assertSameFolders("alice", "user1", "INBOX", "Old.Entw&APw-rfe", "Empty");
        assertThat(cluster.runImap("user1", "LIST \"\" Work*")).isEmpty();
    }

    @Test
    void resumesAfterItsNodeIsKilled() throws Exception {
        List<String> commands = new ArrayList<>(
                List.of("CREATE Large", formatAppend("Large", 1, 100), formatAppend("Large", 2, 9), "SELECT Large"));
        commands.addAll(Collections.nCopies(12, "COPY 1:* Large"));
        dovecot.runImap("bob", commands.toArray(String[]::new));
        String arguments = "--uid-validity keep user2@example.test bob";

        CompletableFuture<CommandResult> firstRun = CompletableFuture.supplyAsync(() -> runImport(arguments));
        while (!hasImportedMessages()) {
            assertThat(firstRun).isNotDone();
        }
        cluster.killNodes(List.of(0));
        assertThat(firstRun.join().exitCode()).isOne();
        cluster.startNode(0);
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);

        CommandResult secondRun = runImport(arguments);
        secondRun.assertResult(0, "messages imported");
        assertThat(secondRun.output()).doesNotContain("8192 messages", "\n0 messages", "Warning");
        assertSameFolders("bob", "user2", "Large");
    }

    @Test
    void refusesAStoreThatWasRestoredOrHasAnotherUidValidity() throws Exception {
        dovecot.runImap("carol", formatAppend("INBOX", 1, 1));
        Path backup = directory.resolve("backup");
        runProgram("cp", "-a", dovecot.getStore("carol"), backup);
        dovecot.runImap("carol", formatAppend("INBOX", 2, 1));
        runImport("--uid-validity keep user3@example.test carol").assertResult(0, "2 messages imported");
        List<String> expected = cluster.runImap("user3", "EXAMINE INBOX", FETCH_ALL);

        Files.move(dovecot.getStore("carol"), directory.resolve("lost"));
        Files.move(backup, dovecot.getStore("carol"));
        runImport("user3@example.test carol").assertResult(1, "folder=INBOX ends at uid=1");
        // The same UID, size and date.
        dovecot.runImap("carol", formatAppend("INBOX", 3, 1));
        runImport("user3@example.test carol").assertResult(1, "folder=INBOX has 1 unknown files", "uid=2");
        assertThat(cluster.runImap("user3", "EXAMINE INBOX", FETCH_ALL)).isEqualTo(expected);
        runImport("--unknown-files import user3@example.test carol").assertResult(0, "1 messages imported");
        expected = cluster.runImap("user3", "EXAMINE INBOX", FETCH_ALL);
        assertThat(expected).contains("Subject: s1", "Subject: s2", "Subject: s3");

        runProgram(
                "doveadm",
                "-c",
                directory.resolve("dovecot/dovecot.conf"),
                "mailbox",
                "update",
                "-u",
                "carol",
                "--uid-validity",
                "77",
                "INBOX");
        runImport("--uid-validity keep user3@example.test carol").assertResult(1, "UIDVALIDITY has changed", "to 77");
        assertThat(cluster.runImap("user3", "EXAMINE INBOX", FETCH_ALL)).isEqualTo(expected);
    }

    @Test
    void stopsAtADamagedMessageAndImportsTheOtherFolders() throws Exception {
        dovecot.runImap(
                "dave",
                "CREATE Later",
                formatAppend("INBOX", 1, 1),
                formatAppend("INBOX", 2, 3000),
                formatAppend("INBOX", 3, 1),
                formatAppend("Later", 4, 1));
        Path file = dovecot.getStore("dave").resolve("storage/m.1");
        byte[] intactBytes = Files.readAllBytes(file);
        String gzipMagic = "\u001f\u008b\u0008";
        String text = new String(intactBytes, ISO_8859_1);
        int offset = text.indexOf(gzipMagic, text.indexOf(gzipMagic) + 1) + 40;
        byte[] damagedBytes = intactBytes.clone();
        Arrays.fill(damagedBytes, offset, offset + 20, (byte) 0xff);
        Files.write(file, damagedBytes);

        runImport("--uid-validity keep user4@example.test dave").assertResult(1, "cannot deliver uid=2");
        assertThat(cluster.runImap("user4", "EXAMINE INBOX", "UID SEARCH ALL")).contains("* SEARCH 1");
        assertSameFolders("dave", "user4", "Later");

        Files.write(file, intactBytes);
        runImport("user4@example.test dave").assertResult(0, "2 messages imported");
        assertSameFolders("dave", "user4", "INBOX");
    }

    @Test
    void importsAListWithAMasterUserOrAPasswordPerLogin() throws Exception {
        dovecot.runImap("erin", formatAppend("INBOX", 1, 1));
        dovecot.runImap("frank", formatAppend("INBOX", 2, 1));
        Path list = Files.writeString(directory.resolve("list"), "user5@example.test erin\nuser6@example.test frank\n");
        String command = "mailbox import --uid-validity keep --list %s --from imap://127.0.0.1:%d --password-file -"
                .formatted(list, dovecot.port);

        CommandResult result = runWithInput(command, "erin " + DovecotServer.PASSWORD + "\nfrank wrong-secret\n");
        result.assertResult(1, "cannot log in as frank", "AUTHENTICATIONFAILED", "1 of 2 mailboxes failed");
        assertThat(result.output()).doesNotContain("wrong-secret");
        runWithInput(command + " --master-user admin", DovecotServer.MASTER_PASSWORD)
                .assertResult(0, "0 messages imported: erin", "1 messages imported: frank");
        assertSameFolders("erin", "user5", "INBOX");
        assertSameFolders("frank", "user6", "INBOX");
        assertThat(Files.readString(directory.resolve("nodes.log")))
                .doesNotContain("wrong-secret", DovecotServer.PASSWORD, DovecotServer.MASTER_PASSWORD);
    }

    @Test
    void keepsASpecialUseUntilItsFolderIsDeleted() throws Exception {
        dovecot.runImap("heidi", "CREATE \"Sent Items\"", "CREATE Sent", "CREATE Trash", formatAppend("INBOX", 1, 1));
        runImport("--uid-validity keep user8@example.test heidi").assertResult(0, "1 messages imported");
        String list = "LIST (SPECIAL-USE) \"\" *";
        List<String> expected = List.of(
                "* LIST (\\HasNoChildren \\Junk) . Junk",
                "* LIST (\\HasNoChildren \\Sent) . Mine",
                "* LIST (\\HasNoChildren \\Trash) . Trash");
        assertThat(cluster.runImap("user8", "RENAME \"Sent Items\" Mine", list)).isEqualTo(expected);
        assertThat(cluster.runImap("user8", "DELETE Mine", list)).contains("* LIST (\\HasNoChildren \\Sent) . Sent");
    }

    @Test
    void continuesTheImportOfAMaildir() throws Exception {
        String login = DovecotServer.MAILDIR_LOGIN;
        dovecot.runImap(login, formatAppend("INBOX", 1, 1), formatAppend("INBOX", 2, 1), "EXAMINE INBOX");
        runProgram("cp", "-a", dovecot.getStore(login), Files.createDirectories(directory.resolve("data-0/migration")));
        cluster.runCommand("mailbox import --uid-validity keep user9@example.test store")
                .assertResult(0, "2 messages imported");
        // Only the record of its file shows that this message was imported.
        cluster.runImap("user9", "SELECT INBOX", "STORE 1 +FLAGS (\\Deleted)", "EXPUNGE");
        dovecot.runImap(login, formatAppend("INBOX", 3, 1));

        runImport("user9@example.test " + login).assertResult(0, "1 messages imported");
        assertThat(cluster.runImap("user9", "EXAMINE INBOX", "UID SEARCH ALL")).contains("* SEARCH 2 3");
    }

    @Test
    void verifiesTheCertificateAndItsName() throws Exception {
        Path otherCertificate = directory.resolve("other.pem");
        Certificates.createLoopbackCertificate(otherCertificate, directory.resolve("other.key"));
        String command = "mailbox import --uid-validity keep user7@example.test grace --password-file %s --from "
                .formatted(passwordFile);
        cluster.runCommand(command + "imaps://localhost:" + dovecot.tlsPort).assertResult(1, "PKIX");
        for (String url : List.of("imaps://%s:" + dovecot.tlsPort, "imap://%s:" + dovecot.port)) {
            String template = command + url + " --ca-file %s";
            cluster.runCommand(template.formatted("127.0.0.1", otherCertificate))
                    .assertResult(1, "PKIX");
            cluster.runCommand(template.formatted("127.0.0.2", dovecot.certificateFile))
                    .assertResult(1, "No subject alternative names matching");
            cluster.runCommand(template.formatted("127.0.0.1", dovecot.certificateFile))
                    .assertResult(0, "0 messages imported");
        }
        CommandResult result = cluster.runCommand(command + "imaps://grace:secret@localhost");
        result.assertResult(1, "expected imaps://HOST");
        assertThat(result.output()).doesNotContain("secret");
    }

    private static boolean hasImportedMessages() throws IOException {
        return cluster.runImap("user2", "LIST \"\" Large").size() == 1
                && !cluster.runImap("user2", "STATUS Large (MESSAGES)").contains("* STATUS Large (MESSAGES 0)");
    }

    private static CommandResult runImport(String arguments) {
        return cluster.runCommand("mailbox import --from imaps://localhost:%d --ca-file %s --password-file %s %s"
                .formatted(dovecot.tlsPort, dovecot.certificateFile, passwordFile, arguments));
    }

    private static CommandResult runWithInput(String command, String input) {
        InputStream originalInput = System.in;
        System.setIn(new ByteArrayInputStream(input.getBytes(UTF_8)));
        try {
            return cluster.runCommand(command);
        } finally {
            System.setIn(originalInput);
        }
    }

    private static void runProgram(Object... arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Stream.of(arguments).map(Object::toString).toList())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    /** A {@code target} without a date gets a constant one. */
    private static String formatAppend(String target, int number, int lineCount) {
        String content = "Subject: s" + number + "\r\n\r\n"
                + IntStream.range(0, lineCount)
                        .mapToObj(line -> "läuft " + line + "\r\n")
                        .collect(Collectors.joining());
        return "APPEND %s%s {%d+}\r\n%s"
                .formatted(
                        target,
                        target.endsWith("+0000\"") ? "" : " \"11-Mar-2020 01:02:03 +0000\"",
                        content.getBytes(UTF_8).length,
                        content);
    }

    private static void assertSameFolders(String login, String user, String... names) throws IOException {
        String[] commands = Stream.of(names)
                .flatMap(name ->
                        Stream.of("STATUS " + name + " (MESSAGES UIDNEXT UIDVALIDITY)", "EXAMINE " + name, FETCH_ALL))
                .toArray(String[]::new);
        assertThat(sortFlags(cluster.runImap(user, commands))).isEqualTo(sortFlags(dovecot.runImap(login, commands)));
    }

    /** The order of flags has no meaning. */
    private static List<String> sortFlags(List<String> lines) {
        return lines.stream()
                .map(line -> line.contains(" FLAGS (")
                        ? line.replaceFirst("FLAGS \\(.*?\\)", "")
                                + Stream.of(line.replaceFirst(".*FLAGS \\((.*?)\\).*", "$1")
                                                .split(" ", -1))
                                        .sorted()
                                        .toList()
                        : line)
                .toList();
    }
}
