package io.stageflow.simulation.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.EmittingStage;
import io.stageflow.core.graph.KeyedCall;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import io.stageflow.simulation.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Appends each item to its key's list, releases its body, and passes it to the deferred stages. */
class RecordingStage implements KeyedStage<String> {
    static final KeyedCall.Query<String, String> LIST =
            new KeyedCall.Query<>("list", Codec.TEXT, Codec.TEXT, (state, _) -> readList(state));

    private final String name;

    RecordingStage(String name) {
        this.name = name;
    }

    @Override
    public void applyItem(KeyedState state, String item, BodyReference body) {
        int index = state.findValue("count", SimulatedCluster.INTEGER_CODEC).orElse(0);
        state.putValue("count", SimulatedCluster.INTEGER_CODEC, index + 1);
        state.put(SimulatedCluster.INTEGER_CODEC.encode(index), Codec.TEXT.encode(extendPath(state, item)));
        state.emitOutput(Codec.TEXT, extendPath(state, item), body);
        state.releaseBody(body);
    }

    @Override
    public List<KeyedCall<?, ?>> listCalls() {
        return List.of(LIST);
    }

    String extendPath(KeyedView state, String item) {
        return item + " " + name + "@" + state.getKey();
    }

    private static String readList(KeyedView state) {
        List<String> items = new ArrayList<>();
        state.scan(new byte[] {0}, new byte[] {1}, (_, value) -> items.add(new String(value, UTF_8)));
        return String.join("\n", items);
    }

    /** Also emits each item to the key that {@code keyFunction} computes. */
    static final class Emitting extends RecordingStage implements EmittingStage<String, String> {
        private final UnaryOperator<String> keyFunction;

        Emitting(String name, UnaryOperator<String> keyFunction) {
            super(name);
            this.keyFunction = keyFunction;
        }

        /** Emits the command as an item, unless it is empty. */
        @Override
        public byte[] applyCommand(KeyedState state, byte[] command) {
            if (command.length > 0) {
                String item = new String(command, UTF_8);
                emitItem(state, keyFunction.apply(item), item);
            }
            return command;
        }

        @Override
        public Codec<String> getOutputCodec() {
            return Codec.TEXT;
        }

        @Override
        public void applyItem(KeyedState state, String item, BodyReference body) {
            super.applyItem(state, item, body);
            String key = keyFunction.apply(item);
            emitItem(state, key, extendPath(state, item) + " to " + key);
        }
    }
}
