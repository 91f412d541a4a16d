package io.stageflow.cluster.takeover;

import io.stageflow.cluster.execution.proto.AttemptExchange;
import io.stageflow.cluster.execution.proto.TakeoverAttempt;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.StreamRecovery;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.Clock;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the takeover attempts at each stream on all its reachable holders, so that they outlive the process that made
 * them. It needs no majority, which a message that kills processes would soon remove. Owned by the event loop.
 */
final class AttemptRegistry {
    /** The sequence of an attempt that runs many records at once. */
    static final long ALL_SEQUENCES = 0;

    private static final RpcMethod<AttemptExchange, AttemptExchange> EXCHANGE = new RpcMethod<>(
                    82, "exchange-attempts", AttemptExchange.parser(), AttemptExchange.parser())
            .asReplaceable();
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    /** After this time, a pass of another holder counts as stuck. */
    private static final long MAX_PASS_NANOS = Duration.ofSeconds(20).toNanos();

    private record ForeignPass(int nodeId, long startNanos) {}

    private final Clock clock;
    private final Rpc rpc;
    private final Membership membership;
    private final StreamRecovery recovery;
    private final int nodeId;
    private final long processId;
    private final Map<StreamId, Map<Long, TakeoverAttempt>> attemptsByStream = new HashMap<>();

    /** The last pass that another holder has begun, unless it has ended. */
    private final Map<StreamId, ForeignPass> foreignPassesByStream = new HashMap<>();

    private long version;
    private boolean isStopping;

    AttemptRegistry(NodeEnvironment environment, Rpc rpc, Membership membership, StreamRecovery recovery) {
        this.nodeId = environment.getNodeId();
        this.clock = environment.getEventLoop();
        this.rpc = rpc;
        this.membership = membership;
        this.recovery = recovery;
        this.processId = environment.getRandom().nextLong();
        rpc.registerHandler(EXCHANGE, (senderId, request) -> {
            StreamId streamId = mergeExchange(request.message());
            recordForeignPass(streamId, senderId, request.message().getSenderProcessId());
            return CompletableFuture.completedFuture(Packet.of(createExchange(streamId)));
        });
    }

    /** Whether another healthy holder is running the stream's records, so that a second pass would only repeat them. */
    boolean hasForeignPass(StreamId streamId) {
        ForeignPass pass = foreignPassesByStream.get(streamId);
        return pass != null
                && clock.getNanoTime() - pass.startNanos() < MAX_PASS_NANOS
                && !membership.getPeerHealth().isAvoided(pass.nodeId());
    }

    private void recordForeignPass(StreamId streamId, int senderId, long senderProcessId) {
        TakeoverAttempt attempt = getAttempts(streamId).get(senderProcessId);
        if (senderId == nodeId || attempt == null) {
            return;
        }
        if (!attempt.hasSequence()) {
            foreignPassesByStream.computeIfPresent(streamId, (_, pass) -> pass.nodeId() == senderId ? null : pass);
        } else if (attempt.getSequence() == ALL_SEQUENCES) {
            foreignPassesByStream.put(streamId, new ForeignPass(senderId, clock.getNanoTime()));
        }
    }

    /**
     * Registers that this process is about to run {@code sequence}. Returns the sequences at which processes that no
     * longer answer were registered. Fails if one at {@code sequence} may be alive, because a holder still gets the
     * heartbeats of its node.
     */
    CompletableFuture<List<Long>> beginAttempt(StreamId streamId, long sequence) {
        return isStopping
                ? CompletableFuture.failedFuture(new UnavailableException("this node is stopping"))
                : publishAttempt(streamId, TakeoverAttempt.newBuilder().setSequence(sequence));
    }

    CompletableFuture<List<Long>> endAttempt(StreamId streamId) {
        return publishAttempt(streamId, TakeoverAttempt.newBuilder());
    }

    /** Before an orderly stop: ends all attempts of this process, and refuses further ones. */
    CompletableFuture<Void> withdrawAttempts() {
        isStopping = true;
        return Futures.awaitAll(attemptsByStream.keySet().stream()
                .sorted()
                .map(this::endAttempt)
                .toList());
    }

    void retainStreams(Collection<StreamId> streamIds) {
        attemptsByStream.keySet().retainAll(streamIds);
        foreignPassesByStream.keySet().retainAll(streamIds);
    }

    private CompletableFuture<List<Long>> publishAttempt(StreamId streamId, TakeoverAttempt.Builder attempt) {
        getAttempts(streamId)
                .put(
                        processId,
                        attempt.setProcessId(processId)
                                .setNodeId(nodeId)
                                .setVersion(++version)
                                .build());
        List<Integer> holderIds = listHolders(streamId);
        return rpc.callAll(listLiveHolders(streamId), EXCHANGE, createExchange(streamId), TIMEOUT, _ -> false)
                .thenApply(responses -> {
                    Set<Long> liveProcessIds = new HashSet<>(List.of(processId));
                    Set<Integer> unreachableLiveNodeIds = new HashSet<>();
                    for (AttemptExchange response : responses.values()) {
                        unreachableLiveNodeIds.addAll(response.getLiveNodeIdsList());
                        mergeExchange(response);
                        liveProcessIds.add(response.getSenderProcessId());
                    }
                    unreachableLiveNodeIds.removeAll(responses.keySet());
                    List<TakeoverAttempt> silentAttempts = getAttempts(streamId).values().stream()
                            .filter(other -> other.hasSequence() && !liveProcessIds.contains(other.getProcessId()))
                            // A former holder is not asked, so its silence is no sign of a death.
                            .filter(other -> !other.hasNodeId() || holderIds.contains(other.getNodeId()))
                            .toList();
                    if (attempt.getSequence() != ALL_SEQUENCES
                            && silentAttempts.stream()
                                    .anyMatch(other -> other.getSequence() == attempt.getSequence()
                                            && other.hasNodeId()
                                            && unreachableLiveNodeIds.contains(other.getNodeId()))) {
                        throw new UnavailableException(
                                "an unreachable holder may be running sequence=" + attempt.getSequence());
                    }
                    return silentAttempts.stream()
                            .map(TakeoverAttempt::getSequence)
                            .toList();
                });
    }

    private List<Integer> listHolders(StreamId streamId) {
        return recovery.listOpenStreams().stream()
                .filter(stream -> stream.streamId().equals(streamId))
                .flatMap(stream -> stream.holderNodeIds().stream())
                .toList();
    }

    private List<Integer> listLiveHolders(StreamId streamId) {
        return listHolders(streamId).stream()
                .filter(holderId -> !membership.isSuspected(holderId))
                .toList();
    }

    private Map<Long, TakeoverAttempt> getAttempts(StreamId streamId) {
        return attemptsByStream.computeIfAbsent(streamId, _ -> new TreeMap<>());
    }

    private AttemptExchange createExchange(StreamId streamId) {
        return AttemptExchange.newBuilder()
                .setStreamNodeId(streamId.nodeId())
                .setStreamEpoch(streamId.epoch())
                .setSenderProcessId(processId)
                .addAllLiveNodeIds(listLiveHolders(streamId))
                .addAllAttempts(getAttempts(streamId).values())
                .build();
    }

    private StreamId mergeExchange(AttemptExchange exchange) {
        StreamId streamId = new StreamId(exchange.getStreamNodeId(), exchange.getStreamEpoch());
        for (TakeoverAttempt attempt : exchange.getAttemptsList()) {
            getAttempts(streamId)
                    .merge(
                            attempt.getProcessId(),
                            attempt,
                            (known, received) -> received.getVersion() > known.getVersion() ? received : known);
        }
        return streamId;
    }
}
