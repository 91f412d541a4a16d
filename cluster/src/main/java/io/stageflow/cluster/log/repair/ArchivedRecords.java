package io.stageflow.cluster.log.repair;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.store.LogContext;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** What the archive has of some sequences of a stream. */
record ArchivedRecords(Map<Long, RecordArchive.Summary> records, SequenceSet erased) {
    /**
     * Must follow the holders' listing of {@code sequences}, so that each record is in one of the two. Fails if the
     * archive lacks an evicted one. Runs on the event loop.
     */
    static CompletableFuture<ArchivedRecords> readRecords(
            LogContext context, StoredStream stream, SequenceSet sequences) {
        ArchivedRecords found = new ArchivedRecords(new TreeMap<>(), new SequenceSet());
        SequenceSet remaining = sequences.copy();
        if (remaining.isEmpty()) {
            return CompletableFuture.completedFuture(found);
        }
        return Futures.repeatWhileTrue(
                        context.environment(),
                        () -> readBlock(context, stream, remaining).thenApply(block -> {
                            SequenceSet lacking = listLackingSequences(stream, block, remaining);
                            if (!lacking.isEmpty()) {
                                throw new UnavailableException(
                                        "the archive lacks the evicted sequences=%s of streamId=%s; run `archive verify`"
                                                .formatted(lacking.getRange(0), stream.streamId));
                            }
                            block.records().forEach((sequence, summary) -> {
                                if (remaining.contains(sequence)) {
                                    found.records.put(sequence, summary);
                                }
                            });
                            found.erased.addAll(SequenceSets.computeIntersection(block.erased(), remaining));
                            remaining.removeRange(0, block.endSequence());
                            return !remaining.isEmpty();
                        }))
                .thenApply(_ -> found);
    }

    private static CompletableFuture<RecordArchive.Block> readBlock(
            LogContext context, StoredStream stream, SequenceSet sequences) {
        long sequence = sequences.getRange(0).start();
        RecordArchive.Block cached = stream.archivedBlock;
        if (cached != null
                && sequence >= cached.startSequence()
                && sequence < cached.endSequence()
                && listLackingSequences(stream, cached, sequences).isEmpty()) {
            return CompletableFuture.completedFuture(cached);
        }
        boolean hasEvicted =
                !SequenceSets.computeIntersection(stream.evicted, sequences).isEmpty();
        return context.archiveTier()
                .getArchive()
                .readBlock(new MessageId(stream.streamId, sequence), hasEvicted)
                .thenApply(block -> {
                    stream.archivedBlock = block;
                    return block;
                });
    }

    private static SequenceSet listLackingSequences(
            StoredStream stream, RecordArchive.Block block, SequenceSet sequences) {
        SequenceSet known = new SequenceSet();
        block.records().keySet().forEach(known::add);
        known.addAll(block.erased());
        known.addAll(block.abandoned());
        known.addRange(block.endSequence(), Long.MAX_VALUE);
        return SequenceSets.computeDifference(SequenceSets.computeIntersection(stream.evicted, sequences), known);
    }
}
