package io.stageflow.cluster.deferred;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.proto.ResultQueryRequest;
import io.stageflow.cluster.proto.ResultQueryResponse;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One query to the members of a partition. Owned by the event loop.
 *
 * <p>One holder evaluates it. The other members do so too if that is cheap, which saves a round trip. Otherwise they
 * report their coverage, and then evaluate what the first answer lacks, or all if it is late. Any two members cover
 * everything that has two copies, so the third is awaited only briefly, unless the answers leave a gap that is too
 * large for the caller to compute quickly. A slow member is asked only if another is late.
 */
final class MemberQuery {
    static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long SLOW_MEMBER_DELAY_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /** An evaluation is late after this many round trips, so that saturation alone repeats no work. */
    private static final int ROUND_TRIPS_PER_HEDGE = 5;

    private static final long MIN_GRACE_NANOS = Duration.ofMillis(5).toNanos();
    private static final long GRACE_NANOS_PER_SEQUENCE = 1000;

    private static final class Member {
        final int nodeId;

        /** False for a slow member, whose first reply the query never waits for. */
        boolean isAwaited;

        boolean isCalling;
        boolean isEvaluating;
        boolean hasReported;
        boolean hasAnswered;

        /** What it could answer. Null before its report, and from the start of its evaluation. */
        @Nullable
        SequenceSet coverage;

        Member(int nodeId) {
            this.nodeId = nodeId;
        }
    }

    private final DeferredContext context;
    private final ResultQueryRequest request;
    private final CompletableFuture<List<DeferredStore.Answer>> result;
    private final List<DeferredStore.Answer> answers = new ArrayList<>();
    private final List<Member> members = new ArrayList<>();
    private final SequenceSet answered = new SequenceSet();
    private final long startNanos;
    private SequenceSet uncovered;
    private boolean hasTimedOut;
    private boolean hasReply;
    private boolean isLate;

    MemberQuery(
            DeferredContext context,
            int partitionId,
            String key,
            byte[] query,
            long lastSequence,
            CompletableFuture<List<DeferredStore.Answer>> result) {
        this.context = context;
        this.request = ResultQueryRequest.newBuilder()
                .setTarget(context.createTarget(partitionId, 0))
                .setKey(key)
                .setQuery(ByteString.copyFrom(query))
                .build();
        this.result = result;
        this.startNanos = context.getNanoTime();
        this.uncovered = SequenceSets.createRange(1, Math.min(lastSequence, Long.MAX_VALUE - 1) + 1);
    }

    /** {@code holderOrder} has the two preferred holders first. */
    void start(List<Integer> holderOrder) {
        PeerHealth health = context.membership().getPeerHealth();
        holderOrder.forEach(nodeId -> members.add(new Member(nodeId)));
        // The holders share the queries of a busy key, and a repeated one goes to the holder that has cached its
        // answer.
        int hash = Arrays.hashCode(request.getQuery().toByteArray()) * 31
                + request.getKey().hashCode();
        if (Integer.bitCount(hash) % 2 == 1) {
            Collections.reverse(members.subList(0, Math.min(2, members.size())));
        }
        members.sort(Comparator.comparing(member -> health.isSlow(member.nodeId)));
        boolean needsSlowMembers =
                holderOrder.stream().filter(health::isAvoided).count() > 1;
        for (Member member : members) {
            if (!context.membership().isSuspected(member.nodeId)
                    && (needsSlowMembers || !health.isSlow(member.nodeId))) {
                callMember(member, /* evaluates= */ !isAnyEvaluating());
                member.isAwaited = true;
            } else {
                scheduleTask(SLOW_MEMBER_DELAY_NANOS, () -> {
                    if (!context.membership().isSuspected(member.nodeId)) {
                        callMember(member, /* evaluates= */ true);
                    }
                });
            }
        }
        advanceQuery();
    }

