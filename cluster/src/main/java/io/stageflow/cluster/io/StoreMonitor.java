package io.stageflow.cluster.io;

import io.stageflow.cluster.io.KeyValueStore.WriteStatus;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a {@link KeyValueStore} that takes no writes, and restarts the node if the store has failed. The restart
 * waits until the disk takes writes, because a start needs them and a running node still serves its bodies. Owned by
 * the event loop.
 */
public final class StoreMonitor {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
    private static final String PROBE_PATH = "write-probe";
    private static final int PROBE_SIZE_BYTES = 1 << 20;
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreMonitor.class);

    private final NodeEnvironment environment;
    private final KeyValueStore store;
    private final TaskExecutor executor;
    private WriteStatus loggedStatus = WriteStatus.WRITABLE;
    private boolean isProbingDisk;

    public StoreMonitor(NodeEnvironment environment) {
        this.environment = environment;
        store = environment.getKeyValueStore();
        executor = environment.createBlockingExecutor("store-monitor", 1);
        for (WriteStatus status : EnumSet.complementOf(EnumSet.of(WriteStatus.WRITABLE))) {
            environment
                    .getMetrics()
                    .registerGauge(
                            "state_store_unwritable",
                            "1 while the state store takes no writes",
                            () -> store.probeWrite() == status ? 1 : 0,
                            "reason",
                            status.name().toLowerCase(Locale.ROOT));
        }
    }

    public void start() {
        environment.scheduleMaintenance(CHECK_INTERVAL, this::checkStore);
    }

    public Optional<String> describeProblem() {
        return switch (store.probeWrite()) {
            case WRITABLE -> Optional.empty();
            case STALLED -> Optional.of("the state store is stalled until its flushes and compactions catch up");
            case DISK_FULL -> Optional.of("the state store is read-only until the disk has space");
            case FAILED -> Optional.of("the state store has failed; the node restarts once its disk takes writes");
        };
    }

    /** See {@link KeyValueStore#verifyFileSizes}. */
    public CompletableFuture<?> verifyFileSizes() {
        return executor.submit(Priority.CATCH_UP, Executors.callable(store::verifyFileSizes, true));
    }

    private void checkStore() {
        WriteStatus status = store.probeWrite();
        if (status != loggedStatus) {
            LOGGER.warn("The write status of the state store changed from {} to {}", loggedStatus, status);
            loggedStatus = status;
        }
        if (status == WriteStatus.FAILED && !isProbingDisk) {
            isProbingDisk = true;
            Futures.handleResult(
                    environment,
                    executor.submit(Priority.CATCH_UP, this::writeProbeFile),
                    _ -> environment.halt(new RestartRequiredException("the state store has failed", null)),
                    _ -> isProbingDisk = false);
        }
    }

    private boolean writeProbeFile() throws IOException {
        try (DiskFile file = environment.getDisk().openFile(PROBE_PATH)) {
            file.write(0, ByteBuffer.allocate(PROBE_SIZE_BYTES));
            file.sync();
            return true;
        } finally {
            environment.getDisk().deleteFile(PROBE_PATH);
        }
    }
}
