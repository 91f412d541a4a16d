package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Merges the members' hits, searches the summaries or bodies of the messages that they lack, and scans candidates. */
public final class IndexedMailSearch implements MailSearch {
    private static final int SUMMARY_BATCH_SIZE = 1024;

    private final DeferredClient index;
    private final CandidateReader reader;

    public IndexedMailSearch(DeferredClient index, BodyReader bodyReader) {
        this.index = index;
        this.reader = new CandidateReader(bodyReader);
    }

    @Override
    public StartedSearch startSearch(String mailbox, List<TextCondition> conditions, long lastSequence) {
        IndexQuery query = createQuery(conditions);
        var answers = index.runQuery(mailbox, query.toByteArray(), lastSequence);
        return source -> {
            try {
                return new Search(mailbox, query, source).findMatches(TimeSlice.awaitResult(answers), lastSequence);
            } catch (IOException failure) {
                throw new UnavailableException("a message could not be scanned: " + failure.getMessage());
            } catch (CompletionException failure) {
                throw failure.getCause() instanceof UnavailableException unavailable ? unavailable : failure;
            }
        };
    }

    /** Whether a member's index covers the output {@code sequence} of {@code mailbox}. Blocks. */
    public boolean isIndexed(String mailbox, long sequence) {
        return index.runQuery(mailbox, createQuery(List.of()).toByteArray(), sequence).join().stream()
                .anyMatch(answer -> answer.coverage().contains(sequence));
    }

    private static IndexQuery createQuery(List<TextCondition> conditions) {
        return IndexQuery.newBuilder()
                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .addAllConditions(conditions.stream()
                        .map(CompiledCondition::encodeCondition)
                        .toList())
                .build();
    }

    private final class Search {
        private final String mailbox;
        private final IndexQuery query;
        private final MailSearch.CandidateSource source;
        private final QueryHits hits;
        private @Nullable EarlyIndexer indexer;

        Search(String mailbox, IndexQuery query, MailSearch.CandidateSource source) {
            this.mailbox = mailbox;
            this.query = query;
            this.source = source;
            this.hits = new QueryHits(query);
        }

        List<SequenceBitmap> findMatches(List<DeferredStore.Answer> answers, long lastSequence) throws IOException {
            SequenceSet unindexed = SequenceSets.createRange(1, Math.min(lastSequence, Long.MAX_VALUE - 1) + 1);
            for (DeferredStore.Answer answer : answers) {
                unindexed = SequenceSets.computeDifference(unindexed, answer.coverage());
                hits.addAnswer(IndexAnswer.parseFrom(answer.value()));
            }
            unindexed = SequenceSets.computeDifference(
                    unindexed, hits.indexedSequences().toSequenceSet());
            if (!unindexed.isEmpty()) {
                searchUnindexed(
                        source.listCandidates(unindexed),
                        answers.isEmpty() ? null : answers.getFirst().partition());
            }
            SequenceSet candidates = new SequenceSet();
            hits.candidates().forEach(bitmap -> candidates.addAll(bitmap.toSequenceSet()));
            if (!candidates.isEmpty()) {
                scanMessages(source.listCandidates(candidates));
            }
            return hits.matches();
        }

        /** {@code partition} is null if no index has answered. */
        private void searchUnindexed(
                Iterator<MailSearch.Candidate> messages, DeferredStore.@Nullable Partition partition)
                throws IOException {
            // Only the newest messages have summaries.
            boolean mayHaveSummaries = true;
            while (messages.hasNext()) {
                List<MailSearch.Candidate> batch = new ArrayList<>();
                while (batch.size() < (mayHaveSummaries ? SUMMARY_BATCH_SIZE : EarlyIndexer.MAX_MESSAGE_COUNT)
                        && messages.hasNext()) {
                    batch.add(messages.next());
                }
                mayHaveSummaries = mayHaveSummaries && searchSummaries(batch);
                for (int start = 0; start < batch.size(); start += EarlyIndexer.MAX_MESSAGE_COUNT) {
                    searchBodies(
                            batch.subList(start, Math.min(batch.size(), start + EarlyIndexer.MAX_MESSAGE_COUNT)),
                            partition);
                }
            }
        }

        /** Removes the {@code messages} that have a summary, and returns whether there were any. */
        private boolean searchSummaries(List<MailSearch.Candidate> messages) throws IOException {
            DeferredStore.Answer answer = TimeSlice.awaitResult(index.querySummaries(
                    mailbox,
                    query.toByteArray(),
                    messages.stream()
                            .map(message -> IndexOutputs.createOutput(mailbox, message))
                            .toList()));
            hits.addAnswer(IndexAnswer.parseFrom(answer.value()));
            return messages.removeIf(message -> answer.coverage().contains(message.sequence()));
        }

        private void searchBodies(List<MailSearch.Candidate> batch, DeferredStore.@Nullable Partition partition)
                throws IOException {
            // The index stage must see each fallback, because its observer lists them.
            if (partition == null
                    || batch.size() < EarlyIndexer.MIN_MESSAGE_COUNT
                    || batch.stream()
                            .anyMatch(message ->
                                    FallbackVerdict.isFallback(ByteString.copyFrom(message.headerPrefix())))) {
                scanMessages(batch.iterator());
            } else {
                getIndexer(partition).indexMessages(batch);
            }
        }

        private EarlyIndexer getIndexer(DeferredStore.Partition partition) {
            if (indexer == null) {
                indexer = new EarlyIndexer(reader, partition.partitionId(), mailbox, (sequences, results) -> {
                    index.storeEarlyResults(partition, sequences, results);
                    MailboxQuery rangeQuery = new MailboxQuery(
                            partition.partitionId(),
                            mailbox,
                            query,
                            /* listsMessages= */ false,
                            hits,
                            new SequenceSet());
                    for (DeferredStore.Result result : results) {
                        rangeQuery.searchRange(new RangeReader(result.value(), new SequenceSet()));
                    }
                });
            }
            return indexer;
        }

        private void scanMessages(Iterator<MailSearch.Candidate> messages) throws IOException {
            List<CompiledCondition> conditions = CompiledCondition.compileConditions(query);
            reader.visitCandidates(
                    messages,
                    (message, body) -> scanMessage(conditions, message, body).stream()
                            .forEach(conditionIndex ->
                                    hits.matches().get(conditionIndex).add(message.sequence())));
        }

        private BitSet scanMessage(
                List<CompiledCondition> conditions, MailSearch.Candidate message, CompletableFuture<Body> body)
                throws IOException {
            try {
                return MessageScanner.scanMessage(conditions, message, TimeSlice.awaitResult(body));
            } catch (CompletionException | UnavailableException failure) {
                if (!UnavailableException.isPermanentLoss(failure)) {
                    throw failure;
                }
                source.onMissingBody(message);
                return MessageScanner.scanMessage(conditions, message, Body.wrap(new byte[0]));
            }
        }
    }
}
