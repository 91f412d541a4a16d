package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import java.io.IOException;
import java.util.SplittableRandom;

/** Who reads mail, how often, and with which commands. Thread-safe. */
public interface ReaderWorkload {
    /** Returns 0 while there is no mailbox to read. */
    double getSessionsPerMessage();

    int drawMailbox(SplittableRandom random);

    /** Runs the commands between the login and the logout. A wrong answer is an {@link IOException} too. */
    void readMailbox(ImapClient client, int mailbox, SplittableRandom random) throws IOException;

    /** Reports legitimate mail that was accepted for {@code mailbox}. */
    default void recordDelivery(int mailbox) {}
}
