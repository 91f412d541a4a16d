package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.proto.StateQuery;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A download of several batches of 128 messages, which reads ahead. */
class FetchWindowTest extends ImapTestBase {
    private static final int MESSAGE_COUNT = 400;

    private Client client;

    @BeforeEach
    void setUpMailbox() throws IOException {
        for (int number = 1; number <= MESSAGE_COUNT; number++) {
            int lineCount = number % 129 == 0 ? 40_000 : number % 7 * 150;
            fixture.deliverMessage("Subject: " + number + "\n\n" + ("line " + number + "\n").repeat(lineCount));
        }
        client = fixture.selectInbox();
    }

    @Test
    void equalsSingleCommandsAroundAnExpungedBatch() throws IOException {
        fixture.selectInbox().runCommand("MOVE 129:260 Junk");
        StringBuilder expected = new StringBuilder();
        for (int number = 1; number <= MESSAGE_COUNT; number++) {
            expected.append(client.runCommand("FETCH " + number + " BODY.PEEK[]"));
        }
        assertThat(client.tryCommand("FETCH 1:* BODY.PEEK[]"))
                .isEqualTo(expected + "tag OK [EXPUNGEISSUED] FETCH completed\n");
    }

    @Test
    void endsAfterWholeResponsesIfTheNextBatchIsUnavailable() throws IOException {
        String firstBatch = client.runCommand("FETCH 1:128 BODY.PEEK[]");
        fixture.requests.interceptQuery(
                (StateQuery query) -> query.hasMessages() && query.getMessages().getDeltas(0) > 1,
                _ -> ImapFixture.createUnavailableReply());
        assertThat(client.tryCommand("FETCH 1:* BODY.PEEK[]")).startsWith(firstBatch + "tag NO [UNAVAILABLE]");
    }
}
