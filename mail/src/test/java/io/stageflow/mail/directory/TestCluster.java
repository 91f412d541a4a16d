package io.stageflow.mail.directory;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.testing.InMemoryRuntime;
import io.stageflow.mail.mailbox.stage.MailboxStage;
import io.stageflow.mail.proto.Delivery;
import io.stageflow.mail.registry.AccountRegistry;
import io.stageflow.mail.registry.RegistryStage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The replicated state that the directories of several nodes share. */
final class TestCluster implements KeyedClient, AutoCloseable {
    static final LocalDomains DOMAINS = new LocalDomains(Set.of("a.test", "B.test", "straße.test"), "ann@a.test");

    final Set<String> accessedKeys = ConcurrentHashMap.newKeySet();
    volatile boolean isUnavailable;
    volatile boolean isUpgrading;

    private volatile InMemoryRuntime<Delivery> runtime = createRuntime();
    private volatile Function<String, InMemoryRuntime<Delivery>> runtimeByKey = _ -> runtime;
    private final List<StoredDirectory> directories = new ArrayList<>();

    StoredDirectory startDirectory(UserStore store) {
        return startDirectory(store, () -> true, () -> 0);
    }

    StoredDirectory startDirectory(UserStore store, BooleanSupplier isConnected, LongSupplier nanoClock) {
        directories.add(new StoredDirectory(
                store, DOMAINS, new AccountRegistry(new NodeClient(isConnected), nanoClock), new Metrics()));
        return directories.getLast();
    }

    MailboxAssignments createAssignments(StoredDirectory directory) {
        return new MailboxAssignments(directory, new AccountRegistry(this));
    }

    void deliverMessage(String mailbox) {
        runtime.submitRequest(
                List.of(mailbox), Delivery.newBuilder().setBodySizeBytes(1).build(), new byte[1]);
    }

    /** Discards the state of a partition that has only the keys that satisfy {@code isLost}. */
    void loseKeys(Predicate<String> isLost) {
        InMemoryRuntime<Delivery> replacement = createRuntime();
        replacement.getKeyedClient().setLossGeneration(1);
        runtimeByKey = key -> isLost.test(key) ? replacement : runtime;
    }

    /** Discards the replicated state, as a double loss can, and replays the message log. */
    void loseStateAndReplayLog() {
        InMemoryRuntime<Delivery> replacement = createRuntime();
        replacement.getKeyedClient().setLossGeneration(1);
        runtime.listRequests()
                .forEach(request -> replacement.submitRequest(request.keys(), request.input(), request.body()));
        runtime = replacement;
    }

    @Override
    public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
        return accessKey(key, () -> runtimeByKey.apply(key).getKeyedClient().executeCommand(key, command));
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        return accessKey(key, () -> runtimeByKey.apply(key).getKeyedClient().runQuery(key, query));
    }

    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        directories.forEach(StoredDirectory::close);
    }

    private CompletableFuture<byte[]> accessKey(String key, Supplier<CompletableFuture<byte[]>> operation) {
        accessedKeys.add(key);
        return isUnavailable ? createFailure() : operation.get();
    }

    private static InMemoryRuntime<Delivery> createRuntime() {
        return new InMemoryRuntime<>(Graph.fromSource("receive", Codec.of(Delivery::toByteArray, Delivery::parseFrom))
                .addKeyedStage("mailbox-write", new RegistryStage<>(new MailboxStage())));
    }

    private static CompletableFuture<byte[]> createFailure() {
        return CompletableFuture.failedFuture(new UnavailableException("no majority"));
    }

    private final class NodeClient implements KeyedClient {
        private final BooleanSupplier isConnected;

        NodeClient(BooleanSupplier isConnected) {
            this.isConnected = isConnected;
        }

        @Override
        public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
            return isConnected.getAsBoolean() ? TestCluster.this.executeCommand(key, command) : createFailure();
        }

        @Override
        public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
            return isConnected.getAsBoolean() ? TestCluster.this.runQuery(key, query) : createFailure();
        }

        @Override
        public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
            return TestCluster.this.awaitChange(key, query, knownResult);
        }
    }
}
