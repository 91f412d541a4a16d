package io.stageflow.cluster.deferred;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.proto.ResultQueryRequest;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One query to the members of a partition. Owned by the event loop.
 *
 * <p>Any two members cover everything that has two copies, so the third is awaited only briefly, unless the answers
 * leave a gap that is too large for the caller to compute quickly. A slow member is asked only if another is late.
 */
final class MemberQuery {
    static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long HEDGE_DELAY_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MIN_GRACE_NANOS = Duration.ofMillis(5).toNanos();
    private static final long GRACE_NANOS_PER_SEQUENCE = 1000;

    private final DeferredContext context;
    private final CompletableFuture<List<DeferredStore.Answer>> result;
    private final List<DeferredStore.Answer> answers = new ArrayList<>();
    private final long startNanos;
    private SequenceSet uncovered;
    private int outstandingCount;
    private boolean hasTimedOut;

    MemberQuery(DeferredContext context, long lastSequence, CompletableFuture<List<DeferredStore.Answer>> result) {
        this.context = context;
        this.result = result;
        this.startNanos = context.getNanoTime();
        this.uncovered = SequenceSets.createRange(1, Math.min(lastSequence, Long.MAX_VALUE - 1) + 1);
    }

    void start(String key, byte[] query) {
        int partitionId = context.membership().getMap().findPartitionId(key);
        Packet<ResultQueryRequest> request = Packet.of(ResultQueryRequest.newBuilder()
                .setTarget(context.createTarget(partitionId, 0))
                .setKey(key)
                .setQuery(ByteString.copyFrom(query))
                .build());
        PeerHealth health = context.membership().getPeerHealth();
        List<Integer> memberIds = context.listMemberIds(partitionId);
        boolean needsSlowMembers = memberIds.stream().filter(health::isAvoided).count() > 1;
        for (int nodeId : memberIds) {
            if (!context.membership().isSuspected(nodeId) && (needsSlowMembers || !health.isSlow(nodeId))) {
                outstandingCount++;
                Futures.handleResult(
                        context.environment(),
                        context.rpc().call(nodeId, DeferredMethods.QUERY_RESULTS, request, TIMEOUT),
                        reply -> {
                            addAnswer(partitionId, reply);
                            finishCall();
                        },
                        _ -> {
                            hasTimedOut |= context.getNanoTime() - startNanos >= TIMEOUT.toNanos()
                                    && !context.membership().isSuspected(nodeId);
                            finishCall();
                        });
            } else {
                context.environment()
                        .getEventLoop()
                        .schedule(HEDGE_DELAY_NANOS, () -> sendHedge(nodeId, partitionId, request));
            }
        }
        if (outstandingCount == 0) {
            completeQuery();
        }
    }

    /** The call is not in {@code outstandingCount}, so the query never waits for it. */
    private void sendHedge(int nodeId, int partitionId, Packet<ResultQueryRequest> request) {
        if (result.isDone() || context.membership().isSuspected(nodeId)) {
            return;
        }
        Futures.handleResult(
                context.environment(),
                context.rpc().call(nodeId, DeferredMethods.QUERY_RESULTS, request, TIMEOUT),
                reply -> {
                    addAnswer(partitionId, reply);
                    checkCompletion();
                },
                _ -> {});
    }

    private void addAnswer(int partitionId, Packet<ResultQueryResponse> reply) {
        SequenceSet coverage = SequenceSet.fromDeltas(reply.message().getCoverageList());
        uncovered = SequenceSets.computeDifference(uncovered, coverage);
        answers.add(new DeferredStore.Answer(
                coverage,
                reply.attachments().getFirst(),
                new DeferredStore.Partition(partitionId, reply.message().getLossGeneration())));
    }

    private void finishCall() {
        outstandingCount--;
        checkCompletion();
    }

    private void checkCompletion() {
        if (outstandingCount == 0 || uncovered.isEmpty()) {
            completeQuery();
        } else if (outstandingCount == 1 && answers.size() >= 2) {
            long gapCount =
                    Math.min(SequenceSets.countSequences(uncovered), TIMEOUT.toNanos() / GRACE_NANOS_PER_SEQUENCE);
            context.environment()
                    .getEventLoop()
                    .schedule(
                            Math.max(MIN_GRACE_NANOS, context.getNanoTime() - startNanos)
                                    + gapCount * GRACE_NANOS_PER_SEQUENCE,
                            this::completeQuery);
        }
    }

    private void completeQuery() {
        if (hasTimedOut && answers.size() < 2) {
            result.completeExceptionally(
                    new UnavailableException("live members did not answer within timeout=" + TIMEOUT));
        } else {
            result.complete(List.copyOf(answers));
        }
    }
}
