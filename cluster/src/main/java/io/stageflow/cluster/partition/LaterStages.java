package io.stageflow.cluster.partition;

import io.stageflow.core.graph.Graph;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds the keyed stages that must be in effect before a partition accepts an item or an emitting command. */
public final class LaterStages {
    private LaterStages() {}

    /** Returns the keyed stages that follow each vertex, by the vertex's name. */
    public static Map<String, Set<String>> computeLaterStageNames(Graph<?> graph) {
        Map<String, Set<String>> namesByVertex = new HashMap<>();
        for (Graph.Vertex vertex : graph.vertices().reversed()) {
            Set<String> names = new TreeSet<>();
            for (Graph.Edge edge : graph.listEdgesFrom(vertex.name())) {
                names.addAll(namesByVertex.getOrDefault(edge.to().name(), Set.of()));
                if (edge.to() instanceof Graph.KeyedVertex && !graph.isFeedbackVertex(vertex.name())) {
                    names.add(edge.to().name());
                }
            }
            namesByVertex.put(vertex.name(), names);
        }
        return namesByVertex;
    }
}
