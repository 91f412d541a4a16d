package io.stageflow.cluster.queue;

import com.google.protobuf.Empty;
import io.stageflow.cluster.graph.proto.RoutedItems;
import io.stageflow.cluster.graph.proto.StoredRequest;
import io.stageflow.cluster.graph.proto.VertexNames;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.LaterStages;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.rpc.RpcMethod;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Names the keyed stages that a request or an item can reach. During a rolling restart, a node whose graph lacks one of
 * them must not route it, because the result would omit that stage's items. Owned by the event loop, except for
 * {@link #listRequiredStages}.
 */
public final class StageRequirements {
    private static final RpcMethod<Empty, VertexNames> LIST_VERTICES =
            new RpcMethod<>(87, "list-vertices", Empty.parser(), VertexNames.parser());
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Rpc rpc;
    private final Membership membership;
    private final boolean hasSeveralKeyedStages;
    private final Map<String, Set<String>> laterStageNamesByVertex;

    public StageRequirements(Rpc rpc, Membership membership, Graph<?> graph) {
        this.rpc = rpc;
        this.membership = membership;
        this.hasSeveralKeyedStages = graph.keyedVertices().size() > 1;
        this.laterStageNamesByVertex = LaterStages.computeLaterStageNames(graph);
        VertexNames ownNames = VertexNames.newBuilder()
                .addAllNames(graph.vertices().stream().map(Graph.Vertex::name).toList())
                .build();
        rpc.registerHandler(LIST_VERTICES, (_, _) -> CompletableFuture.completedFuture(Packet.of(ownNames)));
    }

    /**
     * Returns {@code StoredRequest.keyed_stage_names}. No keyed stage can be removed, so a graph's only one is not new.
     */
    public Set<String> listRequiredStages(String sourceName) {
        return hasSeveralKeyedStages ? getLaterStageNames(sourceName) : Set.of();
    }

    /** Returns {@code items} with {@code RoutedItems.later_stage_names}. */
    RoutedItems addLaterStages(RoutedItems items) {
        if (!hasSeveralKeyedStages) {
            return items;
        }
        Set<String> names = new TreeSet<>();
        items.getItemsList()
                .forEach(item ->
                        names.addAll(getLaterStageNames(item.getPosition().getVertexName())));
        return items.toBuilder().addAllLaterStageNames(names).build();
    }

    /**
     * Returns the vertices of {@code request} that this node lacks, once its writer has removed one of them too or is
     * lost. Until then, fails with an {@link UnavailableException} if there are any.
     */
    CompletableFuture<List<String>> listRemovedVertices(int writerNodeId, StoredRequest request) {
        List<String> missingNames = Stream.concat(
                        Stream.of(request.getSourceName()), request.getKeyedStageNamesList().stream())
                .filter(name -> !name.isEmpty() && !laterStageNamesByVertex.containsKey(name))
                .toList();
        if (missingNames.isEmpty() || membership.getMap().isLost(writerNodeId)) {
            return CompletableFuture.completedFuture(missingNames);
        }
        return rpc.call(writerNodeId, LIST_VERTICES, Packet.of(Empty.getDefaultInstance()), TIMEOUT)
                .thenApply(response -> {
                    if (response.message().getNamesList().containsAll(missingNames)) {
                        throw new UnavailableException(
                                "this node lacks vertices=%s of writerNodeId=%d".formatted(missingNames, writerNodeId));
                    }
                    return missingNames;
                });
    }

    private Set<String> getLaterStageNames(String vertexName) {
        return laterStageNamesByVertex.getOrDefault(vertexName, Set.of());
    }
}
