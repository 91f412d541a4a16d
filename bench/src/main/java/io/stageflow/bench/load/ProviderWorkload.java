package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.mix.ReaderMailboxes;
import io.stageflow.bench.mix.TextGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Phones and webmail on filled mailboxes, at ten commands per message. They use no extension beyond MOVE and UIDPLUS.
 */
public record ProviderWorkload(ReaderMailboxes mailboxes) implements ReaderWorkload {
    private static final int COMMANDS_PER_MESSAGE = 10;
    private static final int COMMANDS_PER_SESSION = 20;
    private static final int PAGE_SIZE = 50;
    private static final Duration MEAN_PAUSE = Duration.ofMillis(100);
    private static final Pattern FETCHED_UID = Pattern.compile("\\* \\d+ FETCH \\(UID (\\d+) FLAGS");

    @Override
    public double getSessionsPerMessage() {
        return (double) COMMANDS_PER_MESSAGE / COMMANDS_PER_SESSION;
    }

    @Override
    public int drawMailbox(SplittableRandom random) {
        return mailboxes.drawMailbox(random);
    }

    @Override
    public void readMailbox(ImapClient client, int mailbox, SplittableRandom random) throws IOException {
        client.selectFolder("INBOX");
        // Only the oldest quarter is removed, and some of the mail is in Junk. So the UIDs in between always exist.
        int filledCount = mailboxes.getMessageCount(mailbox);
        int firstKeptUid = filledCount / 4 + 1;
        int lastKeptUid = filledCount * 3 / 4;
        for (int index = 0; index < COMMANDS_PER_SESSION; index++) {
            LockSupport.parkNanos((long) (random.nextExponential() * (double) MEAN_PAUSE.toNanos()));
            int keptUid = random.nextInt(firstKeptUid, lastKeptUid + 1);
            int oldUid = random.nextInt(1, firstKeptUid);
            int percentile = random.nextInt(100);
            if (percentile < 20) {
                client.runCommand("NOOP");
            } else if (percentile < 40) {
                client.runCommand("STATUS INBOX (MESSAGES UNSEEN UIDNEXT)");
            } else if (percentile < 60) {
                requireUids(client.runCommand("UID FETCH 1:* (FLAGS)"), firstKeptUid, lastKeptUid);
            } else if (percentile < 75) {
                client.runCommand(
                        "UID FETCH %d:%d (FLAGS RFC822.SIZE ENVELOPE)".formatted(keptUid, keptUid + PAGE_SIZE - 1));
            } else if (percentile < 87) {
                if (client.fetchMessage(keptUid).length == 0) {
                    throw new IOException("FETCH returned no content for uid=" + keptUid);
                }
            } else if (percentile < 95) {
                client.runCommand("UID STORE " + keptUid + (random.nextBoolean() ? " +" : " -") + "FLAGS (\\Seen)");
            } else if (percentile < 97) {
                client.runCommand("UID MOVE " + oldUid + " Junk");
            } else if (percentile < 99) {
                client.runCommand("UID STORE " + oldUid + " +FLAGS.SILENT (\\Deleted)");
                client.runCommand("UID EXPUNGE " + oldUid);
            } else {
                client.runCommand("UID SEARCH TEXT " + TextGenerator.drawSearchWord(random));
            }
        }
    }

    /** Reports of other sessions' changes may repeat a UID. */
    static void requireUids(List<String> responses, long firstUid, long lastUid) throws IOException {
        long expectedUid = firstUid;
        for (String response : responses) {
            Matcher fetched = FETCHED_UID.matcher(response);
            if (fetched.lookingAt() && Long.parseLong(fetched.group(1)) == expectedUid) {
                expectedUid++;
            }
        }
        if (expectedUid <= lastUid) {
            throw new IOException("A resynchronization lacks uid=" + expectedUid);
        }
    }
}
