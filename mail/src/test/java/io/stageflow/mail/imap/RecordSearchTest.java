package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Searches by flag, date and size across the boundaries of bitmaps and sequence blocks. */
class RecordSearchTest {
    private static final int MESSAGE_COUNT = 4200;

    @Test
    void indexedKeysFindExactlyTheMatchingMessages(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            ImapFixture.Client client = fixture.selectInbox();
            for (int uid = 1; uid <= MESSAGE_COUNT; uid++) {
                if (uid % 1000 == 0) {
                    client.runCommand("APPEND INBOX (Work) \"02-Jan-2020 00:00:00 +0000\" {20+}\n" + "x".repeat(20));
                } else {
                    fixture.deliverMessage("\n");
                }
            }
            client.runCommand("NOOP");
            client.runCommand("STORE 10:4100 +FLAGS.SILENT (\\Seen)");
            client.runCommand("STORE 4096 FLAGS.SILENT (\\Flagged)");
            client.runCommand("UID MOVE 1700:2100 Junk");

            assertMatches(client, "SEEN", uid -> uid >= 10 && uid <= 4100 && uid != 4096);
            assertMatches(client, "UNSEEN UNFLAGGED", uid -> uid < 10 || uid > 4100);
            assertMatches(client, "KEYWORD work", uid -> uid % 1000 == 0);
            assertMatches(client, "KEYWORD other", _ -> false);
            assertMatches(client, "SINCE 2-Jan-2020", uid -> uid % 1000 == 0);
            assertMatches(client, "BEFORE 2-Jan-2020", uid -> uid % 1000 != 0);
            assertMatches(client, "ON 1-Jan-2020", _ -> false);
            assertMatches(client, "LARGER 10", uid -> uid % 1000 == 0);
            assertMatches(client, "SMALLER 20", uid -> uid % 1000 != 0);
            client.runCommand("SELECT Junk");
            assertThat(client.runCommand("SEARCH SEEN KEYWORD Work")).isEqualTo("* SEARCH 301\n");
        }
    }

    private static void assertMatches(ImapFixture.Client client, String keys, IntPredicate isExpected)
            throws IOException {
        assertThat(client.runCommand("UID SEARCH " + keys))
                .as(keys)
                .isEqualTo(IntStream.rangeClosed(1, MESSAGE_COUNT)
                        .filter(isExpected.and(uid -> uid < 1700 || uid > 2100))
                        .mapToObj(uid -> " " + uid)
                        .collect(Collectors.joining("", "* SEARCH", "\n")));
    }

    @Test
    void comparesAndReportsAnAppendedDateInItsOwnTimeZone(@TempDir Path directory) throws IOException {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            ImapFixture.Client client = fixture.selectInbox();
            client.runCommand("APPEND INBOX \"01-Mar-2024 23:30:00 -0800\" {3+}\n\na");
            client.runCommand("APPEND INBOX \"02-Mar-2024 00:30:00 +0545\" {3+}\n\nb");
            assertThat(client.runCommand("FETCH 1:2 INTERNALDATE"))
                    .contains("01-Mar-2024 23:30:00 -0800", "02-Mar-2024 00:30:00 +0545");
            assertThat(client.runCommand("SEARCH ON 1-Mar-2024 BEFORE 2-Mar-2024"))
                    .isEqualTo("* SEARCH 1\n");
            assertThat(client.runCommand("SEARCH SINCE 2-Mar-2024")).isEqualTo("* SEARCH 2\n");
        }
    }
}
