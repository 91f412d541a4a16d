package io.stageflow.cluster.raft.group;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.proto.GroupRequest;
import io.stageflow.cluster.raft.proto.LeaderHint;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.control.peer.Resource;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends operations and queries to the leaders of any groups. While a request is late, the router asks the group's other
 * members who leads, and repeats the request only if the answer changes. A paused leader therefore costs an election,
 * and a busy one gets no duplicates. Another member relays the requests for a leader that this node cannot reach. Owned
 * by the event loop.
 */
public final class RequestRouter {
    private static final long LOOKUP_DELAY_NANOS = Duration.ofMillis(400).toNanos();
    private static final Duration LOOKUP_TIMEOUT = Duration.ofSeconds(2);
    /** Covers a lost frame. It doubles with each expiry. */
    private static final long FIRST_ATTEMPT_TIMEOUT_NANOS =
            Duration.ofMillis(1500).toNanos();

    private static final long UNAVAILABLE_RETRY_DELAY_NANOS =
            Duration.ofMillis(700).toNanos();
    private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(2).toNanos();
    private static final long MAX_PREPARATION_WAIT_NANOS =
            Duration.ofMillis(150).toNanos();
    private static final long BASE_RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();

    /**
     * A request that has waited for a time T is retried, and its leader looked up, at intervals of T divided by this.
     */
    private static final int BACKOFF_DIVISOR = 8;

    /** When many groups are late, this node or the whole cluster is saturated, and more lookups would make it worse. */
    private static final int MAX_LOOKUP_NODE_COUNT_PER_TICK = 2;

    /** A member that answers more slowly gets no lookup, because it needs its CPU to vote and commit. */
    private static final double MAX_LOOKUP_LATENCY_NANOS = 60e6;

    private static final class Request {
        final RequestKind kind;
        final byte[] payload;
        final long startNanos;
        final long deadlineNanos;
        final CompletableFuture<byte[]> future = new CompletableFuture<>();
        int attemptCount;
        boolean isBackingOff;

        /** Set until the witnesses of a result have failed to confirm it. */
        boolean acceptsWitnesses;

        int targetId;
        /** The target, or the member that relays to it. */
        int receiverId;

        long sendTimeNanos;
        long attemptTimeoutNanos = FIRST_ATTEMPT_TIMEOUT_NANOS;
        long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

        Request(RequestKind kind, byte[] payload, long startNanos, Duration timeout) {
            this.kind = kind;
            this.acceptsWitnesses = kind.mayRunAsQuery();
            this.payload = payload;
            this.startNanos = startNanos;
            this.deadlineNanos = startNanos + timeout.toNanos();
        }
    }

    private static final class Route {
        final int groupId;
        final SequencedSet<Request> pendingRequests = new LinkedHashSet<>();
        int targetId;
        /** The term in which {@code targetId} is known to lead, or 0 for a guess. */
        int term;

        LeaderClockSample leaderClock = LeaderClockSample.UNKNOWN;
        long lastLookupNanos;

        /** The last lookup of {@link #prepareCommand}. It never fails. */
        CompletableFuture<?> preparation = CompletableFuture.completedFuture(null);

        /** Whether a request has timed out since the last success or change of leader. */
        boolean isUnavailable;

        Route(int groupId, int targetId, long nowNanos) {
            this.lastLookupNanos = nowNanos;
            this.groupId = groupId;
            this.targetId = targetId;
        }
    }

    private final RaftContext context;
    private final EventLoop eventLoop;
    private final NodeReachability reachability;
    private final WitnessChecks witnessChecks;
    private final Int2ObjectMap<Route> routes = new Int2ObjectOpenHashMap<>();
    private final Set<Route> activeRoutes = new LinkedHashSet<>();
    private final Set<Integer> lookupNodeIds = new HashSet<>();
    private long retryCount;

    public RequestRouter(RaftContext context) {
        this.context = context;
        this.eventLoop = context.environment.getEventLoop();
        this.reachability = new NodeReachability(context, this::rerouteRequests);
        this.witnessChecks = new WitnessChecks(context, reachability);
        context.environment
                .getMetrics()
                .registerCounter("raft_request_retries", "Operations and queries that were sent again", () ->
                        (double) retryCount);
    }

    public int getLeaderHint(int groupId) {
        return getRoute(groupId).targetId;
    }

    public int getLeaderTerm(int groupId) {
        return getRoute(groupId).term;
    }

