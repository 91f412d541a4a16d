package io.stageflow.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.history.HistoryChecker.Violation;
import io.stageflow.bench.history.Transaction.Outcome;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistoryCheckerTest {
    private static final int MAILBOX = 7;
    private static final int REFUSED_MAILBOX = 8;
    private static final String TRACE_HEADER = "Received: from sender\r\n";

    private final History history = new History(1, 1);
    private final String first = sendMessage(1, Outcome.ACCEPTED);
    private final String second = sendMessage(1, Outcome.ACCEPTED);
    private final String refused = sendMessage(2, Outcome.REFUSED);
    private final String unanswered = sendMessage(2, Outcome.UNANSWERED);
    private final HistoryChecker checker = new HistoryChecker(history.listTransactions());

    @Test
    void acceptsAnyOrderBetweenConnectionsAndCountsUnansweredDeliveries() {
        assertThat(checkMailbox(MAILBOX, unanswered, first, second)).isEmpty();
        assertThat(checker.getResult().deliveryCount()).isEqualTo(2);
        assertThat(checker.getResult().deliveredWithoutReplyCount()).isEqualTo(1);
    }

    @Test
    void detectsLoss() {
        assertThat(checkMailbox(MAILBOX, second)).containsExactly(Violation.LOST);
    }

    @Test
    void detectsDuplicationOfAnUnansweredTransaction() {
        assertThat(checkMailbox(MAILBOX, first, second, unanswered, unanswered)).containsExactly(Violation.DUPLICATED);
    }

    @Test
    void detectsDuplicationAcrossFolders() {
        checker.checkMailbox(MAILBOX, List.of(createFolder(first, second), createFolder(first)));
        assertThat(checker.getResult().violations()).containsOnlyKeys(Violation.DUPLICATED);
    }

    @Test
    void detectsReordering() {
        assertThat(checkMailbox(MAILBOX, second, first)).containsExactly(Violation.REORDERED);
    }

    @Test
    void detectsAChangedByte() {
        assertThat(checkMailbox(MAILBOX, first.replace("body", "bodY"), second)).containsExactly(Violation.CORRUPTED);
    }

    @Test
    void detectsABlankLineAmongPrependedHeaders() {
        assertThat(checkMailbox(MAILBOX, "\r\n" + first, second)).containsExactly(Violation.CORRUPTED);
    }

    @Test
    void detectsDeliveryOfARefusedMessage() {
        assertThat(checkMailbox(MAILBOX, first, second, refused))
                .containsExactly(Violation.DELIVERED_WITHOUT_ACCEPTANCE);
    }

    @Test
    void detectsDeliveryToARefusedRecipient() {
        assertThat(checkMailbox(REFUSED_MAILBOX, first)).containsExactly(Violation.DELIVERED_WITHOUT_ACCEPTANCE);
    }

    @Test
    void detectsAMissingSearchResult() {
        checker.checkSearch(MAILBOX, createFolder(first).getFirst(), List.of(2L));
        assertThat(checker.getResult().violations()).containsOnlyKeys(Violation.NOT_FOUND_BY_SEARCH);
    }

    private String sendMessage(long connectionId, Outcome outcome) {
        long id = history.allocateId();
        byte[] message =
                (new String(history.createHeader(id), UTF_8) + "Subject: test\r\n\r\nbody\r\n").getBytes(UTF_8);
        history.addTransaction(new Transaction(
                id,
                connectionId,
                outcome,
                new int[] {MAILBOX, REFUSED_MAILBOX},
                new int[] {MAILBOX},
                message.length,
                History.computeChecksum(message, 0),
                "body"));
        return new String(message, UTF_8);
    }

    private List<History.StoredMessage> createFolder(String... messages) {
        return IntStream.range(0, messages.length)
                .mapToObj(
                        index -> history.identifyMessage(index + 1L, (TRACE_HEADER + messages[index]).getBytes(UTF_8)))
                .toList();
    }

    private Set<Violation> checkMailbox(int mailbox, String... messages) {
        checker.checkMailbox(mailbox, List.of(createFolder(messages)));
        return checker.getResult().violations().keySet();
    }
}
