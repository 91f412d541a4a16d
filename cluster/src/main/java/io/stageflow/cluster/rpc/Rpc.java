package io.stageflow.cluster.rpc;

import com.google.protobuf.Int64Value;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import io.stageflow.cluster.io.DuplicateProcessException;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.Transport;
import io.stageflow.cluster.rpc.proto.RpcHeader;
import io.stageflow.control.retry.RetryBudget;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.scheduler.EventLoop;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Typed requests and responses over a {@link Transport}. Owned by the event loop.
 *
 * <p>A request may be lost or handled twice, so handlers are idempotent. A request to the node itself skips the
 * encoding.
 *
 * <p>A burst of reads can have larger responses than the transport's backlog holds. The handler's node then reports
 * each dropped response, and the caller repeats those requests one at a time, within their original timeouts.
 */
public final class Rpc implements Transport.Receiver {
    /**
     * Handles requests on the event loop. An {@link UnavailableException} or an I/O failure reaches the caller as an
     * {@link UnavailableException}. Any other exception is a defect and stops this node.
     */
    public interface Handler<Q extends MessageLite, R extends MessageLite> {
        CompletableFuture<Packet<R>> handleRequest(int senderNodeId, Packet<Q> request);
    }

    /** Handles one-way requests on the event loop. */
    public interface Listener<Q extends MessageLite> {
        void onRequest(int senderNodeId, Packet<Q> request);
    }

    private record Registration<Q extends MessageLite, R extends MessageLite>(
            RpcMethod<Q, R> method, Handler<Q, R> handler) {}

    /** {@code request} is null unless {@code method} is read-only. */
    private record PendingCall<R extends MessageLite>(
            int nodeId,
            RpcMethod<?, R> method,
            @Nullable Packet<?> request,
            CompletableFuture<Packet<R>> future,
            EventLoop.Timer timer) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(Rpc.class);

    /** One-way, with the id of the request. */
    private static final RpcMethod<Int64Value, Int64Value> REPORT_DROPPED_RESPONSE =
            new RpcMethod<>(140, "rpc.reportDroppedResponse", Int64Value.parser(), Int64Value.parser());

    private static final long RETRY_DELAY_NANOS = Duration.ofMillis(5).toNanos();
    private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
    private static final long MAX_REPORT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final int MAX_DELAYED_REPORT_COUNT = 4096;

    private final NodeEnvironment environment;
    private final EventLoop eventLoop;
    private final Int2ObjectMap<Registration<?, ?>> registrations = new Int2ObjectOpenHashMap<>();
    private final Long2ObjectMap<PendingCall<?>> pendingCalls = new Long2ObjectLinkedOpenHashMap<>();
    private final List<IntConsumer> disconnectListeners = new ArrayList<>();
    private final RetryBudget retryBudget = new RetryBudget();

    /**
     * By node id, the pending calls whose response was dropped, with their next delay in nanoseconds. Only the first is
     * being repeated.
     */
    private final Map<Integer, SequencedMap<Long, Long>> retryQueues = new HashMap<>();

    private int delayedReportCount;
    private long nextRequestId;
    private Runnable exclusionListener = () -> {};
    private IntPredicate isMember = _ -> true;
    private Set<RpcMethod<?, ?>> unrestrictedMethods = Set.of();

    public Rpc(NodeEnvironment environment) {
        this.environment = environment;
        this.eventLoop = environment.getEventLoop();
        // A random origin keeps a response to an earlier process of this node from matching a new request.
        this.nextRequestId = environment.getRandom().nextLong(1, Long.MAX_VALUE / 2);
        registerListener(
                REPORT_DROPPED_RESPONSE,
                (nodeId, report) -> queueRetry(nodeId, report.message().getValue()));
        environment.getTransport().setReceiver(this);
    }

    /** Returns the budget that all hedges and early retries of this node share. */
    public RetryBudget getRetryBudget() {
        return retryBudget;
    }

    public <Q extends MessageLite, R extends MessageLite> void registerHandler(
            RpcMethod<Q, R> method, Handler<Q, R> handler) {
        if (registrations.putIfAbsent(method.id(), new Registration<>(method, handler)) != null) {
            throw new IllegalStateException("methodId=%d is registered twice".formatted(method.id()));
        }
    }

