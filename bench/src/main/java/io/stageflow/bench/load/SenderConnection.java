package io.stageflow.bench.load;

import io.stageflow.bench.client.SmtpClient;
import io.stageflow.bench.history.History;
import io.stageflow.bench.history.Transaction;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.mix.MessageMix;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * One SMTP connection, on its own virtual thread. It sends a message for each arrival that the generator assigns to it,
 * and hands those that were not accepted back for a retry.
 */
final class SenderConnection implements Runnable {
    /** The messages that a sender wants to send on one connection. */
    record Plan(MessageMix.Sender sender, List<Long> contentNumbers) {}

    private static final long END_OF_ARRIVALS = Long.MIN_VALUE;

    private final LoadGenerator generator;
    private final LoadStatistics statistics;
    private final Plan plan;
    private final InetSocketAddress target;
    private final long connectionId;
    private final BlockingQueue<Long> arrivalTimesNanos = new LinkedBlockingQueue<>();
    private int assignedCount;

    SenderConnection(LoadGenerator generator, Plan plan, InetSocketAddress target) {
        this.generator = generator;
        this.statistics = generator.getStatistics();
        this.plan = plan;
        this.target = target;
        this.connectionId = generator.history.allocateId();
    }

    /** Called by the generator's thread. Returns whether the plan has a further message. */
    boolean assignArrival(long timeNanos) {
        arrivalTimesNanos.add(timeNanos);
        return ++assignedCount < plan.contentNumbers().size();
    }

    void endArrivals() {
        arrivalTimesNanos.add(END_OF_ARRIVALS);
    }

    @Override
    public void run() {
        List<Long> deferredNumbers = new ArrayList<>();
        statistics.recordSince(Latency.GENERATOR_LAG, arrivalTimesNanos.element());
        try (SmtpClient client = new SmtpClient()) {
            Counter connectionFailure = connect(client);
            boolean hasArrivals = true;
            for (long contentNumber : plan.contentNumbers()) {
                long arrivalNanos = hasArrivals ? arrivalTimesNanos.take() : END_OF_ARRIVALS;
                hasArrivals = arrivalNanos != END_OF_ARRIVALS && !generator.isStopped();
                Counter outcome = connectionFailure;
                if (hasArrivals) {
                    int sizeBytes = generator
                            .traffic
                            .mix()
                            .estimateSizeBytes(contentNumber, plan.sender().isSpam());
                    statistics.addCount(Counter.ATTEMPTED, 1);
                    statistics.addCount(Counter.ATTEMPTED_BYTES, sizeBytes);
                    if (outcome == null) {
                        outcome = sendMessage(client, contentNumber, sizeBytes, arrivalNanos);
                        connectionFailure = outcome == Counter.UNANSWERED ? outcome : null;
                    }
                    statistics.addCount(outcome, 1);
                }
                if (outcome != Counter.ACCEPTED) {
                    deferredNumbers.add(contentNumber);
                }
            }
            if (connectionFailure == null) {
                client.quit();
            }
        } catch (IOException | InterruptedException ended) {
            // The generator stopped, or QUIT failed. Every transaction is already in the history.
        }
        generator.completePlan(plan, deferredNumbers);
    }

    /** Returns null on success, and otherwise the outcome of every message on this connection. */
    private @Nullable Counter connect(SmtpClient client) throws IOException {
        Counter failure;
        try {
            if (client.connect(
                    target,
                    target.getAddress().isLoopbackAddress() ? createSourceAddress() : null,
                    plan.sender().usesTls())) {
                return null;
            }
            statistics.addCount(Counter.REFUSED_CONNECTIONS, 1);
            failure = Counter.REFUSED;
        } catch (IOException exception) {
            failure = exception instanceof BindException ? Counter.NOT_OFFERED : Counter.UNANSWERED;
        }
        client.close();
        return failure;
    }

    /** Eight senders share each /24 network of 127.0.0.0/8. */
    private InetAddress createSourceAddress() throws IOException {
        int network = 256 + plan.sender().sourceIndex() / 8;
        return InetAddress.getByAddress(new byte[] {
            127,
            (byte) (network >> 8),
            (byte) network,
            (byte) (1 + plan.sender().sourceIndex() % 8)
        });
    }

    private Counter sendMessage(SmtpClient client, long contentNumber, int declaredSizeBytes, long arrivalNanos) {
        int[] mailboxes = generator.traffic.recipients().drawMailboxes(contentNumber);
        try {
            int[] accepted = client.sendEnvelope(declaredSizeBytes, mailboxes, generator.cluster.domain());
            // A message whose body was never sent cannot be in a mailbox, so it needs no record.
            if (accepted.length == 0 || !sendBody(client, contentNumber, mailboxes, accepted)) {
                return Counter.REFUSED;
            }
            statistics.recordSince(Latency.SUBMISSION, arrivalNanos);
            generator.sampleDelivery(accepted[0]);
            return Counter.ACCEPTED;
        } catch (IOException exception) {
            return Counter.UNANSWERED;
        }
    }

    /** Records the transaction in the history, and returns whether it was accepted. */
    private boolean sendBody(SmtpClient client, long contentNumber, int[] mailboxes, int[] accepted)
            throws IOException {
        long id = generator.history.allocateId();
        MessageMix.Content content = generator
                .traffic
                .mix()
                .createContent(contentNumber, plan.sender().isSpam());
        byte[] message = generator.history.createMessage(id, content.bytes());
        Transaction.Outcome outcome = Transaction.Outcome.UNANSWERED;
        try {
            client.sendBody(message);
            long bodyEndNanos = System.nanoTime();
            if (client.readReply() != 250) {
                outcome = Transaction.Outcome.REFUSED;
                return false;
            }
            outcome = Transaction.Outcome.ACCEPTED;
            statistics.recordSince(Latency.ACKNOWLEDGMENT, bodyEndNanos);
            statistics.addCount(Counter.ACCEPTED_BYTES, message.length);
            return true;
        } finally {
            generator.history.addTransaction(new Transaction(
                    id,
                    connectionId,
                    outcome,
                    mailboxes,
                    accepted,
                    message.length,
                    History.computeChecksum(message, 0),
                    content.bodyWord()));
        }
    }
}
