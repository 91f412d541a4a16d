package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StateQuery;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replay has lost the UIDs 3 to 10,000 and a change of flags, all of which a session has seen. */
class SelectionAfterReplayTest extends ImapTestBase {
    private static final int LAST_LOST_UID = 10_000;

    private Client client;
    private Client otherClient;
    private String cachedState = "";

    @BeforeEach
    void selectLostState() throws IOException {
        fixture.deliverMessage("\na");
        fixture.deliverMessage("\nb");
        otherClient = fixture.selectInbox();
        client = fixture.selectInbox();
        client.runCommand("ENABLE QRESYNC");
        fixture.requests.interceptQuery(StateQuery::hasOpening, sendRequest -> {
            MailboxReply.Builder reply =
                    MailboxReply.parseFrom(sendRequest.get().join()).toBuilder();
            reply.getStateBuilder()
                    .setLastUid(LAST_LOST_UID)
                    .setLastClaimedUid(LAST_LOST_UID)
                    .setHighestModSequence(20_000)
                    .setChangeNumber(1);
            return CompletableFuture.completedFuture(reply.build().toByteArray());
        });
        cachedState = client.runCommand("SELECT INBOX").replaceFirst("(?s).*UIDVALIDITY (\\d+).*", "$1 20000");
        fixture.runtime.getKeyedClient().setReplayCount(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resynchronizationReportsTheLostUids(boolean hasNewMessage) throws IOException {
        deliverMessageIf(hasNewMessage);
        assertThat(client.runCommand("SELECT INBOX (QRESYNC (" + cachedState + " 1:10000))"))
                .contains("* VANISHED (EARLIER) 3:10000\n");
        assertThat(client.runCommand("SELECT INBOX (QRESYNC (" + cachedState + "))"))
                .contains("* VANISHED (EARLIER) 3:1048578\n");
        assertThat(client.runCommand("UID FETCH 1:10000 FLAGS (CHANGEDSINCE 20000 VANISHED)"))
                .contains("* VANISHED (EARLIER) 3:10000\n");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void sessionReportsTheLostUidsAndAllFlags(boolean hasNewMessage) throws IOException {
        deliverMessageIf(hasNewMessage);
        assertThat(client.runCommand("NOOP")).contains("(UID 1 FLAGS ()", "(UID 2 FLAGS ()", "* VANISHED 3:10000\n");
        assertThat(client.runCommand("NOOP")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void fetchByNumberOmitsTheLostUids(boolean hasNewMessage) throws IOException {
        deliverMessageIf(hasNewMessage);
        assertThat(client.tryCommand("FETCH 9991:10000 (UID FLAGS)"))
                .doesNotContain("UID 10000")
                .contains("tag OK [EXPUNGEISSUED]");
    }

    @Test
    void sessionReportsAnExpungeThatReusesALostChangeNumber() throws IOException {
        otherClient.runCommand("MOVE 1 Junk");
        assertThat(client.tryCommand("FETCH 1:10 UID")).doesNotContain("* 1 FETCH");
        assertThat(client.runCommand("NOOP")).contains("* VANISHED 1,3:10000\n");
    }

    private void deliverMessageIf(boolean condition) {
        if (condition) {
            fixture.deliverMessage("\nafter the replay");
        }
    }
}
