package io.stageflow.mail.learn;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.mail.learn.LearningRules.Label;
import io.stageflow.mail.mailbox.MailboxException;
import io.stageflow.mail.mailbox.StoredMessages;
import io.stageflow.mail.mailbox.client.MailboxClient;
import io.stageflow.mail.proto.MailboxChange;
import io.stageflow.mail.proto.MailboxReply;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.scanner.RspamdController;
import java.io.IOException;
import java.net.ConnectException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the change feed while this node has the {@link CursorLease}. It learns only messages that still have the UID
 * of the change, so a repeated change cannot undo a later move. Rspamd itself ignores a message that it knows.
 */
public final class RspamdLearner {
    private static final Logger LOGGER = LoggerFactory.getLogger(RspamdLearner.class);

    /** Rspamd may fail for one message, and its body may be lost. */
    private static final int MAX_ATTEMPT_COUNT = 4;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);
    private static final Duration PAGE_INTERVAL = Duration.ofSeconds(2);
    private static final int MIN_BACKLOG_COUNT = 500;

    private final RspamdController rspamd;
    private final LearningRules rules;
    private final GraphRuntime<?> runtime;
    private final CursorLease lease;
    private final LongAdder spamCount = new LongAdder();
    private final LongAdder hamCount = new LongAdder();
    private final LongAdder declinedCount = new LongAdder();
    private final LongAdder failedCount = new LongAdder();
    private final LongAdder gapCount = new LongAdder();
    private boolean hasBacklog;

    public RspamdLearner(
            RspamdController rspamd,
            LearningRules rules,
            GraphRuntime<?> runtime,
            AccountRegistry registry,
            Metrics metrics) {
        this.rspamd = rspamd;
        this.rules = rules;
        this.runtime = runtime;
        this.lease = new CursorLease(
                registry, System::nanoTime, ThreadLocalRandom.current().nextLong() | 1);
        String name = "rspamd_learner_messages";
        String description = "Messages that users moved into or out of Junk";
        metrics.registerCounter(name, description, spamCount::doubleValue, "result", "spam");
        metrics.registerCounter(name, description, hamCount::doubleValue, "result", "ham");
        metrics.registerCounter(name, description, declinedCount::doubleValue, "result", "declined");
        metrics.registerCounter(name, description, failedCount::doubleValue, "result", "failed");
        metrics.registerCounter("rspamd_learner_gaps", "Pages of the change feed with a gap", gapCount::doubleValue);
    }

    public void start() {
        Thread.ofVirtual().name("rspamd-learner").start(() -> {
            while (true) {
                try {
                    Optional<String> cursor = lease.tryAcquire();
                    if (cursor.isPresent()) {
                        followFeed(cursor.get());
                    }
                } catch (ConnectException failure) {
                    LOGGER.warn("Learning waits for {}: {}", rspamd, failure.getMessage());
                    // A node with another Rspamd can take over meanwhile.
                    LockSupport.parkNanos(CursorLease.TIMEOUT.multipliedBy(2).toNanos());
                } catch (RuntimeException failure) {
                    LOGGER.info("Learning waits for the cluster: {}", failure.toString());
                }
                LockSupport.parkNanos(CursorLease.RENEWAL_INTERVAL.toNanos());
            }
        });
    }

    /** Returns when another node has the lease. */
    private void followFeed(String storedCursor) throws ConnectException {
        String cursor = storedCursor;
        if (cursor.isEmpty()) {
            runtime.getChangeFeed().startRecording().join();
            cursor = runtime.getChangeFeed().createCursor().join();
            if (!lease.renewLease(cursor)) {
                return;
            }
            LOGGER.info("Learning starts with {}", rspamd);
        }
        while (lease.renewIfDue(cursor)) {
            ChangeFeed.Page page = readPage(cursor);
            for (ChangeFeed.Change change : page.changes()) {
                if (!learnChange(change, cursor)) {
                    return;
                }
            }
            if (!page.gaps().isEmpty()) {
                gapCount.increment();
                LOGGER.warn("Rspamd may have missed moves, because the change feed has gaps={}", page.gaps());
            }
            cursor = page.cursor();
        }
    }

    private ChangeFeed.Page readPage(String cursor) {
        // Pages are then large, and a busy cluster gets few queries.
        LockSupport.parkNanos(hasBacklog ? 0 : PAGE_INTERVAL.toNanos());
        try {
            ChangeFeed.Page page =
                    runtime.getChangeFeed().readChanges(cursor, Duration.ZERO).join();
            hasBacklog = page.changes().size() >= MIN_BACKLOG_COUNT;
            return page;
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof ChangeFeed.StoppedException) {
                runtime.getChangeFeed().startRecording().join();
            }
            throw failure;
        }
    }

    /** Returns false if another node has the lease. {@code cursor} precedes the change. */
    private boolean learnChange(ChangeFeed.Change encodedChange, String cursor) throws ConnectException {
        MailboxChange change = Codec.decodeTrusted(MailboxChange::parseFrom, encodedChange.value());
        MailboxClient client = new MailboxClient(runtime.getKeyedClient(), encodedChange.key());
        Label label = rules.selectLabel(change, client::readCatalog);
        if (label == Label.NONE) {
            return true;
        }
        for (StoredMessage message : readMessages(client, change.getMessages())) {
            if (!lease.renewIfDue(cursor)) {
                return false;
            }
            learnMessage(message, label == Label.SPAM, cursor).increment();
        }
        return lease.renewIfDue(cursor);
    }

    private static List<StoredMessage> readMessages(MailboxClient client, MailboxChange.Messages messages) {
        try {
            MailboxReply reply = client.readMessages(messages.getFolderId(), messages.getUidsList());
            return reply.getUidValidity() == messages.getUidValidity() ? reply.getMessagesList() : List.of();
        } catch (MailboxException rejection) {
            if (rejection.getStatus() == MailboxReply.Status.NO_SUCH_FOLDER) {
                return List.of();
            }
            throw rejection;
        }
    }

    /** Returns the counter of the result. */
    private LongAdder learnMessage(StoredMessage message, boolean isSpam, String cursor) throws ConnectException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                Body body = runtime.getBodyReader()
                        .openBody(StoredMessages.getBodyReference(message), Priority.CATCH_UP)
                        .join();
                return !rspamd.learnMessage(body, isSpam) ? declinedCount : isSpam ? spamCount : hamCount;
            } catch (ConnectException failure) {
                throw failure;
            } catch (IOException | CompletionException failure) {
                if (attemptCount == MAX_ATTEMPT_COUNT || failure.getCause() instanceof BodyReclaimedException) {
                    LOGGER.warn("A message is not learned: {}", failure.toString());
                    return failedCount;
                }
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
                // Otherwise each node in turn would lose the lease at this message.
                lease.renewIfDue(cursor);
            }
        }
    }
}