    /** Returns the probable leader, or another member if this node can reach only that one. */
    public int selectReceiver(int groupId) {
        int leaderId = getLeaderHint(groupId);
        return reachability.isReachable(leaderId)
                ? leaderId
                : context.getCopysetNodeIds(groupId).stream()
                        .filter(nodeId -> nodeId != context.nodeId && reachability.isReachable(nodeId))
                        .min(Comparator.comparingDouble(this::getExcessLatencyNanos))
                        .orElse(leaderId);
    }

    public CompletableFuture<byte[]> submitRequest(RequestKind kind, int groupId, byte[] payload, Duration timeout) {
        Route route = getRoute(groupId);
        Request request = new Request(kind, payload, eventLoop.getNanoTime(), timeout);
        request.attemptTimeoutNanos = Math.max(request.attemptTimeoutNanos, timeout.toNanos() / 2);
        route.pendingRequests.add(request);
        activeRoutes.add(route);
        if (kind.hasDeadline() && !route.preparation.isDone()) {
            sendAfterPreparation(route, request);
        } else {
            sendRequest(route, request);
        }
        return request.future;
    }

    /**
     * Asks the probable leader for its clock, unless this node has a recent sample. The leader would refuse a command
     * without one, and a node of a large cluster has none for most groups.
     */
    public void prepareCommand(int groupId) {
        Route route = getRoute(groupId);
        if (route.preparation.isDone()
                && route.leaderClock.isStale(eventLoop.getNanoTime())
                && reachability.isReachable(route.targetId)) {
            route.preparation = requestHint(route.targetId, route).exceptionally(_ -> null);
        }
    }

    /** The wait is limited, because only a sent request makes the router look for another leader. */
    private void sendAfterPreparation(Route route, Request request) {
        request.targetId = route.targetId;
        request.receiverId = route.targetId;
        request.isBackingOff = true;
        Runnable sendFirstAttempt = () -> {
            if (request.attemptCount == 0 && !request.future.isDone()) {
                sendRequest(route, request);
            }
        };
        EventLoop.Timer timer = eventLoop.schedule(
                Math.min(MAX_PREPARATION_WAIT_NANOS, request.deadlineNanos - request.startNanos), sendFirstAttempt);
        Futures.handleResult(
                context.environment,
                route.preparation,
                _ -> {
                    timer.cancel();
                    sendFirstAttempt.run();
                },
                context.environment::halt);
    }

    /** Records that {@code leaderId} leads in {@code term}, and redirects the pending requests if that is news. */
    public void updateLeader(int groupId, int leaderId, int term) {
        Route route = getRoute(groupId);
        if (term > route.term) {
            route.term = term;
            route.isUnavailable = false;
            route.targetId = leaderId;
            redirectRequests(route);
        }
    }

    private void redirectRequests(Route route) {
        route.pendingRequests.stream()
                .filter(request -> request.targetId != route.targetId)
                .forEach(request -> scheduleRetry(route, request));
    }

    private void rerouteRequests(int unreachableNodeId) {
        for (Route route : activeRoutes) {
            if (selectReceiver(route.groupId) != unreachableNodeId) {
                route.pendingRequests.stream()
                        .filter(request -> request.receiverId == unreachableNodeId && !request.isBackingOff)
                        .forEach(request -> scheduleRetry(route, request));
            }
        }
    }

    public void onTick() {
        activeRoutes.removeIf(route -> route.pendingRequests.isEmpty());
        reachability.onTick();

        List<Route> dueRoutes = new ArrayList<>(activeRoutes);
        dueRoutes.removeIf(route -> !isLookupDue(route));
        if (dueRoutes.isEmpty()) {
            return;
        }
        dueRoutes.sort(Comparator.comparingLong(route -> route.lastLookupNanos));
        Map<Integer, List<Route>> routesByNodeId = new LinkedHashMap<>();
        for (Route route : dueRoutes) {
            reachability.probeNode(route.pendingRequests.getFirst().receiverId);
            for (int nodeId : context.getCopysetNodeIds(route.groupId)) {
                if (nodeId != route.targetId && !lookupNodeIds.contains(nodeId) && getExcessLatencyNanos(nodeId) == 0) {
                    routesByNodeId
                            .computeIfAbsent(nodeId, _ -> new ArrayList<>())
                            .add(route);
                }
            }
        }
        routesByNodeId.entrySet().stream()
                .limit(MAX_LOOKUP_NODE_COUNT_PER_TICK)
                .forEach(entry -> findLeaders(entry.getKey(), entry.getValue()));
    }

