package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.mix.TextGenerator;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/** Short sessions of people who have recently received legitimate mail. */
final class RecentMailWorkload implements ReaderWorkload {
    private static final int MESSAGES_PER_SESSION = 20;
    private static final int SESSIONS_PER_SEARCH = 10;
    /** A client shows one page of its message list. */
    private static final int MAX_ENVELOPE_COUNT = 25;

    private static final int RECENT_MAILBOX_COUNT = 16_384;

    private final AtomicIntegerArray recentMailboxes = new AtomicIntegerArray(RECENT_MAILBOX_COUNT);
    private final AtomicLong deliveryCount = new AtomicLong();
    private final Map<Integer, Integer> seenCountsByMailbox = new ConcurrentHashMap<>();

    @Override
    public double getSessionsPerMessage() {
        return deliveryCount.get() == 0 ? 0 : 1.0 / MESSAGES_PER_SESSION;
    }

    @Override
    public int drawMailbox(SplittableRandom random) {
        return recentMailboxes.get(random.nextInt((int) Math.min(RECENT_MAILBOX_COUNT, deliveryCount.get())));
    }

    @Override
    public void readMailbox(ImapClient client, int mailbox, SplittableRandom random) throws IOException {
        int messageCount = client.selectFolder("INBOX");
        int seenCount = Objects.requireNonNullElse(seenCountsByMailbox.put(mailbox, messageCount), 0);
        if (messageCount > seenCount) {
            client.runCommand("FETCH " + (Math.max(seenCount, messageCount - MAX_ENVELOPE_COUNT) + 1) + ":"
                    + messageCount + " (UID FLAGS ENVELOPE)");
        }
        if (messageCount > 0) {
            client.runCommand("FETCH " + messageCount + " BODY.PEEK[]");
            client.runCommand("STORE " + messageCount + " +FLAGS (\\Seen)");
        }
        if (random.nextInt(SESSIONS_PER_SEARCH) == 0) {
            client.runCommand("UID SEARCH TEXT " + TextGenerator.drawSearchWord(random));
        }
    }

    @Override
    public void recordDelivery(int mailbox) {
        recentMailboxes.set((int) (deliveryCount.getAndIncrement() % RECENT_MAILBOX_COUNT), mailbox);
    }
}