    private void callMember(Member member, boolean evaluates) {
        member.isCalling = true;
        member.isEvaluating = evaluates;
        member.coverage = null;
        long callNanos = context.getNanoTime();
        ResultQueryRequest call = evaluates
                ? request.toBuilder()
                        .addAllAnsweredSequences(answered.toDeltas())
                        .build()
                : request.toBuilder().setIsAnswerOptional(true).build();
        Futures.handleResult(
                context.environment(),
                context.rpc().call(member.nodeId, DeferredMethods.QUERY_RESULTS, Packet.of(call), TIMEOUT),
                reply -> {
                    recordReply(member, reply);
                    finishCall(member);
                },
                _ -> {
                    hasTimedOut |= member.isAwaited
                            && context.getNanoTime() - callNanos >= TIMEOUT.toNanos()
                            && !context.membership().isSuspected(member.nodeId);
                    finishCall(member);
                });
    }

    private void recordReply(Member member, Packet<ResultQueryResponse> reply) {
        SequenceSet coverage = SequenceSet.fromDeltas(reply.message().getCoverageList());
        if (reply.attachments().isEmpty()) {
            member.hasReported = true;
            member.coverage = coverage;
        } else {
            member.hasAnswered = true;
            answered.addAll(coverage);
            uncovered = SequenceSets.computeDifference(uncovered, coverage);
            answers.add(new DeferredStore.Answer(
                    coverage,
                    reply.attachments().getFirst(),
                    new DeferredStore.Partition(
                            request.getTarget().getPartitionId(),
                            reply.message().getLossGeneration())));
        }
        if (!hasReply) {
            hasReply = true;
            long roundTripNanos = context.getNanoTime() - startNanos;
            scheduleTask(Math.max(MIN_HEDGE_DELAY_NANOS, (ROUND_TRIPS_PER_HEDGE - 1) * roundTripNanos), () -> {
                isLate = true;
                advanceQuery();
            });
        }
    }

    private void finishCall(Member member) {
        member.isCalling = false;
        member.isEvaluating = false;
        advanceQuery();
    }

    private void advanceQuery() {
        if (result.isDone()) {
            return;
        }
        if (uncovered.isEmpty() && !answers.isEmpty()) {
            completeQuery();
            return;
        }
        for (Member member : members) {
            if (canContribute(member) && (isLate || !isAnyEvaluating())) {
                callMember(member, /* evaluates= */ true);
            }
        }
        long pendingCount = members.stream()
                .filter(member -> (member.isCalling && member.isAwaited) || canContribute(member))
                .count();
        if (pendingCount == 0) {
            completeQuery();
        } else if (pendingCount == 1
                && countFinishedMembers() >= 2
                && (isLate || members.stream().noneMatch(member -> member.isEvaluating && member.hasReported))) {
            long gapCount =
                    Math.min(SequenceSets.countSequences(uncovered), TIMEOUT.toNanos() / GRACE_NANOS_PER_SEQUENCE);
            scheduleTask(
                    Math.max(MIN_GRACE_NANOS, context.getNanoTime() - startNanos) + gapCount * GRACE_NANOS_PER_SEQUENCE,
                    this::completeQuery);
        }
    }

    private boolean isAnyEvaluating() {
        return members.stream().anyMatch(member -> member.isEvaluating);
    }

    /** The first answer may also have early results, and names the partition. */
    private boolean canContribute(Member member) {
        return member.coverage != null
                && (answers.isEmpty()
                        || !SequenceSets.computeIntersection(uncovered, member.coverage)
                                .isEmpty());
    }

    /** Counts the members that have answered, or have nothing to add. */
    private long countFinishedMembers() {
        return members.stream()
                .filter(member -> member.hasAnswered || (member.coverage != null && !canContribute(member)))
                .count();
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        EventLoop.Timer timer = context.environment().getEventLoop().schedule(delayNanos, task);
        var _ = result.whenComplete((_, _) -> timer.cancel());
    }

    private void completeQuery() {
        if (hasTimedOut && countFinishedMembers() < 2) {
            result.completeExceptionally(
                    new UnavailableException("live members did not answer within timeout=" + TIMEOUT));
        } else {
            result.complete(List.copyOf(answers));
        }
    }
}
