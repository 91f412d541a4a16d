package io.stageflow.core.testing;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.KeyedClient;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The only partition of an {@link InMemoryRuntime}: it holds the state of every key. */
public final class InMemoryPartition<T> implements KeyedClient {
    /** One call of {@link KeyedState#releaseBody}. */
    public record Release(String key, BodyReference body) {}

    private final Object lock;
    private final Graph.KeyedVertex<T> vertex;
    private final Map<String, State> states = new HashMap<>();
    private final List<KeyedOutput> outputs = new ArrayList<>();
    private final List<Release> releases = new ArrayList<>();
    private volatile boolean isAvailable = true;
    private volatile long lossGeneration;
    private volatile long replayCount;
    private volatile int stageVersion;
    private int failedCallCount;

    InMemoryPartition(Object lock, Graph.KeyedVertex<T> vertex) {
        this.lock = lock;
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
        synchronized (lock) {
            this.lossGeneration = lossGeneration;
            List.copyOf(states.values()).forEach(State::notifyWatchers);
        }
    }

    /** Sets the value that {@link KeyedState#getReplayCount} returns. The entries are kept. */
    public void setReplayCount(long replayCount) {
        this.replayCount = replayCount;
    }

    /** Returns the number of commands and queries that failed because the partition was unavailable. */
    public int getFailedCallCount() {
        synchronized (lock) {
            return failedCallCount;
        }
    }

    public List<KeyedOutput> listOutputs() {
        synchronized (lock) {
            return List.copyOf(outputs);
        }
    }

    public List<Release> listReleases() {
        synchronized (lock) {
            return List.copyOf(releases);
        }
    }

    @Override
    public CompletableFuture<byte[]> executeCommand(String key, byte[] command) {
        return callStage(key, state -> {
            byte[] result = vertex.stage().applyCommand(state, command);
            state.notifyWatchers();
            return result;
        });
    }

    @Override
    public CompletableFuture<byte[]> runQuery(String key, byte[] query) {
        return callStage(key, state -> vertex.stage().runQuery(state, query));
    }

    /** Completes at the next write to {@code key}; there is no periodic completion. */
    @Override
    public CompletableFuture<Void> awaitChange(String key, byte[] query, byte[] knownResult) {
        synchronized (lock) {
            State state = states.computeIfAbsent(key, State::new);
            return Arrays.equals(knownResult, vertex.stage().runQuery(state, query))
                    ? state.nextChange.copy()
                    : CompletableFuture.completedFuture(null);
        }
    }

    Map<byte[], byte[]> copyEntries(String key) {
        synchronized (lock) {
            return new TreeMap<>(states.computeIfAbsent(key, State::new).entries);
        }
    }

    /** The caller holds the lock. */
    void applyItem(String key, byte[] item, BodyReference body) throws IOException {
        State state = states.computeIfAbsent(key, State::new);
        vertex.stage().applyItem(state, vertex.inputCodec().decode(item), body);
        state.notifyWatchers();
    }

    private CompletableFuture<byte[]> callStage(String key, Function<State, byte[]> call) {
        synchronized (lock) {
            failedCallCount += isAvailable ? 0 : 1;
            return isAvailable
                    ? CompletableFuture.completedFuture(call.apply(states.computeIfAbsent(key, State::new)))
                    : CompletableFuture.failedFuture(new UnavailableException("the partition is unavailable"));
        }
    }

    private final class State implements KeyedState {
        private final String key;
        private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        private CompletableFuture<Void> nextChange = new CompletableFuture<>();

        State(String key) {
            this.key = key;
        }

        void notifyWatchers() {
            CompletableFuture<Void> change = nextChange;
            nextChange = new CompletableFuture<>();
            change.complete(null);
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