    /** Registers the receiver of a method that is used with {@link #send}. */
    public <Q extends MessageLite, R extends MessageLite> void registerListener(
            RpcMethod<Q, R> method, Listener<Q> listener) {
        registerHandler(method, (senderNodeId, request) -> {
            listener.onRequest(senderNodeId, request);
            return new CompletableFuture<>();
        });
    }

    /** Refuses requests from nodes that fail {@code isMember}, except for {@code unrestrictedMethods}. */
    public void restrictSenders(IntPredicate isMember, Set<RpcMethod<?, ?>> unrestrictedMethods) {
        this.isMember = isMember;
        this.unrestrictedMethods = unrestrictedMethods;
    }

    /** Calls {@code listener} with the node id whenever a connection is closed or refused. */
    public void addDisconnectListener(IntConsumer listener) {
        disconnectListeners.add(listener);
    }

    /** Calls {@code listener} when a peer reports that this node was removed or declared lost. */
    public void setExclusionListener(Runnable listener) {
        exclusionListener = listener;
    }

    /** Sends a request that has no response. Returns false if the transport dropped it. */
    public <Q extends MessageLite> boolean send(int nodeId, RpcMethod<Q, ?> method, Packet<Q> request) {
        return sendRequest(nodeId, method, 0, request);
    }

    /**
     * Sends a request. The future completes in a later event loop task, and fails only with
     * {@link UnavailableException}.
     */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Packet<R>> call(
            int nodeId, RpcMethod<Q, R> method, Packet<Q> request, Duration timeout) {
        long requestId = nextRequestId++;
        CompletableFuture<Packet<R>> future = new CompletableFuture<>();
        EventLoop.Timer timer =
                eventLoop.schedule(timeout.toNanos(), () -> failCall(requestId, "timeout=" + timeout + " expired"));
        pendingCalls.put(
                requestId, new PendingCall<>(nodeId, method, method.isReadOnly() ? request : null, future, timer));
        if (!sendRequest(nodeId, method, requestId, request)) {
            eventLoop.execute(() -> failCall(requestId, "the peer is unreachable or its backlog is full"));
        }
        return future;
    }

    /**
     * Calls all {@code nodeIds}, and returns the responses by node id once they are sufficient or no call is
     * outstanding.
     */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<Map<Integer, R>> callAll(
            List<Integer> nodeIds,
            RpcMethod<Q, R> method,
            Q request,
            Duration timeout,
            Predicate<Map<Integer, R>> isSufficient) {
        CompletableFuture<Map<Integer, R>> result =
                nodeIds.isEmpty() ? CompletableFuture.completedFuture(Map.of()) : new CompletableFuture<>();
        Map<Integer, R> responses = new TreeMap<>();
        AtomicInteger outstandingCount = new AtomicInteger(nodeIds.size());
        Runnable endCall = () -> {
            if (outstandingCount.decrementAndGet() == 0 || isSufficient.test(responses)) {
                result.complete(new TreeMap<>(responses));
            }
        };
        for (int nodeId : nodeIds) {
            Futures.handleResult(
                    environment,
                    call(nodeId, method, Packet.of(request), timeout)
                            .thenAccept(response -> responses.put(nodeId, response.message())),
                    _ -> endCall.run(),
                    _ -> endCall.run());
        }
        return result;
    }

    @Override
    public void onFrame(int senderNodeId, Transport.Frame frame) {
        try {
            RpcHeader header = RpcHeaderCodec.decodeHeader(frame.header());
            if (header.getMethodId() != 0) {
                receiveRequest(senderNodeId, header, frame.attachments());
            } else if (header.hasError()) {
                failCall(header.getRequestId(), header.getError());
            } else if (pendingCalls.containsKey(header.getRequestId())) {
                PendingCall<?> call = pendingCalls.get(header.getRequestId());
                MessageLite response = call.method().responseParser().parseFrom(header.getMessage());
                completeCall(header.getRequestId(), new Packet<>(response, frame.attachments()));
            }
        } catch (InvalidProtocolBufferException exception) {
            LOGGER.warn("Dropped a malformed frame from nodeId={}: {}", senderNodeId, exception.getMessage());
        }
    }

