package io.stageflow.bench.history;

import io.stageflow.bench.client.ImapClient;
import io.stageflow.bench.cluster.ClusterFile;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** An action on one mailbox, in which {@code client} has logged in. It may run again after a failure. */
public interface MailboxVisitor {
    int CONNECTIONS_PER_NODE = 24;
    int MAX_ATTEMPT_COUNT = 100;
    Duration RETRY_DELAY = Duration.ofMillis(200);

    void visitMailbox(ImapClient client, int mailbox) throws IOException;

    /** Visits {@code mailboxes} concurrently, through all nodes. */
    static void visitMailboxes(ClusterFile cluster, List<Integer> mailboxes, MailboxVisitor visitor)
            throws IOException, InterruptedException {
        Queue<Integer> remainingMailboxes = new ConcurrentLinkedQueue<>(mailboxes);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Callable<Integer>> readers = IntStream.range(
                            0, CONNECTIONS_PER_NODE * cluster.nodes().size())
                    .<Callable<Integer>>mapToObj(index -> () -> {
                        visitor.visitQueue(cluster, remainingMailboxes, index);
                        return index;
                    })
                    .toList();
            for (Future<Integer> reader : threads.invokeAll(readers)) {
                reader.get();
            }
        } catch (ExecutionException exception) {
            throw new IOException("Reading back failed: " + exception.getMessage(), exception);
        }
    }

    /** Moves to the next node after each failure. */
    private void visitQueue(ClusterFile cluster, Queue<Integer> remainingMailboxes, int firstNodeNumber)
            throws IOException, InterruptedException {
        Integer mailbox = remainingMailboxes.poll();
        int failureCount = 0;
        for (int nodeNumber = firstNodeNumber; mailbox != null; nodeNumber++) {
            try (ImapClient client = new ImapClient()) {
                client.connect(cluster.selectNode(nodeNumber).getImapAddress());
                for (; mailbox != null; mailbox = remainingMailboxes.poll()) {
                    client.logIn(cluster.formatAddress(mailbox), cluster.imapPassword());
                    visitMailbox(client, mailbox);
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
}
