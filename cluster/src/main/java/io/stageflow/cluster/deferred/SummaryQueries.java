package io.stageflow.cluster.deferred;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.proto.RangeOutput;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.proto.SummaryQueryRequest;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.util.SequenceSet;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Sends and serves the queries about unprocessed outputs, whose summaries the partition's leader has. A summary belongs
 * to a body, so the answer depends on neither the leader's replica nor its term. Owned by the event loop.
 *
 * <p>The queries of a key and its unprocessed outputs both grow with its rate, so reading their bodies would cost the
 * square of that rate. See journal/hot-partition.md.
 */
final class SummaryQueries {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final DeferredContext context;
    private final RaftGroups groups;
    private final QueryExecutor executor;
    private long answeredCount;

    SummaryQueries(DeferredContext context, RaftGroups groups, QueryExecutor executor) {
        this.context = context;
        this.groups = groups;
        this.executor = executor;
        context.environment()
                .getMetrics()
                .registerCounter(
                        "deferred_queried_summaries",
                        "Unprocessed outputs that a query found as summaries, and did not have to read.",
                        () -> (double) answeredCount,
                        "stage",
                        context.vertex().name());
    }

    /** Never fails. */
    CompletableFuture<DeferredStore.Answer> sendQuery(String key, byte[] query, List<RangeOutput> outputs) {
        int partitionId = context.membership().getMap().findPartitionId(key);
        int leaderId = groups.getLeaderHint(partitionId);
        if (!context.recordPush().usesSummaries() || context.membership().isSuspected(leaderId)) {
            return CompletableFuture.completedFuture(DeferredStore.Answer.createEmpty());
        }
        SummaryQueryRequest request = SummaryQueryRequest.newBuilder()
                .setTarget(context.createTarget(partitionId, 0))
                .setQuery(ByteString.copyFrom(query))
                .addAllOutputs(outputs)
                .build();
        return context.rpc()
                .call(leaderId, DeferredMethods.QUERY_SUMMARIES, Packet.of(request), TIMEOUT)
                .thenApply(reply -> new DeferredStore.Answer(
                        SequenceSet.fromDeltas(reply.message().getCoverageList()),
                        reply.attachments().getFirst()))
                .exceptionally(_ -> DeferredStore.Answer.createEmpty());
    }

    CompletableFuture<Packet<ResultQueryResponse>> runQuery(SummaryQueryRequest request) {
        BatchedDeferredStage stage = context.vertex().stage();
        SortedMap<Long, ByteBuffer> summariesBySequence = new TreeMap<>();
        for (RangeOutput encoded : request.getOutputsList()) {
            PushedRecord pushed = context.recordPush().findSummary(encoded.getBodyReference());
            if (pushed != null) {
                ByteBuffer summary = pushed.getSummary().asReadOnlyByteBuffer().slice();
                KeyedOutput output = RangeOutputs.decodeOutput(encoded);
                if (stage.acceptsSummary(output, summary.slice())) {
                    summariesBySequence.put(output.sequence(), summary);
                }
            }
        }
        answeredCount += summariesBySequence.size();
        return executor.submitBoundedQuery(
                () -> stage.querySummaries(request.getQuery().toByteArray(), summariesBySequence));
    }
}
