package io.stageflow.cluster.queue;

import io.stageflow.cluster.graph.proto.StoredRequest;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.FeedbackStage;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.stage.GraphTraversal.StageCaller;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Completes the items of one load of a feedback channel, with one query per key. Owned by the event loop. */
final class FeedbackInputs {
    private final FeedbackStage<Object> stage;
    private final KeyedClient client;
    private final Map<String, CompletableFuture<byte[]>> queryResultsByKey = new HashMap<>();

    @SuppressWarnings("unchecked") // Flow has matched the type of the stage to that of the channel's items.
    FeedbackInputs(FeedbackStage<?> stage, KeyedClient client) {
        this.stage = (FeedbackStage<Object>) stage;
        this.client = client;
    }

    /** The query is linearizable, because a split may have moved {@code key} to a partition with a lagging replica. */
    CompletableFuture<byte[]> runQuery(String key) {
        return queryResultsByKey.computeIfAbsent(key, _ -> client.runQuery(key, stage.createQuery()));
    }

    /** Returns a caller that passes completed items to {@code caller}. */
    StageCaller completeInputs(String key, byte[] queryResult, RecordContent content, StageCaller caller) {
        StoredRequest request = Codec.decodeTrusted(StoredRequest::parseFrom, content.input());
        FeedbackStage.Context context = new FeedbackStage.Context(
                key, queryResult, content.keys(), request.getInput().toByteArray());
        return (vertex, input) -> caller.callStage(vertex, stage.completeItem(input, context));
    }
}
