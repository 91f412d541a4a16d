package io.stageflow.bench.load;

import io.netty.channel.ChannelException;
import io.stageflow.bench.client.SmtpClient;
import io.stageflow.bench.history.History;
import io.stageflow.bench.history.Transaction;
import io.stageflow.bench.load.ConnectionPlanner.Attempt;
import io.stageflow.bench.load.ConnectionPlanner.Plan;
import io.stageflow.bench.load.LoadStatistics.Counter;
import io.stageflow.bench.load.LoadStatistics.Latency;
import io.stageflow.bench.mix.MessageMix;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One SMTP connection. It sends a message for each arrival that its schedule assigns to it, and hands those that were
 * not accepted back for a retry. Owned by the schedule's event loop.
 */
final class SenderConnection {
    /** One spam message in this many also names an unknown recipient. */
    private static final int UNKNOWN_RECIPIENT_INTERVAL = 10;

    private static final int[] NO_MAILBOXES = {};

    private final LoadGenerator generator;
    private final ArrivalSchedule schedule;
    private final LoadStatistics statistics;
    private final Plan plan;
    private final LoadGenerator.Target target;
    private final long connectionId;
    private final LongList arrivalTimesNanos;
    private final List<Attempt> retries = new ArrayList<>();
    private final boolean hasGoodHistory;
    private final boolean wasTargetHealthy;
    private @Nullable SmtpClient client;
    /** The outcome of all remaining messages, once the connection has failed or was refused. */
    private @Nullable Counter connectionFailure;
    /** Describes the transaction whose body awaits its reply. */
    private @Nullable Function<Transaction.Outcome, Transaction> transactionFactory;
    /** The recipients of the attempt in progress. */
    private int[] mailboxes = NO_MAILBOXES;

    private int startedCount;
    private int finishedCount;
    private boolean hasArrivals = true;
    private boolean isWaitingForServer;

    SenderConnection(LoadGenerator generator, ArrivalSchedule schedule, Plan plan, LoadGenerator.Target target) {
        this.generator = generator;
        this.schedule = schedule;
        this.statistics = generator.getStatistics();
        this.plan = plan;
        this.target = target;
        this.connectionId = generator.history.allocateId();
        this.arrivalTimesNanos = new LongArrayList(plan.attempts().size());
        this.hasGoodHistory = generator.traffic.senderHistory().hasGoodHistory(plan.sender());
        this.wasTargetHealthy = generator.isHealthy(target.nodeId());
    }

    void connect() {
        try {
            client = new SmtpClient(schedule.loop, target.address(), this::handleFailure);
        } catch (ChannelException noDescriptor) {
            connectionFailure = Counter.NOT_OFFERED;
            return;
        }
        isWaitingForServer = true;
        target.connectionCount().incrementAndGet();
        schedule.addConnection(this);
        client.connect(
                target.address().getAddress().isLoopbackAddress() ? createSourceAddress() : null,
                plan.sender().usesTls(),
                isAccepted -> {
                    if (!isAccepted) {
                        statistics.addCount(Counter.REFUSED_CONNECTIONS, 1);
                        connectionFailure = Counter.REFUSED;
                        closeClient();
                    }
                    resume();
                });
    }

    /** Returns whether the plan has a further message. */
    boolean assignArrival(long timeNanos) {
        arrivalTimesNanos.add(timeNanos);
        hasArrivals = arrivalTimesNanos.size() < plan.attempts().size();
        sendNextMessages();
        return hasArrivals;
    }

    void endArrivals() {
        hasArrivals = false;
        retries.addAll(plan.attempts()
                .subList(arrivalTimesNanos.size(), plan.attempts().size()));
        sendNextMessages();
    }

    boolean hasFailed() {
        return connectionFailure != null;
    }

    void checkTimeout(long nowNanos) {
        if (client != null) {
            client.checkTimeout(nowNanos);
        }
    }

    private void resume() {
        isWaitingForServer = false;
        sendNextMessages();
    }

    private void sendNextMessages() {
        while (!isWaitingForServer && startedCount < arrivalTimesNanos.size() && !generator.isStopped()) {
            long contentNumber = plan.attempts().get(startedCount++).contentNumber();
            int sizeBytes = generator
                    .traffic
                    .mix()
                    .estimateSizeBytes(contentNumber, plan.sender().isSpam());
            statistics.addCount(Counter.ATTEMPTED, 1);
            statistics.addCount(Counter.ATTEMPTED_SPAM, plan.sender().isSpam() ? 1 : 0);
            statistics.addCount(Counter.ATTEMPTED_BYTES, sizeBytes);
            if (connectionFailure != null) {
                finishMessage(connectionFailure, NO_MAILBOXES);
            } else {
                sendEnvelope(Objects.requireNonNull(client), contentNumber, sizeBytes);
            }
        }
        if (!isWaitingForServer && !hasArrivals && !retries.isEmpty()) {
            schedule.planner.addRetry(plan.sender(), List.copyOf(retries), System.nanoTime());
            retries.clear();
        }
        if (!isWaitingForServer && !hasArrivals && client != null) {
            isWaitingForServer = true;
            client.quit(this::closeClient);
        }
    }

