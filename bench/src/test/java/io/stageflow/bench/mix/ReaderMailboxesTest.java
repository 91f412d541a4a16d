package io.stageflow.bench.mix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReaderMailboxesTest {
    private static final int FIRST_MAILBOX = 7_000;

    @Test
    void hasAMedianOf2000AndOneLargeMailboxIn500() {
        ReaderMailboxes mailboxes = new ReaderMailboxes(FIRST_MAILBOX, 1_000, 1);
        int[] counts = IntStream.range(FIRST_MAILBOX, FIRST_MAILBOX + 1_000)
                .map(mailboxes::getMessageCount)
                .sorted()
                .toArray();
        assertThat(counts[500]).isBetween(1_800, 2_200);
        assertThat(Arrays.stream(counts).filter(count -> count == 100_000)).hasSize(2);
    }

    @Test
    void fillsEachMailboxExactlyDespiteRefusals() {
        ReaderMailboxes mailboxes = new ReaderMailboxes(FIRST_MAILBOX, 150, 1);
        int[] acceptedCounts = new int[150];
        for (int number = 0; mailboxes.getMissingCount() > 0; number++) {
            int[] recipients = mailboxes.drawMailboxes(number);
            assertThat(recipients).doesNotHaveDuplicates().hasSizeBetween(1, 100);
            int[] accepted = Arrays.copyOf(recipients, number % 3 == 0 ? recipients.length / 2 : recipients.length);
            mailboxes.recordOutcome(recipients, accepted);
            Arrays.stream(accepted).forEach(mailbox -> acceptedCounts[mailbox - FIRST_MAILBOX]++);
        }
        assertThat(acceptedCounts)
                .containsExactly(IntStream.range(FIRST_MAILBOX, FIRST_MAILBOX + 150)
                        .map(mailboxes::getMessageCount)
                        .toArray());
        assertThat(mailboxes.drawMailboxes(0)).isEmpty();
    }
}
