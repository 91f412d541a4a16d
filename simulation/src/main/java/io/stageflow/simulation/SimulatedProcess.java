package io.stageflow.simulation;

import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.KeyValueStore;
import io.stageflow.cluster.io.Mechanism;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.Transport;
import io.stageflow.cluster.io.WriteBackStore;
import io.stageflow.control.batch.CyclePolicy;
import io.stageflow.control.load.LoadMonitor;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.core.scheduler.EventLoop;
import io.stageflow.core.scheduler.TaskExecutor;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The {@link NodeEnvironment} of one process. Its event loop runs one task at a time, and each task costs CPU time. */
public final class SimulatedProcess implements NodeEnvironment, EventLoop {
    static final long TASK_CPU_NANOS = 2_000;
    private static final Duration METER_INTERVAL = Duration.ofMillis(200);

    private final class ScheduledTask implements Timer {
        private @Nullable Runnable task;

        ScheduledTask(Runnable task) {
            this.task = task;
        }

        @Override
        public void cancel() {
            task = null;
        }

        void onExpiry() {
            if (task != null) {
                deliverTask(() -> {
                    if (task != null) {
                        task.run();
                    }
                });
            }
        }
    }

    private final SimulatedMachine<?> machine;
    private final Simulation simulation;
    private final SplittableRandom random;
    private final long nanoTimeOrigin;
    private final KeyValueStore store;
    private final @Nullable SharedCores sharedCores;
    private final Metrics metrics = new Metrics();
    private final LoadMonitor loadMonitor = new LoadMonitor();
    private final List<SimulatedExecutor> executors = new ArrayList<>();
    private final ArrayDeque<Runnable> runQueue = new ArrayDeque<>();
    private final Runnable wakeup = this::runNextTask;
    private boolean isAlive = true;
    private boolean isPaused;
    private final PauseMeter pauseMeter;
    private boolean isMeterScheduled;
    private boolean isDiskStalled;
    private boolean isWakeupScheduled;
    private boolean isOnEventLoop;
    private long busyUntilNanos;
    private final CyclePolicy cyclePolicy = new CyclePolicy(0);

    SimulatedProcess(SimulatedMachine<?> machine) {
        this.machine = machine;
        this.simulation = machine.simulation;
        this.random = simulation.getRandom().split();
        this.nanoTimeOrigin = random.nextLong(-1L << 50, 1L << 50);
        this.sharedCores = machine.sharesCores ? new SharedCores(simulation, this, machine.coreCount) : null;
        executors.add(new SimulatedExecutor(simulation, this, machine.coreCount, () -> 0, () -> isPaused));
        this.pauseMeter = new PauseMeter(simulation, METER_INTERVAL, runShare -> {
            loadMonitor.starvation.recordRunShare(runShare);
            loadMonitor.starvation.evaluate(getNanoTime());
        });
        this.store = WriteBackStore.create(machine.getKeyValueStore(), this);
        reportAvailableCores();
    }

    /** A slowed process also evaluates its starvation outside the event loop, as the CPU meter of a real one does. */
    void reportAvailableCores() {
        loadMonitor.starvation.recordCpu(machine.coreCount / machine.cpuSlowdown, 0);
        if (machine.cpuSlowdown > 1 && isAlive && !isMeterScheduled) {
            isMeterScheduled = true;
            simulation.schedule(METER_INTERVAL, () -> {
                isMeterScheduled = false;
                if (!isPaused) {
                    loadMonitor.starvation.recordQuota(getNanoTime(), machine.coreCount / machine.cpuSlowdown);
                }
                reportAvailableCores();
            });
        }
    }

    /**
     * Makes the current task of {@code environment} take {@code durationNanos} of CPU time, multiplied by the machine's
     * slowdown.
     */
    public static void consumeCpu(NodeEnvironment environment, long durationNanos) {
        SimulatedProcess process = (SimulatedProcess) environment.getEventLoop();
        long cpuNanos = (long) (durationNanos * process.machine.cpuSlowdown);
        process.simulation.consumeTime(
                process.isOnEventLoop && process.sharedCores != null
                        ? process.sharedCores.chargeEventLoop(cpuNanos)
                        : cpuNanos);
    }

    /** Makes the current task of {@code environment} wait for {@code durationNanos}, as for an external service. */
    public static void blockTask(NodeEnvironment environment, long durationNanos) {
        ((SimulatedProcess) environment.getEventLoop()).simulation.consumeTime(durationNanos);
    }

    public boolean isAlive() {
        return isAlive;
    }

    /** Sums the metric {@code name} over its labels. An unregistered name is an error, never 0. */
    public double sumMetric(String name) {
        return metrics.listMetrics().stream()
                .filter(metric -> metric.name().equals(name))
                .mapToDouble(metric -> metric.supplier().getAsDouble())
                .reduce(Double::sum)
                .orElseThrow(() -> new IllegalArgumentException("nodeId=" + getNodeId() + " has no metric=" + name));
    }

