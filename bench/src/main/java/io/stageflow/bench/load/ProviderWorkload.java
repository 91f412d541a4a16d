package io.stageflow.bench.load;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.mix.ReaderMailboxes;
import io.stageflow.bench.mix.TextGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Phones and webmail on filled mailboxes, at ten commands per message. They use MOVE, UIDPLUS and, if the server offers
 * it, QRESYNC. Thread-safe.
 */
public final class ProviderWorkload implements ReaderWorkload {
    private static final int COMMANDS_PER_MESSAGE = 10;
    private static final int COMMANDS_PER_SESSION = 20;
    private static final int PAGE_SIZE = 50;
    private static final Duration MEAN_PAUSE = Duration.ofMillis(100);
    private static final Pattern FETCHED_UID = Pattern.compile("\\* \\d+ FETCH \\(UID (\\d+) FLAGS");

    private final ReaderMailboxes mailboxes;

    /** By mailbox, the HIGHESTMODSEQ at the start of its latest session. The next session resynchronizes from there. */
    private final Map<Integer, Long> modSequencesByMailbox = new ConcurrentHashMap<>();

    public ProviderWorkload(ReaderMailboxes mailboxes) {
        this.mailboxes = mailboxes;
    }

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
        ChangeTracker changes = selectInbox(client, mailbox);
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
            } else if (percentile < 60 && changes != null && changes.hasSynchronized()) {
                changes.checkChanges(client.runCommand(changes.formatCommand()));
            } else if (percentile < 60) {
                requireUids(client.runCommand("UID FETCH 1:* (FLAGS)"), firstKeptUid, lastKeptUid);
                if (changes != null) {
                    changes.recordFullSynchronization();
                }
            } else if (percentile < 75) {
                client.runCommand(
                        "UID FETCH %d:%d (FLAGS RFC822.SIZE ENVELOPE)".formatted(keptUid, keptUid + PAGE_SIZE - 1));
            } else if (percentile < 87) {
                if (client.fetchMessage(keptUid).length == 0) {
                    throw new IOException("FETCH returned no content for uid=" + keptUid);
                }
            } else if (percentile < 95) {
                List<String> responses = client.runCommand(
                        "UID STORE " + keptUid + (random.nextBoolean() ? " +" : " -") + "FLAGS (\\Seen)");
                if (changes != null) {
                    changes.recordStore(keptUid, responses);
                }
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

    /** Returns null if the server lacks QRESYNC. */
    private @Nullable ChangeTracker selectInbox(ImapClient client, int mailbox) throws IOException {
        if (!client.hasCapability("QRESYNC")) {
            client.selectFolder("INBOX");
            return null;
        }
        client.runCommand("ENABLE QRESYNC");
        long modSequence = ChangeTracker.findHighestModSequence(client.runCommand("SELECT INBOX"));
        return modSequence == 0
                ? null
                : new ChangeTracker(
                        Objects.requireNonNullElse(modSequencesByMailbox.put(mailbox, modSequence), 0L), modSequence);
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
