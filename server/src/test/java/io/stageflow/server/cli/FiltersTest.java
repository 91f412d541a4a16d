package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.server.config.PrivateFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.Crypt;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sieve scripts on node processes. */
@Timeout(180)
class FiltersTest {
    private static final int SMARTHOST_PORT = Ports.findFreePort();
    private static final String FILE_INTO =
            "require [\\\"fileinto\\\", \\\"mailbox\\\"]; fileinto :create \\\"Work\\\";";

    @TempDir
    static Path directory;

    private static ProductionCluster cluster;

    @BeforeAll
    static void startCluster() throws Exception {
        PrivateFiles.writeString(
                directory.resolve("users.txt"),
                Stream.of("ann", "bob", "cy", "dee", "eve", "fay", "gus")
                                .map(user -> "user %s@example.test %s\n"
                                        .formatted(user, Crypt.crypt("secret", "$6$" + user)))
                                .collect(Collectors.joining())
                        + "alias team@example.test bob@example.test Carl@example.net\nalias erased@example.test gus@example.test erased@example.net\n");
        cluster = new ProductionCluster(directory, """
                directory.type = file
                directory.file = users.txt
                directory.domains = example.test
                directory.postmaster = ann@example.test
                smtp.smarthost = 127.0.0.1:%d
                """.formatted(SMARTHOST_PORT));
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @Test
    void roundcubeCreatesAFilterAndAVacationReply() throws Exception {
        cluster.runImap("ann", "CREATE B&APw-ro");
        try (Roundcube roundcube = new Roundcube(
                        directory.resolve("roundcube"), cluster.getPort(0, "imap"), cluster.getPort(2, "managesieve"));
                SmtpSink sink = new SmtpSink(SMARTHOST_PORT)) {
            roundcube.logIn("ann@example.test", "secret");
            roundcube.loadPage("_task=settings&_action=plugin.managesieve");
            assertThat(roundcube
                            .submitForm(
                                    "_task=settings&_action=plugin.managesieve-action&_framed=1",
                                    "_join",
                                    Map.of(
                                            "_name", "Invoices",
                                            "_header[0]", "body",
                                            "_rule_target[0][]", "invoice",
                                            "_action_mailbox[0]", "B&APw-ro"))
                            .html())
                    .contains("Filter saved successfully");
            assertThat(roundcube
                            .submitForm(
                                    "_task=settings&_action=plugin.managesieve-vacation",
                                    "vacation_reason",
                                    Map.of(
                                            "_remote",
                                            "1",
                                            "vacation_status",
                                            "on",
                                            "vacation_addresses[]",
                                            "ann@example.test",
                                            "vacation_subject",
                                            "Away",
                                            "vacation_reason",
                                            "Until Monday.\r\n.\r\nAnn",
                                            "vacation_datefrom",
                                            LocalDate.of(2020, 1, 1).toString()))
                            .html())
                    .contains("Out-of-office data saved successfully");
            assertThat(roundcube
                            .loadPage("_task=settings&_action=plugin.managesieve")
                            .text())
                    .contains("Invoices", "Out of Office");

            assertThat(cluster.runManageSieve("ann", "LISTSCRIPTS", "GETSCRIPT \"roundcube\""))
                    .contains("\"roundcube\" ACTIVE", "\tfileinto \"B&APw-ro\";");
            awaitTrace(cluster.sendMessage(0, "ann", "An Invoice"), "B&APw-ro");
            awaitTrace(cluster.sendMessage(0, "ann", "A letter"), "INBOX");
            assertThat(cluster.runImap("ann", "EXAMINE B&APw-ro", "SEARCH BODY invoice"))
                    .contains("* 1 EXISTS", "* SEARCH 1");
            assertThat(sink.transactions.poll(1, TimeUnit.MINUTES))
                    .contains("MAIL FROM:<>", "RCPT TO:<a@example.org>", "Subject: Away", "Until Monday.\n..\nAnn");
        }
    }

    @Test
    void forwardedMailOutlastsAnOutageAndARestart() throws Exception {
        cluster.runManageSieve(
                "bob", "PUTSCRIPT \"a\" \"redirect \\\"dora@example.net\\\"; keep;\"", "SETACTIVE \"a\"");
        awaitTrace(cluster.sendMessage(1, "team", "A large message\r\n".repeat(40_000) + "End"), "INBOX");
        awaitTrace(cluster.sendMessage(1, "erased", "a"), "INBOX");
        cluster.runCommand("mailbox delete --key Forward:erased@example.net --yes")
                .assertResult(0, "Erased");
        cluster.killNodes(List.of(0, 1, 2));
        for (int nodeId = 0; nodeId < 3; nodeId++) {
            cluster.startNode(nodeId);
        }
        cluster.waitUntil("cluster status", result -> result.exitCode() == 0);

        try (SmtpSink sink = new SmtpSink(SMARTHOST_PORT)) {
            assertThat(Stream.of(sink.transactions.take(), sink.transactions.take()))
                    .allSatisfy(text -> assertThat(text)
                            .startsWith("MAIL FROM:<a@example.org>")
                            .endsWith("\nEnd"))
                    .map(text -> text.lines().toList().get(1))
                    .containsExactlyInAnyOrder("RCPT TO:<carl@example.net>", "RCPT TO:<dora@example.net>");
            assertThat(sink.transactions.poll(1, TimeUnit.SECONDS)).isNull();
        }
        assertThat(cluster.runCommand("mailbox list").output()).doesNotContain("example.net");
    }

    @Test
    void exportImportAndBackupHaveTheScripts() throws Exception {
        cluster.runManageSieve(
                "cy", "PUTSCRIPT \"Büro\" \"" + FILE_INTO + "\"", "PUTSCRIPT \"b\" \"stop;\"", "SETACTIVE \"Büro\"");
        cluster.runCommand("mailbox export cy@example.test cy").assertResult(0, "");
        cluster.runCommand("mailbox import dee@example.test cy").assertResult(0, "");
        assertThat(cluster.runManageSieve("dee", "LISTSCRIPTS")).containsExactlyInAnyOrder("\"Büro\" ACTIVE", "\"b\"");
        awaitTrace(cluster.sendMessage(0, "dee", "a"), "Work");

        Path maildir = directory.resolve("data-0/migration/cy");
        Files.delete(maildir.resolve("sieve/active"));
        Files.writeString(maildir.resolve("sieve/c.sieve"), "require \"reject\";");
        Files.createSymbolicLink(maildir.resolve(".dovecot.sieve"), Path.of("sieve/c.sieve"));
        cluster.runCommand("mailbox import eve@example.test cy").assertResult(1, "c.sieve is not activated: line 1");
        assertThat(cluster.runManageSieve("eve", "LISTSCRIPTS", "SETACTIVE \"c\""))
                .hasSize(5)
                .noneMatch(line -> line.contains("ACTIVE"))
                .anyMatch(line -> line.contains("\"reject\" is not supported"));
        cluster.runManageSieve("eve", "DELETESCRIPT \"c\"");
        cluster.runCommand("mailbox import eve@example.test cy").assertResult(1, "they are kept");

        Path backup = directory.resolve("backup");
        cluster.runCommand("backup " + backup).assertResult(0, "0 errors");
        cluster.runCommand("mailbox delete cy@example.test --yes").assertResult(0, "");
        assertThat(cluster.runManageSieve("cy", "LISTSCRIPTS")).isEmpty();
        cluster.runCommand("restore --mailbox cy@example.test " + backup).assertResult(0, "");
        assertThat(cluster.runManageSieve("cy", "LISTSCRIPTS"))
                .hasSize(2)
                .allMatch(line -> line.matches("\"Restored-.* (Büro|b)\""));
    }

    @Test
    void scriptSeesItsOwnRecipient() throws Exception {
        cluster.runManageSieve(
                "fay",
                "PUTSCRIPT \"a\" \"%s\""
                        .formatted(FILE_INTO.replace(
                                        "]; ",
                                        ", \\\"envelope\\\"]; if envelope \\\"to\\\" \\\"fay+a@example.test\\\" { ")
                                + " }"),
                "SETACTIVE \"a\"");
        // The second recipient adds no mailbox, so the index of the third differs from that of its key.
        awaitTrace(
                cluster.sendMessage(0, "gus+1@example.test, gus+2@example.test, fay+a@example.test, gus+3", "a"),
                "Work");
    }

    private static void awaitTrace(String queueId, String folderName) throws Exception {
        cluster.waitUntil("trace " + queueId, result -> result.output().contains(folderName + ", UID "));
    }
}
