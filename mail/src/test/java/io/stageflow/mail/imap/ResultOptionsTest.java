package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.InterceptingClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** ESEARCH, LIST-EXTENDED and LIST-STATUS. INBOX has the UIDs 2, 3 and 5. */
class ResultOptionsTest extends ImapTestBase {

    private Client client;

    @BeforeEach
    void setUpMailbox() throws IOException {
        IntStream.range(0, 5).forEach(_ -> fixture.deliverMessage("\ntext"));
        client = fixture.selectInbox();
        for (String command : List.of("MOVE 1,4 Junk", "CREATE A", "CREATE A/B", "SUBSCRIBE A/B", "SUBSCRIBE Gone")) {
            client.runCommand(command);
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "SEARCH RETURN () ALL | ALL 1:3",
                "UID SEARCH RETURN (COUNT ALL MAX MIN) CHARSET UTF-8 ALL | UID MIN 2 MAX 5 ALL 2:3,5 COUNT 3",
                "SEARCH RETURN (MIN ALL COUNT) SEEN | COUNT 0",
                "SEARCH RETURN (MIN) MODSEQ 4 | MIN 2 MODSEQ 4",
                "SEARCH RETURN (COUNT) MODSEQ 4 | COUNT 2 MODSEQ 6"
            })
    void searchSummarizesItsMatches(String command, String expectedResult) throws IOException {
        assertThat(client.runCommand(command)).endsWith("* ESEARCH (TAG \"tag\") " + expectedResult + "\n");
    }

    @Test
    void listSelectsSubscriptionsAndTheirParents() throws IOException {
        assertThat(client.runCommand("LIST (SUBSCRIBED) \"\" (A* Gone)")).isEqualTo("""
                * LIST (\\Subscribed \\HasNoChildren) "/" "A/B"
                * LIST (\\Subscribed \\NonExistent \\HasNoChildren) "/" "Gone"
                """);
        assertThat(client.runCommand("LIST (SUBSCRIBED RECURSIVEMATCH) \"\" A%"))
                .isEqualTo("""
                * LIST (\\HasChildren) "/" "A" ("CHILDINFO" ("SUBSCRIBED"))
                """);
    }

    @Test
    void listReportsTheStatusOfFoldersThatStillExist() throws IOException {
        fixture.requests.interceptQuery(
                query -> query.getOpening().getName().equals("A/B"),
                InterceptingClient.runBefore(() -> fixture.selectInbox().runCommand("DELETE A/B")));
        assertThat(client.runCommand("LIST \"\" (A/* Junk) RETURN (SUBSCRIBED STATUS (MESSAGES UNSEEN))"))
                .isEqualTo("""
                * LIST (\\Subscribed \\HasNoChildren) "/" "A/B"
                * LIST (\\Subscribed \\HasNoChildren \\Junk) "/" "Junk"
                * STATUS "Junk" (MESSAGES 2 UNSEEN 2)
                """);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"SEARCH RETURN (SAVE) ALL", "LIST (RECURSIVEMATCH) \"\" *", "LIST \"\" * RETURN (STATUS (COLOR))"
            })
    void rejectsUnknownOptions(String command) throws IOException {
        assertThat(client.tryCommand(command)).startsWith("tag BAD");
    }
}
