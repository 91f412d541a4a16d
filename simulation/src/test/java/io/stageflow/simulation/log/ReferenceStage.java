package io.stageflow.simulation.log;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.simulation.SimulatedCluster;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A keyed stage that keeps, per key, the ids of its requests and their body references. A command releases a reference,
 * or deletes the output whose sequence is its only byte.
 */
final class ReferenceStage implements KeyedStage<Integer> {
    record Element(int requestId, BodyReference reference) {}

    record Listing(long lossGeneration, long replayCount, List<Element> elements) {}

    private static final byte[] LIST_KEY = {0};

    static Graph<Integer> createGraph() {
        return Graph.fromSource("submit", SimulatedCluster.INTEGER_CODEC)
                .addKeyedStage("references", new ReferenceStage());
    }

    static Listing decodeListing(byte[] result) {
        ByteBuffer buffer = ByteBuffer.wrap(result);
        Listing listing = new Listing(buffer.getLong(), buffer.getLong(), new ArrayList<>());
        while (buffer.hasRemaining()) {
            int requestId = buffer.getInt();
            byte[] reference = new byte[buffer.getInt()];
            buffer.get(reference);
            listing.elements().add(new Element(requestId, new BodyReference(reference)));
        }
        return listing;
    }

    @Override
    public void applyItem(KeyedState state, Integer requestId, BodyReference body) {
        byte[] list = readList(state);
        state.put(
                LIST_KEY,
                ByteBuffer.allocate(list.length + 8 + body.encoded().length)
                        .put(list)
                        .putInt(requestId)
                        .putInt(body.encoded().length)
                        .put(body.encoded())
                        .array());
        state.emitOutput(("output-" + requestId).getBytes(StandardCharsets.UTF_8), body);
    }

    @Override
    public byte[] applyCommand(KeyedState state, byte[] command) {
        if (command.length == 1) {
            state.deleteOutput(command[0]);
        } else {
            state.releaseBody(new BodyReference(command));
        }
        return new byte[0];
    }

    @Override
    public byte[] runQuery(KeyedView state, byte[] query) {
        byte[] list = readList(state);
        return ByteBuffer.allocate(16 + list.length)
                .putLong(state.getLossGeneration())
                .putLong(state.getReplayCount())
                .put(list)
                .array();
    }

    private static byte[] readList(KeyedView state) {
        return Objects.requireNonNullElse(state.get(LIST_KEY), new byte[0]);
    }
}