    @Override
    public void onDisconnect(int nodeId) {
        environment.getLoadMonitor().idleness.recordActivity();
        pendingCalls.long2ObjectEntrySet().stream()
                .filter(entry -> entry.getValue().nodeId() == nodeId)
                .map(Long2ObjectMap.Entry::getLongKey)
                .toList()
                .forEach(requestId -> failCall(requestId, "the connection was closed"));
        disconnectListeners.forEach(listener -> listener.accept(nodeId));
    }

    @Override
    public void onExclusion() {
        exclusionListener.run();
    }

    @Override
    public void onDuplicateProcess(String reason) {
        environment.halt(new DuplicateProcessException(reason));
    }

    private boolean sendRequest(int nodeId, RpcMethod<?, ?> method, long requestId, Packet<?> request) {
        recordActivity(method);
        if (nodeId == environment.getNodeId()) {
            eventLoop.execute(() -> dispatchRequest(nodeId, method.id(), requestId, request));
            return true;
        }
        return sendPacket(nodeId, method.id(), requestId, request);
    }

    private void recordActivity(RpcMethod<?, ?> method) {
        if (!method.isRoutine()) {
            environment.getLoadMonitor().idleness.recordActivity();
        }
    }

    private boolean sendPacket(int nodeId, int methodId, long requestId, Packet<?> packet) {
        byte[] encodedHeader = RpcHeaderCodec.encodeHeader(methodId, requestId, packet.message());
        return environment.getTransport().send(nodeId, new Transport.Frame(encodedHeader, packet.attachments()));
    }

    private void receiveRequest(int senderNodeId, RpcHeader header, List<byte[]> attachments)
            throws InvalidProtocolBufferException {
        Registration<?, ?> registration = findRegistration(senderNodeId, header.getMethodId(), header.getRequestId());
        if (registration == null) {
            return;
        }
        if (!isMember.test(senderNodeId) && !unrestrictedMethods.contains(registration.method())) {
            sendError(senderNodeId, header.getRequestId(), "nodeId=" + senderNodeId + " is not in the cluster map");
        } else if (registration.method().isReplaceable() && environment.mustYieldCpu()) {
            sendError(senderNodeId, header.getRequestId(), "the node is starved of CPU");
        } else {
            MessageLite request = registration.method().requestParser().parseFrom(header.getMessage());
            dispatchRequest(
                    senderNodeId, header.getMethodId(), header.getRequestId(), new Packet<>(request, attachments));
        }
    }

    /** Returns the registration of {@code methodId}, or answers the request with an error and returns null. */
    private @Nullable Registration<?, ?> findRegistration(int senderNodeId, int methodId, long requestId) {
        Registration<?, ?> registration = registrations.get(methodId);
        if (registration == null) {
            sendError(senderNodeId, requestId, "methodId=" + methodId + " has no handler");
        }
        return registration;
    }

    @SuppressWarnings("unchecked") // A method id determines the request type.
    private <Q extends MessageLite> void dispatchRequest(
            int senderNodeId, int methodId, long requestId, Packet<Q> request) {
        Registration<Q, ?> registration = (Registration<Q, ?>) findRegistration(senderNodeId, methodId, requestId);
        if (registration == null) {
            return;
        }
        recordActivity(registration.method());
        try {
            registration.handler().handleRequest(senderNodeId, request).whenComplete((response, failure) -> {
                if (failure != null) {
                    reportFailure(senderNodeId, requestId, failure);
                } else if (senderNodeId == environment.getNodeId()) {
                    completeCall(requestId, response);
                } else if (requestId != 0) {
                    boolean isSent = sendPacket(senderNodeId, /* methodId= */ 0, requestId, response);
                    if (!isSent && registration.method().isReadOnly()) {
                        reportDroppedResponse(senderNodeId, requestId, RETRY_DELAY_NANOS);
                    }
                }
            });
        } catch (UnavailableException | UncheckedIOException failure) {
            reportFailure(senderNodeId, requestId, failure);
        }
    }

