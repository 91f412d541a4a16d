package io.stageflow.simulation.graph;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.StatelessStage;
import java.util.function.UnaryOperator;

/** A stateless stage that applies {@code function}, and whose fallback marks the item. */
record FunctionStage(UnaryOperator<String> function) implements StatelessStage<String, String> {
    @Override
    public String processItem(String input, Body body) {
        return function.apply(input);
    }

    @Override
    public String createFallback(String input) {
        return input + " fallback";
    }
}
