package io.stageflow.bench.history;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import io.stageflow.bench.mix.Recipients;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Reads the busiest mailboxes again and again while faults happen, each time through the next node. Each listing of a
 * folder must extend the previous one: no message disappears, changes its UID or bytes, or appears below a UID that was
 * seen. A {@link ModSequenceChecker} also visits each folder.
 */
public final class ConcurrentReaders implements AutoCloseable {
    private static final int MAILBOX_COUNT = 8;
    private static final Duration READ_INTERVAL = Duration.ofMillis(300);

    private final ClusterFile cluster;
    private final History history;
    private final List<Thread> threads;
    private final Map<Integer, String> violationsByMailbox = new ConcurrentHashMap<>();
    private final LongAdder readCount = new LongAdder();
    private volatile boolean isClosed;

    public ConcurrentReaders(ClusterFile cluster, History history, Recipients recipients) {
        this.cluster = cluster;
        this.history = history;
        this.threads = IntStream.range(0, MAILBOX_COUNT)
                .map(recipients::getMailbox)
                .mapToObj(mailbox -> Thread.ofVirtual()
                        .uncaughtExceptionHandler((_, failure) ->
                                violationsByMailbox.put(mailbox, "Reading user" + mailbox + " failed: " + failure))
                        .start(() -> readRepeatedly(mailbox)))
                .toList();
    }

    public long getReadCount() {
        return readCount.sum();
    }

    public List<String> listViolations() {
        return List.copyOf(violationsByMailbox.values());
    }

    @Override
    public void close() throws InterruptedException {
        isClosed = true;
        for (Thread thread : threads) {
            thread.join();
        }
    }

    private void readRepeatedly(int mailbox) {
        Map<String, List<History.StoredMessage>> seenFolders = new HashMap<>();
        Map<String, ModSequenceChecker> checkersByFolder = new HashMap<>();
        for (int nodeNumber = mailbox; !isClosed; nodeNumber++) {
            readFolders(cluster.selectNode(nodeNumber), mailbox, checkersByFolder)
                    .ifPresent(folders -> {
                        readCount.increment();
                        seenFolders.forEach((folder, seen) -> {
                            if (!isPrefix(seen, folders.getOrDefault(folder, List.of()))) {
                                violationsByMailbox.put(
                                        mailbox,
                                        "A listing of folder=" + folder + " of user" + mailbox
                                                + " does not extend the previous one");
                            }
                        });
                        seenFolders.putAll(folders);
                    });
            LockSupport.parkNanos(READ_INTERVAL.toNanos());
        }
    }

    private static boolean isPrefix(List<History.StoredMessage> earlier, List<History.StoredMessage> later) {
        return earlier.size() <= later.size() && earlier.equals(later.subList(0, earlier.size()));
    }

    /** Returns nothing after an error, which a node may give during a fault. */
    private Optional<Map<String, List<History.StoredMessage>>> readFolders(
            ClusterFile.Node node, int mailbox, Map<String, ModSequenceChecker> checkersByFolder) {
        try (ImapClient client = new ImapClient()) {
            client.connect(node.getImapAddress());
            client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
            Map<String, List<History.StoredMessage>> folders = new HashMap<>();
            for (String folder : client.listNonEmptyFolders()) {
                folders.put(folder, MailboxVerifier.fetchFolder(client, folder, history));
            }
            if (String.join("", client.runCommand("CAPABILITY")).contains(" QRESYNC")) {
                client.runCommand("ENABLE QRESYNC");
                for (String folder : folders.keySet()) {
                    checkersByFolder
                            .computeIfAbsent(folder, ModSequenceChecker::new)
                            .visitFolder(client)
                            .ifPresent(
                                    violation -> violationsByMailbox.put(mailbox, "user" + mailbox + " " + violation));
                }
            }
            return Optional.of(folders);
        } catch (IOException unavailable) {
            return Optional.empty();
        }
    }
}