    private boolean isLookupDue(Route route) {
        Request oldestRequest = route.pendingRequests.getFirst();
        long nowNanos = eventLoop.getNanoTime();
        return !oldestRequest.isBackingOff
                && nowNanos - oldestRequest.sendTimeNanos
                        > (route.term == 0 ? BASE_RETRY_DELAY_NANOS : LOOKUP_DELAY_NANOS)
                && nowNanos - route.lastLookupNanos > getBackoffNanos(oldestRequest);
    }

    private long getBackoffNanos(Request request) {
        return (eventLoop.getNanoTime() - request.startNanos) / BACKOFF_DIVISOR;
    }

    /** The calls share a socket write, and {@code nodeId} gets no others until it has answered them. */
    private void findLeaders(int nodeId, List<Route> lateRoutes) {
        lookupNodeIds.add(nodeId);
        long startNanos = eventLoop.getNanoTime();
        Runnable endLookup = () -> {
            lookupNodeIds.remove(nodeId);
            recordLookup(nodeId, startNanos);
        };
        lateRoutes.forEach(route -> route.lastLookupNanos = startNanos);
        Futures.handleResult(
                context.environment,
                Futures.awaitAll(lateRoutes.stream()
                        .map(route -> requestHint(nodeId, route))
                        .toList()),
                _ -> endLookup.run(),
                _ -> endLookup.run());
    }

    private CompletableFuture<?> requestHint(int nodeId, Route route) {
        return context.rpc
                .call(
                        nodeId,
                        RaftMethods.FIND_LEADER,
                        RaftMethods.createRequest(route.groupId, List.of()),
                        LOOKUP_TIMEOUT)
                .thenAccept(response -> {
                    recordLeaderClock(route, response.message());
                    applyHint(route, response.message());
                });
    }

    private void recordLeaderClock(Route route, LeaderHint hint) {
        if (hint.hasTime()) {
            route.leaderClock = new LeaderClockSample(hint.getTime(), eventLoop.getNanoTime());
        }
    }

    private void recordLookup(int nodeId, long sendTimeNanos) {
        context.health.recordLatency(
                nodeId, Resource.LEADER_LOOKUP, (double) (eventLoop.getNanoTime() - sendTimeNanos));
    }

    private double getExcessLatencyNanos(int nodeId) {
        return Math.max(0, context.health.getLatencyNanos(nodeId, Resource.LEADER_LOOKUP) - MAX_LOOKUP_LATENCY_NANOS);
    }

    private void sendRequest(Route route, Request request) {
        request.isBackingOff = false;
        request.sendTimeNanos = eventLoop.getNanoTime();
        long remainingNanos = request.deadlineNanos - request.sendTimeNanos;
        if (remainingNanos <= 0) {
            route.isUnavailable = true;
            route.pendingRequests.remove(request);
            request.future.completeExceptionally(
                    new UnavailableException("No leader of groupId=%d on nodeIds=%s answered before the timeout"
                            .formatted(route.groupId, context.getCopysetNodeIds(route.groupId))));
            return;
        }
        int attempt = ++request.attemptCount;
        request.targetId = route.targetId;
        int receiverId = selectReceiver(route.groupId);
        request.receiverId = receiverId;
        // A local call cannot be lost, so repeating it would only add to the entries of a group that commits slowly.
        Duration timeout = Duration.ofNanos(
                request.targetId == context.nodeId
                        ? remainingNanos
                        : Math.min(remainingNanos, request.attemptTimeoutNanos));
        GroupRequest.Builder message = GroupRequest.newBuilder().setGroupId(route.groupId);
        if (request.receiverId != request.targetId) {
            message.setRelayTimeoutNanos(timeout.toNanos());
        }
        if (request.kind.hasDeadline()) {
            message.setDeadline(route.leaderClock.convertDeadline(request.deadlineNanos));
        }
        boolean canUseWitnesses = request.acceptsWitnesses && receiverId == request.targetId;
        boolean defersCheck =
                canUseWitnesses && request.kind == RequestKind.COMMAND_OR_QUERY && witnessChecks.shouldDeferCheck();
        WitnessChecks.Check check =
                canUseWitnesses && !defersCheck ? witnessChecks.startCheck(route.groupId, receiverId) : null;
        message.setAcceptsWitnesses(check != null || defersCheck);
        Futures.handleResult(
                context.environment,
                context.rpc.call(
                        receiverId,
                        request.kind.getMethod(),
                        new Packet<>(message.build(), List.of(request.payload)),
                        timeout),
                response -> {
                    recordLeaderClock(route, response.message());
                    if (response.attachments().isEmpty()) {
                        handleRefusal(route, request, attempt, response.message());
                        return;
                    }
                    if (canUseWitnesses && request.kind == RequestKind.COMMAND_OR_QUERY) {
                        witnessChecks.recordResult(response.message().hasWitnesses());
                    }
                    if (response.message().hasWitnesses()) {
                        confirmResult(
                                route,
                                request,
                                attempt,
                                defersCheck ? witnessChecks.startCheck(route.groupId, receiverId) : check,
                                response);
                    } else {
                        completeRequest(route, request, response);
                    }
                },
                _ -> {
                    reachability.probeNode(receiverId);
                    handleRefusal(route, request, attempt, LeaderHint.getDefaultInstance());
                });
    }

