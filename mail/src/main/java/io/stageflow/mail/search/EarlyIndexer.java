package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyUnreadableException;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.net.TimeSlice;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Inverts messages that a search finds unindexed. The ranges answer that search and then go to the index, so the search
 * adds nothing to the work that was due anyway (journal/search-backlog.md). Blocks, and is not thread-safe.
 */
final class EarlyIndexer {
    /** Fewer messages are scanned instead, because a store merges short ranges at several times the cost. */
    static final int MIN_MESSAGE_COUNT = 32;

    static final int MAX_MESSAGE_COUNT = 256;
    private static final int MAX_RANGE_BYTES = 2 << 20;

    interface RangeConsumer {
        void acceptRange(SequenceSet sequences, List<DeferredStore.Result> results) throws IOException;
    }

    private final CandidateReader reader;
    private final String mailbox;
    private final RangeConsumer consumer;
    private final RangeBuilder builder = new RangeBuilder();
    private SequenceSet rangeSequences = new SequenceSet();

    EarlyIndexer(CandidateReader reader, int partitionId, String mailbox, RangeConsumer consumer) {
        this.reader = reader;
        this.mailbox = mailbox;
        this.consumer = consumer;
        builder.startRange(partitionId);
    }

    /** Passes up to {@link #MAX_MESSAGE_COUNT} {@code messages} to the consumer, in one or more ranges. */
    void indexMessages(List<MailSearch.Candidate> messages) throws IOException {
        // Copies of a message share its sequence.
        Map<Long, MailSearch.Candidate> messagesBySequence = new TreeMap<>();
        messages.forEach(message -> messagesBySequence.put(message.sequence(), message));
        reader.visitCandidates(messagesBySequence.values().iterator(), this::addMessage);
        finishRange();
    }

    /** A message that cannot be analyzed becomes a candidate, whose scan reports the failure. */
    private void addMessage(MailSearch.Candidate message, CompletableFuture<Body> body) throws IOException {
        if (!rangeSequences.isEmpty() && builder.getSizeBytes() >= MAX_RANGE_BYTES) {
            finishRange();
        }
        KeyedOutput output = IndexOutputs.createOutput(mailbox, message);
        try {
            builder.addMessage(output, TimeSlice.awaitResult(body));
        } catch (CompletionException | UnavailableException failure) {
            if (!BodyUnreadableException.isUnreadableOrLost(failure)) {
                throw failure;
            }
            builder.addUnanalyzed(output);
        } catch (RuntimeException _) {
            builder.addUnanalyzed(output);
        }
        rangeSequences.add(message.sequence());
    }

    private void finishRange() throws IOException {
        consumer.acceptRange(rangeSequences, builder.finishRange());
        rangeSequences = new SequenceSet();
    }
}
