package io.stageflow.cluster.delivery;

import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.MessageLog;
import io.stageflow.core.graph.BodyReference;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unfinished requests of one ordering key. It releases them to their partitions in order (I7), and finishes them in
 * order (I9). Owned by the event loop.
 */
public final class Resequencer {
    /** One record on its way to the keyed stage. */
    public abstract static class Request {
        public final MessageId messageId;
        private @Nullable Runnable delivery;
        private boolean isApplied;

        public Request(MessageId messageId) {
            this.messageId = messageId;
        }

        /** All partitions have applied this request. */
        public void onApplied() {}

        /** All partitions have applied this request and its predecessors. */
        public abstract void onFinished();
    }

    private final MessageLog log;
    private final DeliveryRouter router;
    private final ArrayDeque<Request> heldRequests = new ArrayDeque<>(2);
    private final ArrayDeque<Request> releasedRequests = new ArrayDeque<>(2);

    public Resequencer(MessageLog log, DeliveryRouter router) {
        this.log = log;
        this.router = router;
    }

    public void addRequest(Request request) {
        heldRequests.add(request);
    }

    public @Nullable Request getLastUnfinished() {
        return heldRequests.isEmpty() ? releasedRequests.peekLast() : heldRequests.getLast();
    }

    /** Delivers {@code request} once all earlier requests have been released. */
    public void releaseRequest(Request request, DeliveryRouter.Route route, RoutedItems items, BodyReference body) {
        request.delivery = () -> router.deliverItem(route, items, body, () -> {
            log.markApplied(request.messageId, body, route.mayBeDuplicate());
            markApplied(request);
        });
        releaseLeadingRequests();
    }

    /** Ends a request that a takeover has finished, and that this resequencer has not released. */
    public void skipRequest(Request request) {
        heldRequests.remove(request);
        request.onApplied();
        request.onFinished();
        releaseLeadingRequests();
    }

    private void releaseLeadingRequests() {
        for (Request first = heldRequests.peek();
                first != null && first.delivery != null;
                first = heldRequests.peek()) {
            releasedRequests.add(heldRequests.remove());
            first.delivery.run();
            first.delivery = null;
        }
    }

    /** Removes and returns the requests that have not been released to their partitions. */
    public List<Request> removeHeldRequests() {
        List<Request> requests = List.copyOf(heldRequests);
        heldRequests.clear();
        return requests;
    }

    private void markApplied(Request request) {
        request.isApplied = true;
        request.onApplied();
        while (!releasedRequests.isEmpty() && releasedRequests.element().isApplied) {
            Request finished = releasedRequests.remove();
            log.markFinished(finished.messageId);
            finished.onFinished();
        }
    }
}
