package io.stageflow.bench.history;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Reads every mailbox of a {@link History} back over IMAP, from all nodes, and feeds a {@link HistoryChecker}. */
public final class MailboxVerifier {
    private static final int CONNECTION_COUNT = 128;
    private static final int MAX_ATTEMPT_COUNT = 100;
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final ClusterFile cluster;
    private final History history;
    private final int searchInterval;
    private final HistoryChecker checker;
    private final Queue<Integer> remainingMailboxes;

    private MailboxVerifier(ClusterFile cluster, History history, int searchInterval) {
        this.cluster = cluster;
        this.history = history;
        this.searchInterval = searchInterval;
        this.checker = new HistoryChecker(history.listTransactions());
        this.remainingMailboxes = new ConcurrentLinkedQueue<>(
                checker.listMailboxes().stream().filter(history::isChecked).toList());
    }

    /**
     * Checks the presence, order and bytes of every message in the history's checked mailboxes, and searches for one in
     * {@code searchInterval}.
     */
    public static HistoryChecker.Result verifyHistory(ClusterFile cluster, History history, int searchInterval)
            throws IOException, InterruptedException {
        MailboxVerifier verifier = new MailboxVerifier(cluster, history, searchInterval);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Integer>> readers = IntStream.range(0, CONNECTION_COUNT)
                    .<Callable<Integer>>mapToObj(index -> () -> {
                        verifier.readMailboxes(index);
                        return index;
                    })
                    .toList();
            for (Future<Integer> reader : threads.invokeAll(readers)) {
                reader.get();
            }
        } catch (ExecutionException exception) {
            throw new IOException("Reading back failed: " + exception.getMessage(), exception);
        }
        return verifier.checker.getResult();
    }

    /** Moves to the next node after each failure. */
    private void readMailboxes(int firstNodeNumber) throws IOException, InterruptedException {
        Integer mailbox = remainingMailboxes.poll();
        int failureCount = 0;
        for (int nodeNumber = firstNodeNumber; mailbox != null; nodeNumber++) {
            try (ImapClient client = new ImapClient()) {
                client.connect(cluster.selectNode(nodeNumber).getImapAddress());
                for (; mailbox != null; mailbox = remainingMailboxes.poll()) {
                    readMailbox(client, mailbox);
                    failureCount = 0;
                }
            } catch (IOException exception) {
                if (++failureCount == MAX_ATTEMPT_COUNT) {
                    throw new IOException(
                            "mailbox=user" + mailbox + " stays unreadable: " + exception.getMessage(), exception);
                }
                Thread.sleep(RETRY_DELAY);
            }
        }
    }

    /** Returns the messages of {@code history} in {@code folder}, in UID order. */
    static List<History.StoredMessage> fetchFolder(ImapClient client, String folder, History history)
            throws IOException {
        List<History.StoredMessage> messages = new ArrayList<>();
        client.fetchMessages(
                folder,
                "",
                (uid, stored) -> Optional.ofNullable(history.identifyMessage(uid, stored))
                        .ifPresent(messages::add));
        messages.sort(Comparator.comparingLong(History.StoredMessage::uid));
        return messages;
    }

    private void readMailbox(ImapClient client, int mailbox) throws IOException {
        client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
        List<List<History.StoredMessage>> folders = new ArrayList<>();
        for (String folder : client.listNonEmptyFolders()) {
            List<History.StoredMessage> messages = fetchFolder(client, folder, history);
            folders.add(messages);
            for (History.StoredMessage message : messages) {
                Transaction transaction = checker.findTransaction(message.transactionId());
                if (transaction != null && transaction.id() % searchInterval == 0) {
                    String criteria = transaction.bodyWord() == null
                            ? "HEADER Message-ID " + history.formatMessageId(transaction.id())
                            : "BODY " + transaction.bodyWord();
                    checker.checkSearch(mailbox, message, client.searchMessages(criteria));
                }
            }
        }
        checker.checkMailbox(mailbox, folders);
    }
}
