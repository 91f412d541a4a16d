package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Unusual spellings of structured header fields. */
class HeaderSyntaxTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Thu, 22 (day) Aug (month (nested)) 2002 10:00:00 +0000",
                "22(a)Aug(b)02 10:00 GMT",
                "(resent on 1 Jan 2003) 22 Aug 2002 10:00:00 +0000 (UTC)"
            })
    void searchIgnoresCommentsInADate(String date) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("Date: " + date + "\n\na");
            assertThat(fixture.selectInbox().runCommand("SEARCH SENTON 22-Aug-2002"))
                    .isEqualTo("* SEARCH 1\n");
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ; charset=utf-8 format=flowed           | ("charset" "utf-8" "format" "flowed")
            ; charset="utf-8" (c) format=flowed;a=b | ("charset" "utf-8" "format" "flowed" "a" "b")
            ' charset=utf-8 format=flowed'          | ("charset" "utf-8" "format" "flowed")
            ; charset=utf-8; name=my file.txt       | "name" "my file.txt")
            ; charset=utf-8; name="my a=b.txt"      | "name" "my a=b.txt")
            ; charset=utf-8; name=a b=?utf-8?q?c?=  | "name" "a b=?utf-8?q?c?=")
            """)
    void whiteSpaceEndsAParameterOnlyBeforeAnother(String parameters, String expected) throws Exception {
        try (ImapFixture fixture = new ImapFixture(directory)) {
            fixture.deliverMessage("Content-Type: text/plain" + parameters + "\n\na");
            assertThat(fixture.selectInbox().runCommand("FETCH 1 BODYSTRUCTURE"))
                    .contains(expected);
        }
    }
}