    /** If no witness confirms the result, the next attempt leaves the confirmation to the leader. */
    private void confirmResult(
            Route route,
            Request request,
            int attempt,
            WitnessChecks.@Nullable Check check,
            Packet<LeaderHint> response) {
        Futures.handleResult(
                context.environment,
                check == null
                        ? CompletableFuture.completedFuture(false)
                        : check.confirmTerm(response.message().getWitnesses()),
                isConfirmed -> {
                    if (isConfirmed) {
                        completeRequest(route, request, response);
                    } else if (attempt == request.attemptCount) {
                        request.acceptsWitnesses = false;
                        scheduleRetry(route, request);
                    }
                },
                context.environment::halt);
    }

    private void completeRequest(Route route, Request request, Packet<LeaderHint> response) {
        route.pendingRequests.remove(request);
        route.isUnavailable = false;
        applyHint(route, response.message());
        retryOldestRequest(route);
        request.future.complete(response.attachments().getFirst());
    }

    /**
     * A success shows that the leader has capacity again. New requests would otherwise take it from those that back
     * off.
     */
    private void retryOldestRequest(Route route) {
        if (!route.pendingRequests.isEmpty() && route.pendingRequests.getFirst().isBackingOff) {
            retryCount++;
            sendRequest(route, route.pendingRequests.getFirst());
        }
    }

    private void handleRefusal(Route route, Request request, int attempt, LeaderHint hint) {
        if (attempt != request.attemptCount || request.future.isDone()) {
            return;
        }
        if (request.targetId == route.targetId) {
            if (request.receiverId == request.targetId) {
                recordLookup(request.targetId, request.sendTimeNanos);
            }
            route.targetId = hint.hasLeaderId() ? hint.getLeaderId() : selectNextMember(route);
            boolean isNewLeader = hint.getTerm() > route.term;
            route.term = hint.getTerm();
            if (isNewLeader) {
                route.isUnavailable = false;
                redirectRequests(route);
            }
        }
        if (eventLoop.getNanoTime() - request.sendTimeNanos >= request.attemptTimeoutNanos) {
            request.attemptTimeoutNanos *= 2;
        }
        if (!hint.hasLeaderId() && (route.isUnavailable || !isMajorityReachable(route))) {
            request.retryDelayNanos = Math.max(request.retryDelayNanos, UNAVAILABLE_RETRY_DELAY_NANOS);
        }
        scheduleRetry(route, request);
        request.retryDelayNanos =
                Math.min(2 * request.retryDelayNanos, Math.max(BASE_RETRY_DELAY_NANOS, getBackoffNanos(request)));
    }

    private boolean isMajorityReachable(Route route) {
        List<Integer> nodeIds = context.getCopysetNodeIds(route.groupId);
        return 2 * nodeIds.stream().filter(reachability::isReachable).count() > nodeIds.size();
    }

    private int selectNextMember(Route route) {
        List<Integer> nodeIds = new ArrayList<>(context.getCopysetNodeIds(route.groupId));
        Collections.rotate(nodeIds, -1 - nodeIds.indexOf(route.targetId));
        return Collections.min(nodeIds, Comparator.comparingDouble(this::getExcessLatencyNanos));
    }

    private void scheduleRetry(Route route, Request request) {
        int attempt = request.attemptCount;
        request.isBackingOff = true;
        eventLoop.schedule(
                Math.clamp(request.deadlineNanos - eventLoop.getNanoTime(), 0, request.retryDelayNanos), () -> {
                    if (attempt == request.attemptCount && !request.future.isDone()) {
                        retryCount++;
                        sendRequest(route, request);
                    }
                });
    }

    private void applyHint(Route route, LeaderHint hint) {
        if (hint.hasLeaderId()) {
            updateLeader(route.groupId, hint.getLeaderId(), hint.getTerm());
        }
    }

    private Route getRoute(int groupId) {
        return routes.computeIfAbsent(
                groupId,
                id -> new Route(id, context.leaderPlacement.getPreferredLeaderId(id), eventLoop.getNanoTime()));
    }
}