    /** The report can meet the same full backlog as the response. It is then repeated after {@code delayNanos}. */
    private void reportDroppedResponse(int nodeId, long requestId, long delayNanos) {
        if (!send(nodeId, REPORT_DROPPED_RESPONSE, Packet.of(Int64Value.of(requestId)))
                && delayNanos <= MAX_REPORT_DELAY_NANOS
                && delayedReportCount < MAX_DELAYED_REPORT_COUNT) {
            delayedReportCount++;
            eventLoop.schedule(delayNanos, () -> {
                delayedReportCount--;
                reportDroppedResponse(nodeId, requestId, 2 * delayNanos);
            });
        }
    }

    /** Repeating all requests at once would fill the backlog again, and compute most responses in vain. */
    private void queueRetry(int nodeId, long requestId) {
        PendingCall<?> call = pendingCalls.get(requestId);
        if (call == null || call.nodeId() != nodeId || call.request() == null) {
            return;
        }
        SequencedMap<Long, Long> retryQueue = retryQueues.computeIfAbsent(nodeId, _ -> new LinkedHashMap<>());
        long delayNanos = retryQueue.computeIfAbsent(requestId, _ -> RETRY_DELAY_NANOS);
        if (retryQueue.sequencedKeySet().getFirst() == requestId) {
            retryQueue.put(requestId, Math.min(2 * delayNanos, MAX_RETRY_DELAY_NANOS));
            scheduleRetry(requestId, delayNanos);
        }
    }

    private void scheduleRetry(long requestId, long delayNanos) {
        eventLoop.schedule(delayNanos, () -> {
            PendingCall<?> call = pendingCalls.get(requestId);
            if (call != null
                    && call.request() != null
                    && !sendRequest(call.nodeId(), call.method(), requestId, call.request())) {
                scheduleRetry(requestId, Math.min(2 * delayNanos, MAX_RETRY_DELAY_NANOS));
            }
        });
    }

    /**
     * Removes a call that has ended from the retry queue of {@code nodeId}, and repeats its successor. The delay leaves
     * the connection to other frames.
     */
    private void removeRetry(int nodeId, long requestId) {
        SequencedMap<Long, Long> retryQueue = retryQueues.get(nodeId);
        if (retryQueue == null) {
            return;
        }
        boolean wasFirst = retryQueue.sequencedKeySet().getFirst() == requestId;
        retryQueue.remove(requestId);
        if (retryQueue.isEmpty()) {
            retryQueues.remove(nodeId);
        } else if (wasFirst) {
            scheduleRetry(retryQueue.sequencedKeySet().getFirst(), RETRY_DELAY_NANOS);
        }
    }

    private void reportFailure(int senderNodeId, long requestId, Throwable failure) {
        Throwable cause = Futures.unwrapFailure(failure);
        if (Futures.isOperatingError(cause)) {
            sendError(senderNodeId, requestId, String.valueOf(cause.getMessage()));
        } else {
            environment.halt(cause);
        }
    }

    private void sendError(int nodeId, long requestId, String error) {
        if (nodeId == environment.getNodeId()) {
            failCall(requestId, error);
        } else if (requestId != 0) {
            RpcHeader header = RpcHeader.newBuilder()
                    .setRequestId(requestId)
                    .setError(error)
                    .build();
            environment.getTransport().send(nodeId, new Transport.Frame(header.toByteArray(), List.of()));
        }
    }

    @SuppressWarnings("unchecked") // A request id determines the response type.
    private <R extends MessageLite> void completeCall(long requestId, Packet<R> response) {
        PendingCall<R> call = (PendingCall<R>) pendingCalls.remove(requestId);
        if (call != null) {
            call.timer().cancel();
            removeRetry(call.nodeId(), requestId);
            call.future().complete(response);
        }
    }

    private void failCall(long requestId, String reason) {
        PendingCall<?> call = pendingCalls.remove(requestId);
        if (call != null) {
            call.timer().cancel();
            removeRetry(call.nodeId(), requestId);
            call.future()
                    .completeExceptionally(new UnavailableException(
                            call.method().name() + " to nodeId=" + call.nodeId() + " failed: " + reason));
        }
    }
}
