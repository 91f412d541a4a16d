package io.stageflow.mail.search;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.DeferredClient;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.IndexAnswer;
import io.stageflow.mail.proto.IndexHits;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Merges the members' hits, and scans the messages that they name as candidates or do not cover. */
public final class IndexedMailSearch implements MailSearch {
    /** A search has up to two batches of bodies in flight. */
    private static final int READ_BATCH_SIZE = 16;

    /** The last read may exceed it by one chunk. */
    private static final int MAX_PENDING_BYTES = 1 << 20;

    private record PendingScan(MailSearch.Candidate candidate, CompletableFuture<Body> body) {}

    private final DeferredClient index;
    private final BodyReader bodyReader;

    public IndexedMailSearch(DeferredClient index, BodyReader bodyReader) {
        this.index = index;
        this.bodyReader = bodyReader;
    }

    @Override
    public List<SequenceBitmap> findMatches(
            String mailbox, List<TextCondition> conditions, long lastSequence, MailSearch.CandidateSource source) {
        IndexQuery query = IndexQuery.newBuilder()
                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .addAllConditions(conditions.stream()
                        .map(CompiledCondition::encodeCondition)
                        .toList())
                .build();
        List<SequenceBitmap> matches =
                conditions.stream().map(_ -> new SequenceBitmap()).toList();
        try {
            SequenceSet uncovered = SequenceSets.createRange(1, Math.min(lastSequence, Long.MAX_VALUE - 1) + 1);
            SequenceBitmap candidates = new SequenceBitmap();
            for (DeferredStore.Answer answer :
                    index.runQuery(mailbox, query.toByteArray(), lastSequence).join()) {
                uncovered = SequenceSets.computeDifference(uncovered, answer.coverage());
                List<IndexHits> hits = IndexAnswer.parseFrom(answer.value()).getHitsList();
                for (int conditionIndex = 0; conditionIndex < hits.size(); conditionIndex++) {
                    IndexHits conditionHits = hits.get(conditionIndex);
                    matches.get(conditionIndex).addEncoded(conditionHits.getMatches());
                    candidates.addEncoded(conditionHits.getCandidates());
                }
            }
            SequenceSet undecided = new SequenceSet();
            Arrays.stream(candidates.toArray()).forEach(undecided::add);
            undecided.addAll(uncovered);
            if (!undecided.isEmpty() && !conditions.isEmpty()) {
                scanMessages(source, undecided, query, matches);
            }
        } catch (IOException failure) {
            throw new UnavailableException("a message could not be scanned: " + failure.getMessage());
        } catch (CompletionException failure) {
            throw failure.getCause() instanceof UnavailableException unavailable ? unavailable : failure;
        }
        return matches;
    }

    /** Whether a member's index covers the output {@code sequence} of {@code mailbox}. Blocks. */
    public boolean isIndexed(String mailbox, long sequence) {
        IndexQuery query = IndexQuery.newBuilder()
                .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                .build();
        return index.runQuery(mailbox, query.toByteArray(), sequence).join().stream()
                .anyMatch(answer -> answer.coverage().contains(sequence));
    }

    private void scanMessages(
            MailSearch.CandidateSource source, SequenceSet sequences, IndexQuery query, List<SequenceBitmap> matches)
            throws IOException {
        Iterator<MailSearch.Candidate> candidates = source.listCandidates(sequences);
        List<CompiledCondition> conditions = query.getConditionsList().stream()
                .map(CompiledCondition::compileCondition)
                .toList();
        ArrayDeque<PendingScan> pendingScans = new ArrayDeque<>();
        long pendingBytes = 0;
        while (candidates.hasNext() || !pendingScans.isEmpty()) {
            // Reads that start together share a request.
            int readCount = pendingScans.size() > READ_BATCH_SIZE ? 0 : READ_BATCH_SIZE;
            for (; readCount > 0 && pendingBytes < MAX_PENDING_BYTES && candidates.hasNext(); readCount--) {
                MailSearch.Candidate candidate = candidates.next();
                pendingBytes += Math.min(candidate.sizeBytes(), Body.CHUNK_SIZE_BYTES);
                pendingScans.add(
                        new PendingScan(candidate, bodyReader.openBody(candidate.body(), Priority.INTERACTIVE)));
            }
            PendingScan scan = pendingScans.remove();
            scanMessage(conditions, scan, source).stream()
                    .forEach(conditionIndex ->
                            matches.get(conditionIndex).add(scan.candidate().sequence()));
            pendingBytes -= Math.min(scan.candidate().sizeBytes(), Body.CHUNK_SIZE_BYTES);
            TimeSlice.yieldIfExpired();
        }
    }

    private static BitSet scanMessage(
            List<CompiledCondition> conditions, PendingScan scan, MailSearch.CandidateSource source)
            throws IOException {
        byte[] headerPrefix = scan.candidate().headerPrefix();
        try {
            return MessageScanner.scanMessage(
                    conditions, headerPrefix, scan.body().join());
        } catch (CompletionException | UnavailableException failure) {
            if (!UnavailableException.isPermanentLoss(failure)) {
                throw failure;
            }
            source.onMissingBody(scan.candidate());
            return MessageScanner.scanMessage(conditions, headerPrefix, Body.wrap(new byte[0]));
        }
    }
}
