package io.stageflow.cluster.deferred;

import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.proto.DeferredTarget;
import io.stageflow.cluster.proto.EarlyResultsRequest;
import io.stageflow.cluster.proto.EarlySequencesRequest;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Requests about the early results of one partition: those that a query has computed before their range was processed.
 * Owned by the event loop.
 */
record EarlyResultClient(DeferredContext context, DeferredTarget target) {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** Sends {@code results} to the first two usable nodes of {@code holderOrder}. A failure only repeats work. */
    void sendResults(List<Integer> holderOrder, SequenceSet sequences, List<DeferredStore.Result> results) {
        EarlyResultsRequest.Builder request =
                EarlyResultsRequest.newBuilder().setTarget(target).addAllOutputSequences(sequences.toDeltas());
        results.forEach(result -> request.addSequences(result.sequence()).addKeys(result.key()));
        Packet<EarlyResultsRequest> packet = new Packet<>(
                request.build(),
                results.stream().map(DeferredStore.Result::value).toList());
        Membership membership = context.membership();
        holderOrder.stream()
                .filter(nodeId -> !membership.isSuspected(nodeId)
                        && !membership.getPeerHealth().isAvoided(nodeId))
                .limit(2)
                .forEach(nodeId -> {
                    var _ = context.rpc().call(nodeId, DeferredMethods.STORE_EARLY_RESULTS, packet, TIMEOUT);
                });
    }

    /** Returns the outputs in {@code range} for which all of {@code holderIds} have early results. Never fails. */
    CompletableFuture<SequenceSet> findCommonSequences(List<Integer> holderIds, SequenceSet.Range range) {
        Packet<EarlySequencesRequest> request = Packet.of(EarlySequencesRequest.newBuilder()
                .setTarget(target)
                .setStartSequence(range.start())
                .setEndSequence(range.end())
                .build());
        CompletableFuture<SequenceSet> common =
                CompletableFuture.completedFuture(SequenceSets.createRange(range.start(), range.end()));
        for (int nodeId : holderIds) {
            common = common.thenCombine(
                    context.rpc()
                            .call(nodeId, DeferredMethods.GET_EARLY_SEQUENCES, request, TIMEOUT)
                            .thenApply(reply ->
                                    SequenceSet.fromDeltas(reply.message().getSequencesList()))
                            .exceptionally(_ -> new SequenceSet()),
                    SequenceSets::computeIntersection);
        }
        return common;
    }
}
