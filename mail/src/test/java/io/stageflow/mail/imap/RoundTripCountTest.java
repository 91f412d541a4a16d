package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.UnavailableException;
import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.InterceptingClient;
import io.stageflow.mail.proto.StateQuery;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requests of a command to its mailbox, when a third message has arrived since the session's last command. */
class RoundTripCountTest extends ImapTestBase {
    private static final String CLAIM = "CLAIM_RECENT_UP_TO_UID";

    private final List<String> requestNames = new CopyOnWriteArrayList<>();

    private Client client;

    @BeforeEach
    void setUpMailbox() throws IOException {
        fixture.deliverMessage("\napple");
        fixture.deliverMessage("\npear");
        client = fixture.selectInbox();
        fixture.deliverMessage("\nplum");
        // These rules match nothing, so they stay and see every request.
        fixture.requests.interceptQuery(
                query -> !requestNames.add(query.getSubjectCase().name()), Supplier::get);
        fixture.requests.interceptCommand(
                command -> !requestNames.add(command.getActionCase().name()), Supplier::get);
    }

    @ParameterizedTest
    @CsvSource({
        "FETCH 2 BODY.PEEK[], MESSAGES " + CLAIM,
        "FETCH 2 BODY[], MESSAGES ADD_FLAGS " + CLAIM,
        "STORE 2 +FLAGS (\\Seen), ADD_FLAGS",
        "UID FETCH 3:* FLAGS, MESSAGES " + CLAIM + " MESSAGES"
    })
    void newMessageNeedsNoQueryForChanges(String command, String expectedRequests) throws IOException {
        assertThat(client.runCommand(command)).contains("* 3 EXISTS\n* 3 RECENT\n");
        assertThat(String.join(" ", requestNames)).isEqualTo(expectedRequests);
        assertThat(client.runCommand("NOOP")).isEmpty();
        assertThat(fixture.selectInbox().runCommand("SEARCH RECENT")).isEqualTo("* SEARCH\n");
    }

