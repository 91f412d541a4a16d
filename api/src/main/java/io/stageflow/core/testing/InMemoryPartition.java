package io.stageflow.core.testing;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.ChangeFeed;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.UnavailableException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One keyed stage of an {@link InMemoryRuntime}, whose only partition holds the state of every key. */
public final class InMemoryPartition<T> implements KeyedClient {
    /** One call of {@link KeyedState#releaseBody}. */
    public record Release(String key, BodyReference body) {}

    /** One call of {@link KeyedState#emitEncodedItem}. */
    public record EmittedItem(String key, byte[] value) {}

    /** The state of one key, which stages may share. */
    static final class KeyEntries {
        private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        private final Set<String> marks = new TreeSet<>();
        private CompletableFuture<Void> nextChange = new CompletableFuture<>();

        void notifyWatchers() {
            CompletableFuture<Void> change = nextChange;
            nextChange = new CompletableFuture<>();
            change.complete(null);
        }
    }

    private final InMemoryRuntime<?> runtime;
    private final Graph.KeyedVertex<T> vertex;
    private final Map<String, KeyEntries> states;
    private final List<EmittedItem> emittedItems = new ArrayList<>();
    private final List<KeyedOutput> outputs = new ArrayList<>();
    private final List<Release> releases = new ArrayList<>();
    private final List<ChangeFeed.Change> changes = new ArrayList<>();
    private volatile boolean isRecordingChanges;
    private volatile boolean isAvailable = true;
    private volatile long lossGeneration;
    private volatile long lossNumber;
    private volatile long lossEpochSeconds;
    private volatile long replayCount;
    private volatile int stageVersion;
    private int failedCallCount;

    InMemoryPartition(InMemoryRuntime<?> runtime, Graph.KeyedVertex<T> vertex, Map<String, KeyEntries> states) {
        this.runtime = runtime;
        this.states = states;
        this.vertex = vertex;
        this.stageVersion = vertex.stage().getVersion();
    }

    /** Sets the value that {@link KeyedState#getStageVersion} returns, which is the stage's own version at first. */
    public void setStageVersion(int stageVersion) {
        this.stageVersion = stageVersion;
    }

    /** While {@code isAvailable} is false, commands and queries fail with {@link UnavailableException}. */
    public void setAvailable(boolean isAvailable) {
        this.isAvailable = isAvailable;
    }

    /** Sets the value that {@link KeyedState#getLossGeneration} returns. The entries are kept. */
    public void setLossGeneration(long lossGeneration) {
        synchronized (runtime) {
            this.lossGeneration = lossGeneration;
            List.copyOf(states.values()).forEach(KeyEntries::notifyWatchers);
        }
    }

    /** Advances the loss generation, number and time as a loss at {@code epochSeconds} does. The entries are kept. */
    public void recordLoss(long epochSeconds) {
        synchronized (runtime) {
            lossNumber = (lossNumber != 0 ? lossNumber : lossGeneration) + 1;
            lossEpochSeconds = Math.max(lossEpochSeconds + 1, epochSeconds);
            setLossGeneration(Math.max(lossGeneration + 1, epochSeconds / 60));
        }
    }

    /** Sets the value that {@link KeyedState#getReplayCount} returns. The entries are kept. */
    public void setReplayCount(long replayCount) {
        this.replayCount = replayCount;
    }

    /** Returns the number of commands and queries that failed because the partition was unavailable. */
    public int getFailedCallCount() {
        synchronized (runtime) {
            return failedCallCount;
        }
    }

    /** Sets the value that {@link KeyedState#isRecordingChanges} returns, which is false at first. */
    public void setRecordingChanges(boolean isRecordingChanges) {
        this.isRecordingChanges = isRecordingChanges;
    }

    public List<ChangeFeed.Change> listChanges() {
        synchronized (runtime) {
            return List.copyOf(changes);
        }
    }

    public List<KeyedOutput> listOutputs() {
        synchronized (runtime) {
            return List.copyOf(outputs);
        }
    }

    public List<EmittedItem> listEmittedItems() {
        synchronized (runtime) {
            return List.copyOf(emittedItems);
        }
    }

    /** Returns all keys that have {@code mark}, sorted. */
    public List<String> listMarkedKeys(String mark) {
        synchronized (runtime) {
            return states.keySet().stream()
                    .filter(key -> new State(key, _ -> {}).hasMark(mark))
                    .sorted()
                    .toList();
        }
    }

    public List<Release> listReleases() {
        synchronized (runtime) {
            return List.copyOf(releases);
        }
    }

