package io.stageflow.mail.forward;

import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.FilterClient;
import io.stageflow.mail.proto.FilterCommand;
import io.stageflow.mail.proto.FilterQuery;
import io.stageflow.mail.proto.FilterReply;
import io.stageflow.mail.proto.MailboxCommand;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.OutboundMessage;
import io.stageflow.mail.proto.StoredMessage;
import jakarta.mail.MessagingException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the outbound mail of the partitions that this node leads. A pass takes one batch of each key that has due
 * messages, so no key delays the others for long. It claims nothing without a connection, so all mail is due as soon as
 * a smarthost returns.
 */
public final class OutboundSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutboundSender.class);
    private static final Duration PASS_INTERVAL = Duration.ofMillis(500);
    private static final Duration RECONNECT_DELAY = Duration.ofSeconds(5);
    private static final int MAX_CONNECTION_COUNT = 4;

    private final Smarthost smarthost;
    private final KeyDirectory keys;
    private final KeyedClient keyedClient;
    private final BodyReader bodyReader;
    private final InstantSource clock;
    private final Queue<SmarthostConnection> idleConnections = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isFailing = new AtomicBoolean();
    private final LongAdder sentCount = new LongAdder();
    private final LongAdder deferredCount = new LongAdder();
    private final LongAdder refusedCount = new LongAdder();
    private volatile boolean hasPassFailed;
    private volatile long waitingKeyCount;

    public OutboundSender(
            Smarthost smarthost,
            KeyDirectory keys,
            KeyedClient keyedClient,
            BodyReader bodyReader,
            InstantSource clock,
            Metrics metrics) {
        this.smarthost = smarthost;
        this.keys = keys;
        this.keyedClient = keyedClient;
        this.bodyReader = bodyReader;
        this.clock = clock;
        String description = "Attempts to pass a message to the smarthost";
        metrics.registerCounter("outbound_attempts", description, sentCount::doubleValue, "result", "sent");
        metrics.registerCounter("outbound_attempts", description, deferredCount::doubleValue, "result", "deferred");
        metrics.registerCounter("outbound_attempts", description, refusedCount::doubleValue, "result", "refused");
        metrics.registerGauge(
                "outbound_waiting_keys",
                "Mailboxes and external alias targets with unsent mail, in the partitions that this node leads",
                () -> (double) waitingKeyCount);
        metrics.registerGauge(
                "outbound_failing", "1 if the last connection to the smarthost failed", () -> isFailing.get() ? 1 : 0);
    }

    public void start() {
        Thread.ofVirtual().name("outbound").start(() -> {
            while (true) {
                long startNanos = System.nanoTime();
                if (!runPass()) {
                    // Keys whose messages are not due still cost a read each, so those passes get a tenth of the time.
                    LockSupport.parkNanos(Math.max(
                            (hasPassFailed ? RECONNECT_DELAY : PASS_INTERVAL).toNanos(),
                            hasPassFailed
                                    ? 0
                                    : Math.min(RECONNECT_DELAY.toNanos(), 9 * (System.nanoTime() - startNanos))));
                }
            }
        });
    }

    /** Returns whether another pass should follow at once. Otherwise the connections are closed. */
    public boolean runPass() {
        hasPassFailed = false;
        List<Boolean> results = List.of();
        try {
            results = Stream.iterate(
                            keys.listMarkedKeys(Filters.OUTBOUND_MARK, null).join(),
                            page -> !page.isEmpty(),
                            page -> keys.listMarkedKeys(Filters.OUTBOUND_MARK, page.getLast())
                                    .join())
                    .flatMap(List::stream)
                    .gather(Gatherers.mapConcurrent(MAX_CONNECTION_COUNT, key -> !hasPassFailed && trySendBatch(key)))
                    .toList();
            waitingKeyCount = results.size();
        } catch (RuntimeException failure) {
            LOGGER.debug("Outbound mail waits for the next pass", failure);
        }
        if (results.contains(true) && !hasPassFailed) {
            return true;
        }
        Stream.generate(idleConnections::poll)
                .takeWhile(connection -> connection != null)
                .forEach(OutboundSender::closeConnection);
        return false;
    }

    /** Returns whether {@code key} had due messages. */
    private boolean trySendBatch(String key) {
        SmarthostConnection connection = null;
        try {
            if (!hasDueMessage(key)) {
                return false;
            }
            connection = idleConnections.poll();
            if (connection == null || !connection.isConnected()) {
                connection = SmarthostConnection.openConnection(smarthost);
            }
            if (isFailing.getAndSet(false)) {
                LOGGER.info("smarthost={} is available", smarthost);
            }
            boolean hasMessages = sendBatch(key, connection);
            idleConnections.add(connection);
            return hasMessages;
        } catch (MessagingException | IOException failure) {
            hasPassFailed = true;
            if (!isFailing.getAndSet(true)) {
                LOGGER.warn("Outbound mail waits, because smarthost={} fails: {}", smarthost, failure.toString());
            }
        } catch (RuntimeException failure) {
            LOGGER.debug("The outbound mail of a key waits for a partition or a body", failure);
        }
        if (connection != null) {
            closeConnection(connection);
        }
        return false;
    }

    private boolean hasDueMessage(String key) {
        FilterQuery.Builder query =
                FilterQuery.newBuilder().setDueEpochSeconds(clock.instant().getEpochSecond());
        byte[] reply = keyedClient
                .runStaleQuery(key, FilterClient.createQuery(query).build().toByteArray())
                .join();
        return Codec.decodeTrusted(MailboxReply::parseFrom, reply).getFilter().getHasOutbound();
    }

    private boolean sendBatch(String key, SmarthostConnection connection) throws MessagingException, IOException {
        List<OutboundMessage> messages = executeCommand(
                        key, FilterCommand.newBuilder().setClaimOutbound(true))
                .getOutboundList();
        FilterCommand.Completion.Builder completion = FilterCommand.Completion.newBuilder();
        try {
            for (OutboundMessage message : messages) {
                sendMessage(key, message, connection, completion);
            }
        } finally {
            if (completion.getSentCount() + completion.getRefusedCount() > 0) {
                executeCommand(key, FilterCommand.newBuilder().setCompleteOutbound(completion));
            }
        }
        return !messages.isEmpty();
    }

    private FilterReply executeCommand(String key, FilterCommand.Builder command) {
        byte[] encoded = MailboxCommand.newBuilder()
                .setFilter(command)
                .setEpochSeconds(clock.instant().getEpochSecond())
                .build()
                .toByteArray();
        return Codec.decodeTrusted(
                        MailboxReply::parseFrom,
                        keyedClient.executeCommand(key, encoded).join())
                .getFilter();
    }

    private void sendMessage(
            String key,
            OutboundMessage message,
            SmarthostConnection connection,
            FilterCommand.Completion.Builder completion)
            throws MessagingException, IOException {
        OutboundMessage id = OutboundMessage.newBuilder()
                .setDueEpochSeconds(message.getDueEpochSeconds())
                .setNumber(message.getNumber())
                .build();
        int code;
        try (InputStream content = openContent(message)) {
            code = connection.sendContent(message.getReversePath(), message.getRecipient(), content);
        } catch (RuntimeException failure) {
            if (UnavailableException.isPermanentLoss(failure)) {
                LOGGER.error("An outbound message of key={} has no copy left", key);
                completion.addRefused(id);
            }
            throw failure;
        }
        if (SmarthostConnection.isPositive(code)) {
            sentCount.increment();
            completion.addSent(id);
            return;
        }
        // An alias has no mailbox that could keep the message.
        boolean isFinal = code / 100 == 5 && !Filters.isForwardKey(key);
        (code / 100 == 5 ? refusedCount : deferredCount).increment();
        if (isFinal) {
            completion.addRefused(id);
        }
        LOGGER.warn(
                "smarthost={} has not accepted a message of key={}, which {}: {}",
                smarthost,
                key,
                isFinal ? "is not sent" : "stays queued",
                connection.getLastServerResponse().strip());
        connection.resetTransaction();
    }

    /** Omits the body's first line, the Return-Path, which only the last server adds (RFC 5321 4.4). */
    private InputStream openContent(OutboundMessage message) throws IOException {
        if (message.getStoredMessage().isEmpty()) {
            return message.getContent().newInput();
        }
        StoredMessage stored = StoredMessage.parseFrom(message.getStoredMessage());
        InputStream body = bodyReader
                .openBody(StoredMessages.getBodyReference(stored), Priority.CATCH_UP)
                .join()
                .openStream();
        int character;
        do {
            character = body.read();
        } while (character >= 0 && character != '\n');
        return new SequenceInputStream(
                message.getAddedHeader().concat(stored.getHeaderPrefix()).newInput(), body);
    }

    private static void closeConnection(SmarthostConnection connection) {
        try {
            connection.close();
        } catch (MessagingException failure) {
            LOGGER.debug("Cannot end a connection to the smarthost: {}", failure.toString());
        }
    }
}
