package io.stageflow.bench.history;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Reads every mailbox of a {@link History} back over IMAP, from all nodes, and feeds a {@link HistoryChecker}. */
public final class MailboxVerifier {

    private final History history;
    private final int searchInterval;
    private final HistoryChecker checker;

    private MailboxVerifier(History history, int searchInterval) {
        this.history = history;
        this.searchInterval = searchInterval;
        this.checker = new HistoryChecker(history.listTransactions());
    }

    /**
     * Checks the presence, order and bytes of every message in the history's checked mailboxes, and searches for one in
     * {@code searchInterval}.
     */
    public static HistoryChecker.Result verifyHistory(ClusterFile cluster, History history, int searchInterval)
            throws IOException, InterruptedException {
        MailboxVerifier verifier = new MailboxVerifier(history, searchInterval);
        MailboxVisitor.visitMailboxes(
                cluster,
                verifier.checker.listMailboxes().stream()
                        .filter(history::isChecked)
                        .toList(),
                verifier::readMailbox);
        return verifier.checker.getResult();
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

        List<List<History.StoredMessage>> folders = new ArrayList<>();
        for (String folder : client.listNonEmptyFolders()) {
            List<History.StoredMessage> messages = fetchFolder(client, folder, history);
            messages.removeIf(message ->
                    !history.hasAllTransactions(mailbox) && checker.findTransaction(message.transactionId()) == null);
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
