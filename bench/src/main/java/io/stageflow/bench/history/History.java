package io.stageflow.bench.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The transactions of one run. Thread-safe. */
public final class History {
    private static final String HEADER_PREFIX = "Message-ID: <";
    /** The server prepends only a few header lines. */
    private static final int MAX_HEADER_OFFSET = 8_192;

    /** A message of this run as read from a mailbox, without the header lines that the server prepended. */
    public record StoredMessage(long transactionId, long uid, int sizeBytes, int checksum) {}

    private final String runName;
    private final int mailboxInterval;
    private final Set<Integer> requiredMailboxes = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastId = new AtomicLong();
    private final Queue<Transaction> transactions = new ConcurrentLinkedQueue<>();

    /**
     * {@code runId} distinguishes this run's messages from others in the same mailboxes. Only the transactions that
     * name a multiple of {@code mailboxInterval} are kept, since only those mailboxes are read back.
     */
    public History(long runId, int mailboxInterval) {
        this.mailboxInterval = mailboxInterval;
        this.runName = "run" + Long.toHexString(runId) + ".";
    }

    public long allocateId() {
        return lastId.incrementAndGet();
    }

    public void addTransaction(Transaction transaction) {
        if (isKept(transaction)) {
            transactions.add(transaction);
        }
    }

    /** Has the check find {@code transaction}, which was added before, in {@code mailbox}, also outside the sample. */
    public void requireCheck(Transaction transaction, int mailbox) {
        requiredMailboxes.add(mailbox);
        if (!isKept(transaction)) {
            transactions.add(transaction);
        }
    }

    private boolean isKept(Transaction transaction) {
        return IntStream.of(transaction.mailboxes()).anyMatch(this::hasAllTransactions);
    }

    boolean isChecked(int mailbox) {
        return hasAllTransactions(mailbox) || requiredMailboxes.contains(mailbox);
    }

    public boolean hasAllTransactions(int mailbox) {
        return mailbox % mailboxInterval == 0;
    }

    public List<Transaction> listTransactions() {
        return List.copyOf(transactions);
    }

    public String formatMessageId(long transactionId) {
        return runName + transactionId + "@bench.example";
    }

    /** Returns the Message-ID line that precedes a message's content and names its transaction. */
    public byte[] createHeader(long transactionId) {
        return (HEADER_PREFIX + formatMessageId(transactionId) + ">\r\n").getBytes(UTF_8);
    }

    /** Returns null for a message that is not from this run. */
    public @Nullable StoredMessage identifyMessage(long uid, byte[] stored) {
        String head = new String(stored, 0, Math.min(stored.length, MAX_HEADER_OFFSET), StandardCharsets.ISO_8859_1);
        int offset = head.indexOf(HEADER_PREFIX + runName);
        if (offset < 0) {
            return null;
        }
        long transactionId =
                Long.parseLong(head, offset + HEADER_PREFIX.length() + runName.length(), head.indexOf('@', offset), 10);
        // A blank line in the prepended part would turn the sender's header into body text.
        int contentOffset = head.lastIndexOf("\r\n\r\n", offset) < 0 ? offset : 0;
        return new StoredMessage(
                transactionId, uid, stored.length - contentOffset, computeChecksum(stored, contentOffset));
    }

    public static int computeChecksum(byte[] header, byte[] content) {
        CRC32C checksum = new CRC32C();
        checksum.update(header);
        checksum.update(content);
        return (int) checksum.getValue();
    }

    static int computeChecksum(byte[] bytes, int offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, bytes.length - offset);
        return (int) checksum.getValue();
    }
}
