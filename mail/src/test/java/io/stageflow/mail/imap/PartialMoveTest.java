package io.stageflow.mail.imap;

import static io.stageflow.mail.mailbox.InterceptingClient.runBefore;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.mail.imap.ImapFixture.Client;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mailbox.InterceptingClient.Interceptor;
import io.stageflow.mail.mailbox.Keywords;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A COPY, a MOVE or a RENAME of INBOX applies to all of its messages or none. */
class PartialMoveTest extends ImapTestBase {
    private static final int MESSAGE_COUNT = 4 * FolderUids.BATCH_SIZE;
    private static final String MOVE = "MOVE 1:* Archive";
    private static final String COPY = "COPY 1:* Archive";
    private static final String RENAME = "RENAME INBOX Archive";

    private Client client;
    private Client otherClient;

    @BeforeEach
    void fillInbox() throws IOException {
        fixture.deliverMessage("\ncontent");
        client = fixture.selectInbox();
        for (int messageCount = 1; messageCount < MESSAGE_COUNT; messageCount *= 2) {
            client.runCommand("COPY 1:* INBOX");
        }
        otherClient = fixture.selectInbox();
        otherClient.runCommand("SELECT Junk");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "1, false", "1, true", "4, true"})
    void replyTellsTheResultAfterAFailedRequest(int requestIndex, boolean isApplied) throws IOException {
        client.runCommand("CREATE Archive");
        interceptTransfer(requestIndex, createFailure(isApplied));
        boolean isRecorded = requestIndex > 0 || isApplied;

        assertThat(client.tryCommand(COPY)).contains(isRecorded ? "tag OK" : "tag NO [UNAVAILABLE]");
        assertMessageCount("Archive", isRecorded ? MESSAGE_COUNT : 0);
    }

    @ParameterizedTest
    @MethodSource("listFailedMoves")
    void movesAllMessagesOrNone(String command, int stageVersion, int requestIndex, boolean isApplied)
            throws IOException {
        fixture.runtime.getKeyedClient().setStageVersion(stageVersion);
        createTarget(command);
        interceptTransfer(requestIndex, createFailure(isApplied));
        int movedCount = client.tryCommand(command).contains("tag OK") ? MESSAGE_COUNT : 0;

        assertMessageCount("INBOX", MESSAGE_COUNT - movedCount);
        if (movedCount > 0) {
            assertMessageCount("Archive", movedCount);
        }
    }

    static Stream<Arguments> listFailedMoves() {
        return Stream.of(MOVE, RENAME)
                .flatMap(command -> Stream.of(
                        Arguments.of(command, 3, 1, false),
                        Arguments.of(command, 4, 0, false),
                        Arguments.of(command, 4, 0, true),
                        Arguments.of(command, 4, 2, false),
                        Arguments.of(command, 4, 4, true)));
    }

    private static Interceptor createFailure(boolean isApplied) {
        return sendRequest -> (isApplied ? sendRequest.get() : CompletableFuture.completedFuture(new byte[0]))
                .thenCompose(_ -> ImapFixture.createUnavailableReply());
    }

    @ParameterizedTest
    @ValueSource(strings = {MOVE, COPY, RENAME})
    void transfersAllMessagesToARenamedTarget(String command) throws IOException {
        createTarget(command);
        interceptTransfer(2, runBefore(() -> otherClient.runCommand("RENAME Archive Renamed")));

        client.runCommand(command);

        assertMessageCount("Renamed", MESSAGE_COUNT);
    }

    @ParameterizedTest
    @ValueSource(strings = {MOVE, COPY, RENAME})
    void deletionOfTheTargetFollowsTheWholeCommand(String command) throws IOException {
        createTarget(command);
        interceptTransfer(2, runBefore(() -> otherClient.runCommand("DELETE Archive")));

        client.runCommand(command);

        assertMessageCount("INBOX", command.equals(COPY) ? MESSAGE_COUNT : 0);
    }

    @ParameterizedTest
    @CsvSource({MOVE + ", INBOX, 0", COPY + ", Archive, 1024", RENAME + ", Archive, 1024"})
    void readerFinishesTheCommandOfASessionThatStopped(String command, String folder, int expectedCount)
            throws IOException {
        createTarget(command);
        CompletableFuture<Void> pause = new CompletableFuture<>();
        CompletableFuture<Void> resumption = new CompletableFuture<>();
        interceptTransfer(2, sendRequest -> {
            pause.complete(null);
            return resumption.thenCompose(_ -> sendRequest.get());
        });
        client.sendLine("tag " + command);
        pause.join();

        try {
            assertMessageCount(folder, expectedCount);
        } finally {
            resumption.complete(null);
        }
        assertThat(client.readUntil("tag ")).contains("tag OK");
        assertMessageCount("Archive", MESSAGE_COUNT);
    }

    @Test
    void copyUidOmitsADeliveryBetweenTwoBatches() throws IOException {
        interceptTransfer(2, sendRequest -> {
            fixture.deliverMessage("\nlater");
            return sendRequest.get();
        });

        assertThat(client.tryCommand("COPY 1:* INBOX")).containsPattern("COPYUID \\d+ 1:1024 1025:1280,1282:2049]");
    }

    @Test
    void secondTransferFinishesTheFirst() throws IOException {
        client.runCommand("COPY 1:* Junk");
        client.runCommand("CREATE Archive");
        otherClient.runCommand("NOOP");
        interceptTransfer(2, runBefore(() -> otherClient.runCommand("COPY 1:* Junk")));

        assertThat(client.tryCommand(MOVE)).contains("tag OK").doesNotContain("COPYUID");
        assertMessageCount("Archive", MESSAGE_COUNT);
        assertMessageCount("Junk", 2 * MESSAGE_COUNT);
    }

    @Test
    void expungedMessageRefusesACopyAndIsOmittedFromAMove() throws IOException {
        client.runCommand("CREATE Archive");
        otherClient.runCommand("SELECT INBOX");
        otherClient.runCommand("MOVE 1000 Junk");
        assertThat(client.tryCommand(COPY)).contains("tag NO [EXPUNGEISSUED]");
        assertMessageCount("Archive", 0);

        assertThat(client.tryCommand("UID " + MOVE)).containsPattern("COPYUID \\d+ 1:999,1001:1024 1:1023]");
    }

    @Test
    void keywordOfTheLastBatchRefusesTheWholeMove() throws IOException {
        client.runCommand("STORE 1024 +FLAGS (Last)");
        client.runCommand(IntStream.range(0, Keywords.MAX_COUNT)
                .mapToObj(index -> "k" + index)
                .collect(Collectors.joining(" ", "APPEND Junk (", ") {1+}\na")));

        assertThat(client.tryCommand("MOVE 1:* Junk")).contains("tag NO [LIMIT]");
        assertMessageCount("INBOX", MESSAGE_COUNT);
    }

    private void createTarget(String command) throws IOException {
        if (!command.equals(RENAME)) {
            client.runCommand("CREATE Archive");
        }
    }

    /** Index 0 is the first command that copies, moves or records that. */
    private void interceptTransfer(int requestIndex, Interceptor interceptor) {
        AtomicInteger requestCount = new AtomicInteger();
        fixture.requests.interceptCommand(
                command -> (command.hasStartTransfer() || command.hasContinueTransfer() || command.getUidsCount() > 0)
                        && requestCount.getAndIncrement() == requestIndex,
                interceptor);
    }

    private void assertMessageCount(String folder, int expectedCount) throws IOException {
        assertThat(otherClient.runCommand("STATUS " + folder + " (MESSAGES)"))
                .contains("(MESSAGES " + expectedCount + ")");
    }
}
