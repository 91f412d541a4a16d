package io.stageflow.simulation;

import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One machine: its storage, which outlives processes, and at most one running process. */
public final class SimulatedMachine<N> {
    final Simulation simulation;
    final SimulatedNetwork.Endpoint endpoint;
    final Set<Mechanism> disabledMechanisms = EnumSet.noneOf(Mechanism.class);
    int coreCount = 1;
    boolean sharesCores;
    long memoryBudgetBytes = 256L << 20;
    Duration erasurePeriod = NodeEnvironment.DEFAULT_ERASURE_PERIOD;
    double cpuSlowdown = 1;
    long wallClockOffsetMillis = 1_800_000_000_000L;

    /** What a power loss at one instant would leave of a machine's files and key-value store. */
    public static final class StorageImage {
        private final Map<String, FileContent> files;
        private final NavigableMap<byte[], byte[]> entries;
        private int replacementCount;

        private StorageImage(SimulatedDisk disk, SimulatedKeyValueStore store) {
            this.files = disk.copyDurableFiles();
            this.entries = store.copyDurableEntries();
        }
    }

    private final Function<NodeEnvironment, N> nodeFactory;
    private final SimulatedDisk disk;
    private final SimulatedKeyValueStore store;
    private int storageReplacementCount;
    private Consumer<Throwable> haltHandler;
    private BiConsumer<NodeEnvironment, Runnable> bootstrap = (_, startNode) -> startNode.run();
    private @Nullable SimulatedProcess process;
    private @Nullable N node;

    SimulatedMachine(
            Simulation simulation, SimulatedNetwork.Endpoint endpoint, Function<NodeEnvironment, N> nodeFactory) {
        this.simulation = simulation;
        this.endpoint = endpoint;
        this.nodeFactory = nodeFactory;
        this.disk = new SimulatedDisk(simulation);
        this.store = new SimulatedKeyValueStore(disk);
        this.haltHandler = cause -> simulation.reportFailure("nodeId=" + endpoint.nodeId + " halted: " + cause, cause);
    }

    public int getNodeId() {
        return endpoint.nodeId;
    }

    public boolean isRunning() {
        return node != null;
    }

    /** Whether a process exists. It may still be in its bootstrap. */
    public boolean hasProcess() {
        return process != null;
    }

    public N getNode() {
        return Objects.requireNonNull(node, () -> "nodeId=" + getNodeId() + " is not running");
    }

    public SimulatedProcess getProcess() {
        return Objects.requireNonNull(process, () -> "nodeId=" + getNodeId() + " is not running");
    }

    public SimulatedDisk getDisk() {
        return disk;
    }

    public SimulatedKeyValueStore getKeyValueStore() {
        return store;
    }

    /** Each process first calls {@code bootstrap}, with the task that runs the node factory. */
    public void setBootstrap(BiConsumer<NodeEnvironment, Runnable> bootstrap) {
        this.bootstrap = bootstrap;
    }

    /** Starts a process. Without a bootstrap, it runs the node factory at once. */
    public void start() {
        if (process != null) {
            throw new IllegalStateException("nodeId=" + getNodeId() + " is already running");
        }
        disk.hasInjectedError = false;
        SimulatedProcess newProcess = new SimulatedProcess(this);
        process = newProcess;
        endpoint.attachProcess(newProcess);
        newProcess.runStartup(() -> bootstrap.accept(newProcess, () -> {
            N newNode = nodeFactory.apply(newProcess);
            node = newProcess.isAlive() ? newNode : null;
        }));
    }

    /** Whether the running or last process has met an injected failure of a write or a sync. */
    public boolean hasInjectedWriteError() {
        return disk.hasInjectedError;
    }

    /** Ends the process as SIGKILL does: peers see their connections close, and unsynced file writes survive. */
    public void kill() {
        stopProcess(true);
    }

    /** Ends the process silently, and drops or tears the unsynced writes. */
    public void cutPower() {
        stopProcess(false);
        disk.discardUnsyncedWrites();
    }

    /**
     * Cuts the power inside a task: just before the disk operation that follows {@code operationCount} more writes and
     * syncs.
     */
    public void cutPowerAfterDiskOperations(int operationCount) {
        disk.interruptAfterOperations(operationCount, this::cutPower);
    }

    /** Freezes the process, as SIGSTOP does. Timers and frames wait for {@link #resume}. */
    public void pause() {
        if (process != null) {
            process.setPaused(true);
        }
    }

    public void resume() {
        if (process != null) {
            process.setPaused(false);
        }
    }

    /** While {@code isStalled}, no task of a blocking executor of the current process starts, so no sync completes. */
    public void setDiskStalled(boolean isStalled) {
        if (process != null) {
            process.setDiskStalled(isStalled);
        }
    }

    public StorageImage snapshotStorage() {
        StorageImage image = new StorageImage(disk, store);
        image.replacementCount = storageReplacementCount;
        return image;
    }

    /** Whether the storage has developed from {@code image}, without a rollback or a wipe in between. */
    public boolean descendsFrom(StorageImage image) {
        return image.replacementCount == storageReplacementCount;
    }

    /** Cuts the power and rolls the storage back to {@code image}. */
    public void restoreStorage(StorageImage image) {
        cutPower();
        storageReplacementCount++;
        disk.replaceFiles(image.files);
        store.replaceEntries(image.entries);
    }

    /**
     * Kills the process and replaces only the key-value store, as damage to it does: by that of {@code image}, or by an
     * empty one.
     */
    public void replaceKeyValueStore(@Nullable StorageImage image) {
        kill();
        storageReplacementCount++;
        store.replaceEntries(image == null ? Collections.emptyNavigableMap() : image.entries);
    }

    /** Cuts the power and empties the storage. */
    public void wipeStorage() {
        SimulatedDisk emptyDisk = new SimulatedDisk(simulation);
        restoreStorage(new StorageImage(emptyDisk, new SimulatedKeyValueStore(emptyDisk)));
    }

    /** Multiplies the CPU time of all tasks by {@code factor}. */
    public void setCpuSlowdown(double factor) {
        cpuSlowdown = factor;
        if (process != null) {
            process.reportAvailableCores();
        }
    }

    public void shiftWallClock(Duration offset) {
        wallClockOffsetMillis += offset.toMillis();
    }

    /** Takes effect at the next start. */
    public void setCoreCount(int coreCount) {
        this.coreCount = coreCount;
    }

    /**
     * From the next start, the event loop and the workers compete for the cores, instead of having one each. That shows
     * the effects of CPU saturation, but takes more events, and a pause does not stop the workers.
     */
    public void setSharesCores(boolean sharesCores) {
        this.sharesCores = sharesCores;
    }

    public void setMemoryBudgetBytes(long memoryBudgetBytes) {
        this.memoryBudgetBytes = memoryBudgetBytes;
    }

    public void setErasurePeriod(Duration erasurePeriod) {
        this.erasurePeriod = erasurePeriod;
    }

    public void disableMechanism(Mechanism mechanism) {
        disabledMechanisms.add(mechanism);
    }

    /** Replaces the reaction to a process that halted or threw from a task. The default fails the run. */
    public void setHaltHandler(Consumer<Throwable> haltHandler) {
        this.haltHandler = haltHandler;
    }

    void haltProcess(Throwable cause) {
        kill();
        haltHandler.accept(cause);
    }

    private void stopProcess(boolean isMachineUp) {
        endpoint.detachProcess(isMachineUp);
        disk.cancelInterruption();
        if (process != null) {
            process.terminate();
            process = null;
            node = null;
            store.discardUnflushedBatches(simulation.getRandom());
        }
    }
}
