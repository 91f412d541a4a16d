package io.stageflow.core.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedCall;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedStage;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.KeyedView;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Tests one {@link KeyedStage} without a thread, socket or disk. Not thread-safe.
 *
 * <p>Each call runs on two replicas: one keeps its stage instance, and the other gets a new one, as after a restart. An
 * {@code AssertionError} reports any difference in their entries, outputs, releases or results, which would make the
 * replicas of a cluster diverge.
 */
public final class KeyedStageHarness<I> {
    private static final String SOURCE_NAME = "source";

    private final Codec<I> codec;
    private final InMemoryRuntime<I> replica;
    private final InMemoryRuntime<I> restartingReplica;

    public KeyedStageHarness(Supplier<KeyedStage<I>> factory, Codec<I> codec) {
        this.codec = codec;
        KeyedStage<I> stage = factory.get();
        replica = createReplica(new SuppliedStage<>(() -> stage), codec);
        restartingReplica = createReplica(new SuppliedStage<>(factory), codec);
    }

    /** Makes later calls run with {@code version} in effect. The default is the stage's own version. */
    public KeyedStageHarness<I> setStageVersion(int version) {
        replica.getKeyedClient().setStageVersion(version);
        restartingReplica.getKeyedClient().setStageVersion(version);
        return this;
    }

    /** Applies {@code item} to {@code key}, after passing it through the codec. */
    public KeyedStageHarness<I> applyItem(String key, I item) {
        var request = new InMemoryRuntime.Request<>(List.of(key), item, codec.encode(item));
        callReplicas(
                key,
                runtime -> runtime.applyRequest(new Graph.SourceVertex<>(SOURCE_NAME, codec), request, null)
                        .requestId()
                        .getBytes(UTF_8));
        return this;
    }

    public byte[] executeCommand(String key, byte[] command) {
        return callReplicas(
                key,
                runtime -> runtime.getKeyedClient().executeCommand(key, command).join());
    }

    public <A, R> R executeCommand(String key, KeyedCall.Command<A, R> command, A argument) {
        Codec<R> resultCodec = command.resultCodec();
        return Codec.decodeTrusted(
                resultCodec::decode,
                callReplicas(
                        key,
                        runtime -> resultCodec.encode(runtime.getKeyedClient()
                                .executeCommand(key, command, argument)
                                .join())));
    }

    public <A, R> R runQuery(String key, KeyedCall.Query<A, R> query, A argument) {
        Codec<R> resultCodec = query.resultCodec();
        return Codec.decodeTrusted(
                resultCodec::decode,
                callReplicas(
                        key,
                        runtime -> resultCodec.encode(runtime.getKeyedClient()
                                .runQuery(key, query, argument)
                                .join())));
    }

    public byte[] runQuery(String key, byte[] query) {
        return callReplicas(
                key, runtime -> runtime.getKeyedClient().runQuery(key, query).join());
    }

    public List<KeyedOutput> listOutputs() {
        return replica.getKeyedClient().listOutputs();
    }

    public List<InMemoryPartition.EmittedItem> listEmittedItems() {
        return replica.getKeyedClient().listEmittedItems();
    }

    public List<InMemoryPartition.Release> listReleases() {
        return replica.getKeyedClient().listReleases();
    }

    private byte[] callReplicas(String key, Function<InMemoryRuntime<I>, byte[]> call) {
        byte[] result = call.apply(replica);
        String expected = describeReplica(replica, key, result);
        String actual = describeReplica(restartingReplica, key, call.apply(restartingReplica));
        if (!expected.equals(actual)) {
            throw new AssertionError("the stage is not deterministic for key=%s:%n%s%nafter restarts:%n%s"
                    .formatted(key, expected, actual));
        }
        return result;
    }

    private static String describeReplica(InMemoryRuntime<?> runtime, String key, byte[] result) {
        HexFormat hex = HexFormat.of();
        InMemoryPartition<?> partition = runtime.getKeyedClient();
        return "result=%s, entries=%s, outputs=%s, emittedItems=%s, releases=%s"
                .formatted(
                        hex.formatHex(result),
                        partition.copyEntries(key).entrySet().stream()
                                .map(entry -> hex.formatHex(entry.getKey()) + ":" + hex.formatHex(entry.getValue()))
                                .toList(),
                        partition.listOutputs().stream()
                                .map(output -> hex.formatHex(output.value()) + "@" + output.body())
                                .toList(),
                        partition.listEmittedItems().stream()
                                .map(item -> item.key() + ":" + hex.formatHex(item.value()))
                                .toList(),
                        partition.listReleases());
    }

    private static <I> InMemoryRuntime<I> createReplica(KeyedStage<I> stage, Codec<I> codec) {
        return new InMemoryRuntime<>(Graph.fromSource(SOURCE_NAME, codec).addKeyedStage("stage", stage));
    }

    private record SuppliedStage<I>(Supplier<KeyedStage<I>> factory) implements KeyedStage<I> {
        @Override
        public int getVersion() {
            return factory.get().getVersion();
        }

        @Override
        public void applyItem(KeyedState state, I item, BodyReference body) {
            factory.get().applyItem(state, item, body);
        }

        @Override
        public byte[] applyCommand(KeyedState state, byte[] command) {
            return factory.get().applyCommand(state, command);
        }

        @Override
        public byte[] runQuery(KeyedView state, byte[] query) {
            return factory.get().runQuery(state, query);
        }
    }
}
