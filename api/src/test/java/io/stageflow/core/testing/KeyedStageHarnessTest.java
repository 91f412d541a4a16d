package io.stageflow.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import org.junit.jupiter.api.Test;

class KeyedStageHarnessTest {
    private static final Codec<String> TEXT = Codec.of(text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));

    private static class ConcatenatingStage implements KeyedStage<String> {
        @Override
        public void applyItem(KeyedState state, String item, BodyReference body) {
            state.putValue("text", TEXT, state.findValue("text", TEXT).orElse("") + item);
            state.releaseBody(body);
        }

        @Override
        public byte[] runQuery(KeyedView state, byte[] query) {
            return TEXT.encode(state.findValue("text", TEXT).orElse(""));
        }
    }

    @Test
    void appliesItemsPerKey() {
        var harness = new KeyedStageHarness<>(ConcatenatingStage::new, TEXT)
                .applyItem("a", "1")
                .applyItem("b", "2")
                .applyItem("a", "3");
        assertThat(harness.runQuery("a", new byte[0])).asString(UTF_8).isEqualTo("13");
        assertThat(harness.listReleases())
                .extracting(InMemoryPartition.Release::key)
                .containsExactly("a", "b", "a");
    }

    @Test
    void detectsStateInStageInstance() {
        var harness = new KeyedStageHarness<>(
                        () -> new ConcatenatingStage() {
                            private int itemCount;

                            @Override
                            public void applyItem(KeyedState state, String item, BodyReference body) {
                                super.applyItem(state, item + itemCount++, body);
                            }
                        },
                        TEXT)
                .applyItem("a", "x");
        assertThatThrownBy(() -> harness.applyItem("a", "y"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("not deterministic");
    }
}
