package io.stageflow.mail.imap;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Debian's NeoMutt resynchronizes its header cache with QRESYNC. */
class NeoMuttTest {
    @TempDir
    private Path directory;

    @Test
    void updatesItsCacheFromTheChanges() throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory.resolve("index"))) {
            IntStream.rangeClosed(1, 20)
                    .forEach(number -> fixture.deliverMessage("Subject: m" + number + "\n\ntext\n"));
            Client client = fixture.selectInbox();
            client.runCommand("STORE 1:3 +FLAGS (\\Flagged)");
            assertThat(listFlaggedSubjects(fixture, "first")).containsExactly("m1", "m2", "m3");

            fixture.deliverMessage("Subject: m21\n\ntext\n");
            client.runCommand("UID STORE 10,21 +FLAGS (\\Flagged)");
            client.runCommand("UID STORE 1 -FLAGS (\\Flagged)");
            assertThat(listFlaggedSubjects(fixture, "second")).containsExactly("m2", "m3", "m10", "m21");
            assertThat(readLog("second"))
                    .contains("UID FETCH 1:20 (FLAGS) (CHANGEDSINCE 24 VANISHED)")
                    .doesNotContain("QRESYNC failed", "UID FETCH 1:20 (UID FLAGS)");

            // NeoMutt 20220429 reads all flags again after the expunge of an older message, also from Dovecot.
            client.runCommand("UID MOVE 2 Junk");
            assertThat(listFlaggedSubjects(fixture, "third")).containsExactly("m3", "m10", "m21");
            assertThat(readLog("third")).contains("Handling VANISHED");
        }
    }

    private String readLog(String runName) throws IOException {
        return Files.readString(directory.resolve(runName + ".log0"), ISO_8859_1);
    }

    /** Opens INBOX, and saves its flagged messages to a file. */
    private List<String> listFlaggedSubjects(ImapFixture fixture, String runName) throws Exception {
        Path mbox = directory.resolve(runName + ".mbox");
        Files.writeString(directory.resolve("muttrc"), """
                set imap_user=%s imap_pass=%s folder=imap://127.0.0.1:%d spoolfile=+INBOX ssl_starttls=no ssl_force_tls=no
                set header_cache=headers imap_condstore imap_qresync sort=mailbox-order mark_old=no confirmcreate=no sleep_time=0
                push "<tag-pattern>~F<enter><tag-prefix><copy-message><kill-line>%s<enter><quit>"
                """.formatted(
                        ImapFixture.USER, ImapFixture.PASSWORD, fixture.getPort(), mbox));
        // script provides the terminal that NeoMutt needs.
        ProcessBuilder builder = new ProcessBuilder(
                        "script", "-qec", "neomutt -n -F muttrc -d 2 -l " + runName + ".log", "/dev/null")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("terminal").toFile());
        builder.environment().putAll(Map.of("HOME", directory.toString(), "TERM", "vt100"));
        Process process = builder.start();
        try {
            assertThat(process.waitFor(30, TimeUnit.SECONDS) && process.exitValue() == 0)
                    .as(
                            "success of NeoMutt, whose output is %s",
                            Files.readString(directory.resolve("terminal"), ISO_8859_1))
                    .isTrue();
        } finally {
            process.destroy();
        }
        return Files.readAllLines(mbox).stream()
                .filter(line -> line.startsWith("Subject: "))
                .map(line -> line.substring("Subject: ".length()))
                .toList();
    }
}
