package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.mail.mailbox.Filters;
import io.stageflow.mail.mailbox.MailboxVersions;
import io.stageflow.mail.mime.FallbackVerdict;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.proto.FilterState;
import io.stageflow.mail.proto.Filtering;
import io.stageflow.mail.search.IndexOutputs;
import java.util.function.Consumer;

/**
 * Sends the deliveries of a mailbox through the filter stage, while it has an active script or earlier deliveries have
 * not returned. The second condition keeps their order when the user deactivates the script.
 */
final class FilterQueue {
    /** Stands for both conditions, so that the other mailboxes need no read. */
    private static final String MARK = "filter";

    private static final byte[] STATE_KEY = MailboxLayout.FILTER.createKey(0, 0);

    private FilterQueue() {}

    static boolean needsFilter(KeyedView state) {
        return MailboxVersions.hasVersion4(state) && (state.hasMark(MARK) || Filters.isForwardKey(state.getKey()));
    }

    /**
     * Emits the index's output already, so that the summary that travels with {@code delivery} serves it. A fallback
     * verdict must wait, because its output starts a rescan, which looks for the message in Junk.
     */
    static void addDelivery(KeyedState state, Delivery delivery, BodyReference body) {
        Filtering.Builder filtering = Filtering.newBuilder();
        if (!FallbackVerdict.isFallback(delivery.getHeaderPrefix())) {
            filtering.setSequence(state.emitOutput(IndexOutputs.encodeStored(delivery), body));
        }
        state.emitFeedback(delivery.toBuilder().setFiltering(filtering).build().toByteArray(), body);
        updateState(state, queue -> queue.setQueuedCount(queue.getQueuedCount() + 1));
    }

    static void completeDelivery(KeyedState state, Delivery delivery, BodyReference body) {
        // After a loss, a partition can get an item whose emission it has lost.
        updateState(state, queue -> queue.setQueuedCount(Math.max(0, queue.getQueuedCount() - 1)));
        new FilteredDelivery(state, delivery, body).applyResult();
    }

    static void setHasActiveScript(KeyedState state, boolean hasActiveScript) {
        updateState(state, queue -> queue.setHasActiveScript(hasActiveScript));
    }

    private static void updateState(KeyedState state, Consumer<FilterState.Builder> change) {
        byte[] stored = state.get(STATE_KEY);
        FilterState.Builder queue = Codec.decodeTrusted(FilterState::parseFrom, stored).toBuilder();
        change.accept(queue);
        byte[] changed = queue.build().toByteArray();
        if (changed.length > 0) {
            state.put(STATE_KEY, changed);
        } else {
            state.delete(STATE_KEY);
        }
        if ((stored != null) != (changed.length > 0)) {
            state.setMark(MARK, changed.length > 0);
        }
    }
}
