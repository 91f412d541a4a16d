package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.proto.StateQuery;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session's next command takes account of what happened to its folder before. */
class SessionFreshnessTest extends ImapTestBase {

    private Client client;

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.deliverMessage("\napple");
        fixture.deliverMessage("\npear");
        client = fixture.selectInbox();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID SEARCH ALL", "UID SEARCH UID 1:*", "UID SEARCH 1:2", "SEARCH RECENT", "SEARCH ALL"})
    void searchOmitsExpungedMessages(String command) throws IOException {
        fixture.selectInbox().runCommand("MOVE 1 Junk");
        assertThat(client.runCommand(command)).isEqualTo("* SEARCH 2\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH 1:* (UID FLAGS)", "FETCH 3 FLAGS", "CAPABILITY", "ID NIL", "COPY 1 Absent"})
    void reportsNewMessagesButNoExpunge(String command) throws IOException {
        fixture.selectInbox().runCommand("MOVE 1 Junk");
        fixture.deliverMessage("\nplum");
        assertThat(client.tryCommand(command)).contains("* 3 EXISTS").doesNotContain("1 EXPUNGE");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UID COPY 3 Junk", "UID MOVE 3:* Junk"})
    void transfersAMessageWhoseUidComesFromAnotherConnection(String command) throws IOException {
        fixture.deliverMessage("\nplum");
        assertThat(client.tryCommand(command)).containsPattern("COPYUID \\d+ 3 1]");
    }

    @Test
    void changesAMessageWhoseUidComesFromAnotherConnection() throws IOException {
        Client otherClient = fixture.selectInbox();
        fixture.deliverMessage("\nplum");
        assertThat(client.runCommand("UID STORE 3 +FLAGS (\\Deleted)")).contains("UID 3 FLAGS (\\Deleted");
        otherClient.runCommand("UID EXPUNGE 3");
        assertThat(client.runCommand("UID SEARCH ALL")).isEqualTo("* SEARCH 1 2\n");
    }

    @Test
    void searchReportsNoLossForAMessageThatIsReclaimedDuringItsScan() throws IOException {
        Client otherClient = fixture.selectInbox();
        otherClient.runCommand("STORE 1 +FLAGS (\\Deleted)");
        // With an outdated view, the search would synchronize after the EXPUNGE, and scan only the other message.
        client.runCommand("NOOP");
        CountDownLatch blocksRead = new CountDownLatch(1);
        fixture.requests.interceptQuery(
                StateQuery::hasSequencesFromUid,
                sendRequest -> sendRequest.get().whenComplete((_, _) -> blocksRead.countDown()));
        fixture.requests.interceptQuery(StateQuery::hasMessages, sendCandidateQuery -> {
            CompletableFuture<byte[]> candidates = sendCandidateQuery.get();
            blocksRead.await();
            otherClient.runCommand("EXPUNGE");
            fixture.runtime.setReadFailure(0, new BodyReclaimedException("no copy exists"));
            return candidates;
        });
        assertThat(client.tryCommand("SEARCH NOT BODY apple"))
                .contains("* SEARCH 2\n", "[EXPUNGEISSUED]")
                .doesNotContain("* NO");
    }

    @Test
    void textSearchIncludesAMessageThatTheSessionDidNotKnow() throws IOException {
        fixture.deliverMessage("\nplum");
        assertThat(client.runCommand("SEARCH * BODY plum")).endsWith("* SEARCH 3\n");
        fixture.selectInbox().runCommand("MOVE 1 Junk");
        assertThat(client.runCommand("SEARCH NOT BODY plum")).isEqualTo("* SEARCH 2\n");
    }

    @Test
    void textSearchOfACurrentViewSendsItsQueriesTogether() throws IOException {
        CyclicBarrier bothSent = new CyclicBarrier(2);
        for (int index = 0; index < bothSent.getParties(); index++) {
            fixture.requests.interceptQuery(
                    _ -> true, InterceptingClient.runBefore(() -> bothSent.await(30, TimeUnit.SECONDS)));
        }
        fixture.requests.interceptQuery(_ -> true, _ -> ImapFixture.createUnavailableReply());
        assertThat(client.runCommand("SEARCH BODY plum")).isEqualTo("* SEARCH\n");
    }

    @Test
    void searchReportsALostBody() throws IOException {
        fixture.runtime.setReadFailure(0, new BodyReclaimedException("no copy exists"));
        assertThat(client.runCommand("SEARCH BODY pear")).endsWith("searched as empty: 1\n* SEARCH 2\n");
    }

    @Test
    void wildcardChangesNoMessageThatTheClientDoesNotKnow() throws IOException {
        fixture.deliverMessage("\nplum");
        client.runCommand("UID STORE 1:* +FLAGS (\\Deleted)");
        assertThat(client.runCommand("UID SEARCH DELETED")).isEqualTo("* SEARCH 1 2\n");
    }
}
