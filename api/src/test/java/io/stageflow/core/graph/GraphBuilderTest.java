package io.stageflow.core.graph;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.testing.InMemoryRuntime;
import java.util.List;
import org.junit.jupiter.api.Test;

class GraphBuilderTest {
    private static final KeyedCall.Query<String, String> READ = new KeyedCall.Query<>(
            "read",
            Codec.TEXT,
            Codec.TEXT,
            (state, name) -> state.findValue(name, Codec.TEXT).orElse(""));

    private final GraphBuilder builder = new GraphBuilder();
    private final GraphBuilder.SourceFlow<String> lines = builder.addSource("lines", Codec.TEXT);

    private static class Concatenation implements KeyedStage<String> {
        @Override
        public void applyItem(KeyedState state, String item, BodyReference body) {
            state.putValue("text", Codec.TEXT, READ.handler().apply(state, "text") + item + ";");
        }

        @Override
        public List<KeyedCall<?, ?>> listCalls() {
            return List.of(READ);
        }
    }

    private static final class Relay extends Concatenation implements EmittingStage<String, String> {
        final KeyedCall.Command<String, String> send =
                new KeyedCall.Command<>("send", Codec.TEXT, Codec.TEXT, (state, key) -> {
                    emitItem(state, key, "from " + state.getKey());
                    return "sent";
                });

        @Override
        public Codec<String> getOutputCodec() {
            return Codec.TEXT;
        }

        @Override
        public List<KeyedCall<?, ?>> listCalls() {
            return List.of(READ, send);
        }
    }

    @Test
    void filtersSplitsBranchesMergesAndComputesKeys() {
        var words = lines.flatMap(line -> List.of(line.split(" ", -1)), Codec.TEXT)
                .merge(builder.addSource("words", Codec.TEXT))
                .filter(word -> !word.isEmpty())
                .branch(word -> word.length() > 2);
        words.matching()
                .map(word -> word + "!", Codec.TEXT)
                .merge(words.others())
                .keyBy(word -> word.substring(0, 1))
                .addKeyedStage("initials", new Concatenation());
        lines.addKeyedStage("archive", new Concatenation());
        InMemoryRuntime<String> runtime = new InMemoryRuntime<>(builder.build(lines));

        runtime.submitRequest(List.of("a"), "ant  bee an", new byte[0]);
        runtime.getSource("words", Codec.TEXT).submitRequest(List.of("a"), "by", new byte[0]);

        assertThat(readText(runtime, "initials", "a")).isEqualTo("ant!;an;");
        assertThat(readText(runtime, "initials", "b")).isEqualTo("bee!;by;");
        assertThat(readText(runtime, "archive", "a")).isEqualTo("ant  bee an;");
    }

    @Test
    void passesTheItemOfACommandToAStageThatSharesTheState() {
        Relay relay = new Relay();
        var sent = lines.addKeyedStage("send", relay);
        sent.addKeyedStage("receive", new Concatenation(), sent);
        InMemoryRuntime<String> runtime = new InMemoryRuntime<>(builder.build(lines));

        assertThat(runtime.getKeyedClient().executeCommand("a", relay.send, "b").join())
                .isEqualTo("sent");
        assertThat(readText(runtime, "send", "b")).isEqualTo("from a;");
    }

    @Test
    void namesTheVertexOfAnInvalidGraph() {
        assertThatThrownBy(() -> builder.build(lines)).hasMessageContaining("vertex=lines has no successor");
        var relayed = lines.addKeyedStage("relay", new Relay());
        assertThatThrownBy(() -> builder.build(lines)).hasMessageContaining("vertex=relay has no successor");
        var end = relayed.addKeyedStage("end", new Concatenation());
        assertThatThrownBy(() -> end.filter(_ -> true)).hasMessageContaining("vertex=end is not an EmittingStage");
        assertThatThrownBy(() -> lines.merge(new GraphBuilder().addSource("other", Codec.TEXT)))
                .hasMessageContaining("vertex=other belongs to another");
        assertThatThrownBy(() -> builder.build(lines).getSourceVertex("end", Codec.TEXT))
                .hasMessageContaining("vertex=end is not a source");
        assertThatThrownBy(() -> Graph.fromSource("lines", Codec.TEXT).addKeyedStage("lambda", (_, _, _) -> {}))
                .hasMessageContaining("vertex=lambda is a lambda");
        relayed.addKeyedStage("end", new Concatenation());
        assertThatThrownBy(() -> builder.build(lines)).hasMessageContaining("vertex=end has the name of another");
    }

    private static String readText(GraphRuntime<?> runtime, String stageName, String key) {
        return runtime.getKeyedClient(stageName).runQuery(key, READ, "text").join();
    }
}