    @Test
    void textSearchTakesFourRoundTrips() throws IOException {
        CyclicBarrier bothSent = new CyclicBarrier(2);
        for (int index = 0; index < 2 * bothSent.getParties(); index++) {
            fixture.requests.interceptQuery(
                    query -> query.hasMessages() || query.hasSequencesFromUid(),
                    InterceptingClient.runBefore(() -> bothSent.await(20, TimeUnit.SECONDS)));
        }
        assertThat(client.runCommand("SEARCH BODY plum")).isEqualTo("* 3 EXISTS\n* 3 RECENT\n* SEARCH 3\n");
        assertThat(requestNames).hasSize(6).endsWith("CHANGES_AFTER").element(2).isEqualTo(CLAIM);
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH 2 BODY.PEEK[]", "NOOP"})
    void claimOverlapsWithTheReadOfChangedFlags(String command) throws IOException {
        fixture.selectInbox().runCommand("STORE 1 +FLAGS (\\Flagged)");
        fixture.deliverMessage("\nfig");
        CyclicBarrier bothSent = new CyclicBarrier(2);
        InterceptingClient.Interceptor awaitOther =
                InterceptingClient.runBefore(() -> bothSent.await(20, TimeUnit.SECONDS));
        fixture.requests.interceptCommand(request -> request.hasClaimRecentUpToUid(), awaitOther);
        fixture.requests.interceptQuery(
                query -> query.hasMessages() && requestNames.contains("CHANGES_AFTER"), awaitOther);

        assertThat(client.runCommand(command))
                .contains("* 1 FETCH (UID 1 FLAGS (\\Flagged \\Recent))\n* 4 EXISTS\n* 3 RECENT\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAPABILITY", "STORE 2 +FLAGS.SILENT (\\Seen)"})
    void claimOfAFailedSynchronizationCountsInTheNext(String command) throws IOException {
        fixture.selectInbox().runCommand("STORE 1 +FLAGS (\\Flagged)");
        fixture.deliverMessage("\nfig");
        fixture.requests.interceptQuery(
                StateQuery::hasMessages, _ -> CompletableFuture.failedFuture(new UnavailableException("injected")));

        assertThat(client.runCommand(command).replaceFirst("\\* CAPABILITY .*\n", ""))
                .isEmpty();
        fixture.deliverMessage("\nlime");
        assertThat(client.runCommand("NOOP")).endsWith("* 5 EXISTS\n* 4 RECENT\n");
    }

    @Test
    void failedEarlyClaimIsRepeatedByTheNextCommand() throws IOException {
        fixture.requests.interceptCommand(
                request -> request.hasClaimRecentUpToUid(),
                _ -> CompletableFuture.failedFuture(new UnavailableException("injected")));

        assertThat(client.runCommand("FETCH 2 BODY.PEEK[]")).contains("pear").doesNotContain("EXISTS");
        assertThat(client.runCommand("NOOP")).isEqualTo("* 3 EXISTS\n* 3 RECENT\n");
    }

    @Test
    void messageThatAnotherSessionClaimsAfterTheReplyIsNotRecent() throws IOException {
        fixture.requests.interceptCommand(
                command -> command.hasClaimRecentUpToUid(), InterceptingClient.runBefore(fixture::selectInbox));
        assertThat(client.runCommand("FETCH 2 UID")).endsWith("* 3 EXISTS\n* 2 RECENT\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FETCH 2 UID", "STORE 2 +FLAGS (\\Seen)"})
    void changeAfterTheReplyIsReportedByTheNextCommand(String command) throws IOException {
        fixture.requests.interceptCommand(
                request -> request.hasClaimRecentUpToUid() || request.getClaimsRecent(), sendRequest -> {
                    byte[] reply = sendRequest.get().join();
                    fixture.selectInbox().runCommand("MOVE 3 Junk");
                    return CompletableFuture.completedFuture(reply);
                });
        assertThat(client.runCommand(command)).contains("* 3 EXISTS");
        assertThat(client.runCommand("NOOP")).isEqualTo("* 3 EXPUNGE\n* 2 RECENT\n");
    }

    @Test
    void laterCommandDoesNotUseTheReply() throws IOException {
        // The second read of this command shows the fourth message, which the command need not report.
        fixture.requests.interceptCommand(command -> command.hasClaimRecentUpToUid(), sendRequest -> {
            fixture.deliverMessage("\nfig");
            return sendRequest.get();
        });
        assertThat(client.runCommand("UID FETCH 1:* UID")).doesNotContain("* 4");
        fixture.deliverMessage("\nlime");
        assertThat(client.runCommand("NOOP")).contains("* 5 EXISTS");
    }

    @Test
    void selectTakesOneRoundTrip() throws IOException {
        assertThat(client.runCommand("SELECT INBOX")).contains("* 1 RECENT");
        assertThat(requestNames).as("sequential requests of SELECT").hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT Junk",
                "EXAMINE Junk",
                "STATUS Junk (UIDVALIDITY)",
                "SELECT Work",
                "STATUS Work (UIDVALIDITY)"
            })
    void firstUseOfAFolderTakesOneRoundTrip(String command) throws IOException {
        client.runCommand("CREATE Work");
        client.runCommand("UNSELECT");
        requestNames.clear();
        assertThat(client.runCommand(command)).containsPattern("UIDVALIDITY [0-9]{10}");
        assertThat(requestNames).hasSize(1);
    }

    @Test
    void selectOfAFolderWithManyGapsReadsThemAfterItsClaim() throws IOException {
        for (int index = 0; index < 13; index++) {
            client.runCommand("NOOP");
            client.runCommand("COPY 1:* INBOX");
        }
        for (int firstUid = 1; firstUid < 20_000; firstUid += 10_000) {
            String oddUids = IntStream.iterate(firstUid, uid -> uid + 2)
                    .limit(5000)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(","));
            client.runCommand("UID STORE " + oddUids + " +FLAGS.SILENT (\\Deleted)");
        }
        client.runCommand("CLOSE");
        fixture.deliverMessage("\nfig");
        requestNames.clear();
        assertThat(client.runCommand("SELECT INBOX")).contains("* 14577 EXISTS\n* 1 RECENT\n");
        assertThat(requestNames).containsExactly("OPENING", "SELECTION");
    }

    @Test
    void storeClaimsWithASecondRequestBeforeStageVersion4() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(3);
        assertThat(client.runCommand("STORE 2 +FLAGS (\\Seen)")).endsWith("* 3 EXISTS\n* 3 RECENT\n");
        assertThat(requestNames).containsExactly("ADD_FLAGS", CLAIM);
    }

    @Test
    void selectClaimsWithASecondRequestBeforeStageVersion4() throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(3);
        assertThat(client.runCommand("SELECT INBOX")).contains("* 1 RECENT");
        assertThat(requestNames).containsExactly("OPENING", CLAIM);
    }

    @Test
    void selectWorksWithALeaderThatLacksItsQuery() throws IOException {
        fixture.requests.interceptQuery(StateQuery::hasOpening, InterceptingClient::answerUnsupported);
        assertThat(client.runCommand("SELECT INBOX")).contains("* 3 EXISTS\n* 1 RECENT");
        assertThat(requestNames).containsExactly("OPENING", "SELECTION", CLAIM);
    }
}