    @Override
    public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
        return callStage(key, state -> {
            byte[] result = vertex.stage().applyCommand(state, command);
            state.stored.notifyWatchers();
            runtime.runPendingSteps();
            return result;
        });
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        return callStage(key, state -> vertex.stage().runQuery(state, query));
    }

    @Override
    public CompletableFuture<byte[]> runQueryOrCommand(String key, byte[] query, byte[] command) {
        synchronized (runtime) {
            return vertex.stage().needsCommand(new State(key, _ -> {}), query)
                    ? executeCommand(key, command)
                    : runQuery(key, query);
        }
    }

    @Override
    public boolean isUpgradePending() {
        return stageVersion < vertex.stage().getVersion();
    }

    /** Completes at the next write to {@code key}; there is no periodic completion. */
    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        synchronized (runtime) {
            State state = new State(key, _ -> {});
            return Arrays.equals(knownResult, vertex.stage().runQuery(state, query))
                    ? state.stored.nextChange.copy()
                    : CompletableFuture.completedFuture(null);
        }
    }

    /** Answers {@code query} even if the partition is unavailable. The caller holds the runtime's monitor. */
    byte[] answerQuery(String key, byte[] query) {
        return vertex.stage().runQuery(new State(key, _ -> {}), query);
    }

    Map<byte[], byte[]> copyEntries(String key) {
        synchronized (runtime) {
            return new TreeMap<>(new State(key, _ -> {}).entries);
        }
    }

    /** The caller holds the runtime's monitor. */
    void applyItem(String key, byte[] item, BodyReference body, Consumer<byte[]> resultConsumer) {
        State state = new State(key, resultConsumer);
        vertex.stage().applyItem(state, Codec.decodeTrusted(vertex.inputCodec()::decode, item), body);
        state.stored.notifyWatchers();
    }

    private CompletableFuture<byte[]> callStage(String key, Function<State, byte[]> call) {
        Graph.checkKey(key);
        synchronized (runtime) {
            failedCallCount += isAvailable ? 0 : 1;
            return isAvailable
                    ? CompletableFuture.completedFuture(call.apply(new State(key, _ -> {})))
                    : CompletableFuture.failedFuture(new UnavailableException("the partition is unavailable"));
        }
    }

    private final class State implements KeyedState {
        private final String key;
        private final KeyEntries stored;
        private final NavigableMap<byte[], byte[]> entries;
        private final Consumer<byte[]> resultConsumer;

        State(String key, Consumer<byte[]> resultConsumer) {
            this.key = key;
            this.stored = states.computeIfAbsent(key, _ -> new KeyEntries());
            this.entries = stored.entries;
            this.resultConsumer = resultConsumer;
        }

        @Override
        public void emitEncodedItem(String itemKey, byte[] item) {
            emittedItems.add(new EmittedItem(Graph.checkKey(itemKey), item));
            runtime.queueEmittedItem(vertex.name(), itemKey, item, resultConsumer);
        }

        @Override
        public void emitFeedback(byte[] item, BodyReference body) {
            emittedItems.add(new EmittedItem(key, Graph.checkItemSize(item)));
            runtime.queueFeedback(vertex, key, item, body, resultConsumer);
        }

        @Override
        public boolean isRecordingChanges() {
            return isRecordingChanges;
        }

        @Override
        public void recordChange(byte[] change) {
            if (isRecordingChanges) {
                changes.add(new ChangeFeed.Change(String.valueOf(changes.size()), key, Graph.checkItemSize(change)));
            }
        }

        @Override
        public boolean hasMark(String mark) {
            return stored.marks.contains(mark);
        }

        @Override
        public void setMark(String mark, boolean isSet) {
            var _ = isSet ? stored.marks.add(mark) : stored.marks.remove(mark);
        }

        @Override
        public <R> void setResult(Codec<R> codec, R result) {
            resultConsumer.accept(codec.encode(result));
        }

        @Override
        public int getStageVersion() {
            return stageVersion;
        }

        @Override
        public long getReplayCount() {
            return replayCount;
        }

        @Override
        public long getLossNumber() {
            return lossNumber != 0 ? lossNumber : lossGeneration;
        }

        @Override
        public long getLossEpochSeconds() {
            return lossEpochSeconds;
        }

        @Override
        public long getLossGeneration() {
            return lossGeneration;
        }

        @Override
        public String getKey() {
            return key;
        }

        @Override
        public byte @Nullable [] get(byte[] entryKey) {
            return entries.get(entryKey);
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
            visitEntries(getRange(startKey, endKey), visitor);
        }

        @Override
        public void put(byte[] entryKey, byte[] value) {
            entries.put(entryKey, value);
        }

        @Override
        public void delete(byte[] entryKey) {
            entries.remove(entryKey);
        }

        @Override
        public long emitOutput(byte[] value, BodyReference body) {
            outputs.add(new KeyedOutput(outputs.size() + 1L, key, value, body));
            return outputs.size();
        }

        @Override
        public void releaseBody(BodyReference body) {
            releases.add(new Release(key, body));
        }

        private NavigableMap<byte[], byte[]> getRange(byte[] startKey, byte[] endKey) {
            return entries.subMap(
                    startKey, true, Arrays.compareUnsigned(startKey, endKey) < 0 ? endKey : startKey, false);
        }

        private static void visitEntries(Map<byte[], byte[]> range, EntryVisitor visitor) {
            for (Map.Entry<byte[], byte[]> entry : range.entrySet()) {
                if (!visitor.visitEntry(entry.getKey(), entry.getValue())) {
                    return;
                }
            }
        }
    }
}