    @Override
    public int getNodeId() {
        return machine.getNodeId();
    }

    @Override
    public EventLoop getEventLoop() {
        return this;
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    @Override
    public TaskExecutor getWorkers() {
        return sharedCores != null ? sharedCores : executors.getFirst();
    }

    @Override
    public TaskExecutor createBlockingExecutor(String name, int maxThreadCount) {
        executors.add(new SimulatedExecutor(
                simulation,
                this,
                maxThreadCount,
                machine.getDisk()::drawQueueDelayNanos,
                () -> isPaused || isDiskStalled));
        return executors.getLast();
    }

    @Override
    public Transport getTransport() {
        return machine.endpoint;
    }

    @Override
    public Disk getDisk() {
        return machine.getDisk();
    }

    @Override
    public KeyValueStore getKeyValueStore() {
        return store;
    }

    @Override
    public Duration getErasurePeriod() {
        return machine.erasurePeriod;
    }

    @Override
    public long getMemoryBudgetBytes() {
        return machine.memoryBudgetBytes;
    }

    @Override
    public LoadMonitor getLoadMonitor() {
        return loadMonitor;
    }

    @Override
    public Metrics getMetrics() {
        return metrics;
    }

    @Override
    public boolean isEnabled(Mechanism mechanism) {
        return !machine.disabledMechanisms.contains(mechanism);
    }

    @Override
    public void halt(Throwable cause) {
        if (isAlive) {
            machine.haltProcess(cause);
        }
    }

    @Override
    public long getNanoTime() {
        return nanoTimeOrigin + simulation.getNanoTime();
    }

    @Override
    public long measureDelayNanos(long dueNanos) {
        return cyclePolicy.measureDelayNanos(dueNanos - nanoTimeOrigin, simulation.getNanoTime());
    }

    @Override
    public long getCycleNanos() {
        return loadMonitor.getCycleNanos();
    }

    @Override
    public void suspendCycles() {
        cyclePolicy.suspendCycles(simulation.getNanoTime());
    }

    @Override
    public long getEpochMillis() {
        return machine.wallClockOffsetMillis + simulation.getNanoTime() / 1_000_000;
    }

    @Override
    public void execute(Runnable task) {
        if (isOnEventLoop) {
            runQueue.add(task);
        } else {
            simulation.scheduleAt(simulation.getNanoTime(), () -> deliverTask(task));
        }
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        ScheduledTask timer = new ScheduledTask(task);
        simulation.scheduleAt(
                simulation.getNanoTime() + Math.clamp(delayNanos, 0, Long.MAX_VALUE / 2), timer::onExpiry);
        return timer;
    }

    /** Runs {@code task} on the event loop. Must be the only action of the current simulation event. */
    void deliverTask(Runnable task) {
        if (!isAlive) {
            return;
        }
        if (runQueue.isEmpty() && busyUntilNanos <= simulation.getNanoTime()) {
            long nowNanos = simulation.getNanoTime();
            busyUntilNanos = nowNanos + cyclePolicy.planCycle(nowNanos, loadMonitor.getCycleNanos());
        }
        if (isPaused || !runQueue.isEmpty() || busyUntilNanos > simulation.getNanoTime()) {
            runQueue.add(task);
            scheduleWakeup();
        } else {
            runTask(task);
        }
    }

    /** Runs {@code startup} as the first task. The time that it takes delays this process only. */
    void runStartup(Runnable startup) {
        long startNanos = simulation.getNanoTime();
        machine.getDisk().setWritable(true);
        runTask(startup);
        simulation.consumeTime(startNanos - simulation.getNanoTime());
    }

    void setPaused(boolean isPaused) {
        pauseMeter.setPaused(isPaused);
        this.isPaused = isPaused;
        scheduleWakeup();
        executors.forEach(SimulatedExecutor::startThreads);
    }

    void setDiskStalled(boolean isDiskStalled) {
        this.isDiskStalled = isDiskStalled;
        executors.forEach(SimulatedExecutor::startThreads);
    }

    void terminate() {
        isAlive = false;
        runQueue.clear();
        // The current task may continue after a halt; it must not reach the storage.
        machine.getDisk().setWritable(false);
    }

    private void runNextTask() {
        isWakeupScheduled = false;
        if (isAlive && !isPaused) {
            runTask(runQueue.remove());
        }
    }

    private void runTask(Runnable task) {
        isOnEventLoop = true;
        try {
            task.run();
        } catch (RuntimeException | AssertionError | ProcessTerminatedError cause) {
            halt(cause);
        }
        isOnEventLoop = false;
        consumeCpu(this, TASK_CPU_NANOS);
        busyUntilNanos = simulation.getNanoTime();
        scheduleWakeup();
    }

    private void scheduleWakeup() {
        if (!isWakeupScheduled && !isPaused && !runQueue.isEmpty()) {
            isWakeupScheduled = true;
            simulation.scheduleAt(busyUntilNanos, wakeup);
        }
    }
}
