package io.stageflow.bench.mix;

import it.unimi.dsi.fastutil.ints.IntArrayFIFOQueue;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.stream.IntStream;

/** Hands out each mailbox of a range until a message to it has been accepted. A mailbox is in one attempt at a time. */
public final class MailboxSweep implements RecipientSource {
    private final IntArrayFIFOQueue retries = new IntArrayFIFOQueue();
    private final int endMailbox;
    private final int recipientsPerMessage;
    private int nextMailbox;
    private int acceptedCount;

    public MailboxSweep(int firstMailbox, int endMailbox, int recipientsPerMessage) {
        this.nextMailbox = firstMailbox;
        this.endMailbox = endMailbox;
        this.recipientsPerMessage = recipientsPerMessage;
    }

    @Override
    public synchronized int[] drawMailboxes(long contentNumber) {
        int[] mailboxes = new int[Math.min(recipientsPerMessage, retries.size() + endMailbox - nextMailbox)];
        for (int index = 0; index < mailboxes.length; index++) {
            mailboxes[index] = retries.isEmpty() ? nextMailbox++ : retries.dequeueInt();
        }
        return mailboxes;
    }

    @Override
    public synchronized void recordOutcome(int[] mailboxes, int[] acceptedMailboxes) {
        acceptedCount += acceptedMailboxes.length;
        IntArrayList accepted = IntArrayList.wrap(acceptedMailboxes);
        IntStream.of(mailboxes).filter(mailbox -> !accepted.contains(mailbox)).forEach(retries::enqueue);
    }

    public synchronized int getAcceptedCount() {
        return acceptedCount;
    }
}