    private void sendEnvelope(SmtpClient openClient, long contentNumber, int declaredSizeBytes) {
        mailboxes = generator.getRecipientSource().drawMailboxes(contentNumber);
        if (mailboxes.length == 0) {
            finishedCount++;
            return;
        }
        isWaitingForServer = true;
        int[] recipients = mailboxes;
        if (plan.sender().isSpam() && contentNumber % UNKNOWN_RECIPIENT_INTERVAL == 0) {
            recipients = Arrays.copyOf(mailboxes, mailboxes.length + 1);
            recipients[mailboxes.length] = generator.cluster.mailboxCount() + mailboxes[0];
        }
        openClient.sendEnvelope(declaredSizeBytes, recipients, generator.cluster.domain(), accepted -> {
            if (accepted.length > 0) {
                sendBody(openClient, contentNumber, accepted);
            } else {
                // A message whose body was never sent cannot be in a mailbox, so it needs no record.
                finishMessage(Counter.REFUSED, NO_MAILBOXES);
                resume();
            }
        });
    }

    private void sendBody(SmtpClient openClient, long contentNumber, int[] accepted) {
        long id = generator.history.allocateId();
        MessageMix.Content content = generator
                .traffic
                .mix()
                .createContent(contentNumber, plan.sender().isSpam());
        byte[] header = generator.history.createHeader(id);
        int sizeBytes = header.length + content.bytes().length;
        int checksum = History.computeChecksum(header, content.bytes());
        String bodyWord = content.bodyWord();
        transactionFactory = outcome ->
                new Transaction(id, connectionId, outcome, mailboxes, accepted, sizeBytes, checksum, bodyWord);
        openClient.sendBody(header, content.stuffedBytes(), code -> {
            Transaction transaction =
                    recordOutcome(code == 250 ? Transaction.Outcome.ACCEPTED : Transaction.Outcome.REFUSED);
            if (code == 250) {
                recordAcceptance(openClient.getBodyEndNanos(), sizeBytes);
                generator.completeMessage(plan.sender(), Objects.requireNonNull(transaction));
                finishMessage(Counter.ACCEPTED, accepted);
            } else {
                finishMessage(Counter.REFUSED, NO_MAILBOXES);
            }
            resume();
        });
    }

    private void recordAcceptance(long bodyEndNanos, int sizeBytes) {
        statistics.recordSince(Latency.ACKNOWLEDGMENT, bodyEndNanos);
        if (isTargetHealthy()) {
            statistics.recordSince(Latency.HEALTHY_ACKNOWLEDGMENT, bodyEndNanos);
        }
        statistics.recordSince(Latency.SUBMISSION, arrivalTimesNanos.getLong(finishedCount));
        statistics.addCount(Counter.ACCEPTED_BYTES, sizeBytes);
        statistics.addCount(Counter.ACCEPTED_SPAM, plan.sender().isSpam() ? 1 : 0);
    }

    private @Nullable Transaction recordOutcome(Transaction.Outcome outcome) {
        if (transactionFactory == null) {
            return null;
        }
        Transaction transaction = transactionFactory.apply(outcome);
        transactionFactory = null;
        generator.history.addTransaction(transaction);
        return transaction;
    }

    private void finishMessage(Counter outcome, int[] accepted) {
        generator.getRecipientSource().recordOutcome(mailboxes, accepted);
        mailboxes = NO_MAILBOXES;
        generator.countOutcome(outcome, isTargetHealthy());
        Attempt attempt = plan.attempts().get(finishedCount++);
        int acceptedCount = outcome == Counter.ACCEPTED ? 1 : 0;
        if (acceptedCount == 0) {
            retries.add(new Attempt(attempt.contentNumber(), attempt.attemptNumber() + 1));
        }
        if (plan.sender().isSpam() || attempt.attemptNumber() > 2) {
            return;
        }
        boolean isFirst = attempt.attemptNumber() == 1;
        statistics.addCount(isFirst ? Counter.FIRST_ATTEMPTS : Counter.SECOND_ATTEMPTS, 1);
        statistics.addCount(
                isFirst ? Counter.FIRST_ATTEMPTS_ACCEPTED : Counter.SECOND_ATTEMPTS_ACCEPTED, acceptedCount);
        if (isFirst && hasGoodHistory) {
            statistics.addCount(Counter.GOOD_HISTORY_ATTEMPTS, 1);
            statistics.addCount(Counter.GOOD_HISTORY_ATTEMPTS_ACCEPTED, acceptedCount);
        }
    }

    private boolean isTargetHealthy() {
        return wasTargetHealthy && generator.isHealthy(target.nodeId());
    }

    private void handleFailure(Throwable cause) {
        // Netty reports EADDRNOTAVAIL, the lack of a local port, only in the message.
        Counter failure = String.valueOf(cause.getMessage()).contains("assign requested address")
                ? Counter.NOT_OFFERED
                : cause instanceof SmtpClient.RefusedException ? Counter.REFUSED : Counter.UNANSWERED;
        connectionFailure = failure;
        recordOutcome(Transaction.Outcome.UNANSWERED);
        if (finishedCount < startedCount) {
            finishMessage(failure, NO_MAILBOXES);
        }
        closeClient();
        resume();
    }

    private void closeClient() {
        Objects.requireNonNull(client).close();
        client = null;
        target.connectionCount().decrementAndGet();
        schedule.removeConnection(this);
    }

    private InetAddress createSourceAddress() {
        int address = plan.sender().address();
        try {
            return InetAddress.getByAddress(
                    new byte[] {127, (byte) (address >> 16), (byte) (address >> 8), (byte) address});
        } catch (UnknownHostException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
