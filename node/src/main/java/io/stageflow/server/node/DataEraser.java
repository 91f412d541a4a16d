package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RocksDbStore;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Deletes users' data from a node that no longer needs it. Owned by the event loop. */
final class DataEraser {
    private static final Duration CHECK_INTERVAL = Duration.ofSeconds(5);
    private static final List<String> RUNTIME_DIRECTORY_NAMES =
            List.of("log", "spool", "uploads", "raft", "deferred", ProductionEnvironment.STORE_DIRECTORY_NAME);
    private static final Logger LOGGER = LoggerFactory.getLogger(DataEraser.class);

    private final NodeEnvironment environment;
    private final ClusterNode<?> node;
    private final Path dataDirectory;
    private final List<Path> applicationPaths;
    private final TaskExecutor executor;

    DataEraser(NodeEnvironment environment, ClusterNode<?> node, Path dataDirectory, List<Path> applicationPaths) {
        this.environment = environment;
        this.node = node;
        this.dataDirectory = dataDirectory;
        this.applicationPaths = applicationPaths;
        executor = environment.createBlockingExecutor("data-eraser", 1);
    }

    /** Until this node has caught up, a damaged store may hold the only copy of some data. */
    void deleteDamagedStoresAfterCatchUp() {
        environment.getEventLoop().schedule(CHECK_INTERVAL.toNanos(), () -> {
            if (node.getMembership().getMap().listCopysets(environment.getNodeId()).stream()
                    .map(Copyset::copysetId)
                    .allMatch(node::isCopysetIntact)) {
                Futures.handleResult(
                        environment,
                        executor.submit(Priority.REPAIR, () -> {
                            deletePaths(listDamagedStores());
                            return true;
                        }),
                        _ -> {},
                        failure -> {
                            LOGGER.warn("Cannot delete a damaged store: {}", failure.toString());
                            deleteDamagedStoresAfterCatchUp();
                        });
            } else {
                deleteDamagedStoresAfterCatchUp();
            }
        });
    }

    /**
     * For a node that stops for good. One that still stores a body keeps everything, because it may have the last copy.
     * Blocks.
     */
    void eraseIfEvacuated() {
        if (!node.getLog().isEvacuated()) {
            LOGGER.warn("This node was not drained, so data_directory={} still holds users' data", dataDirectory);
            return;
        }
        try {
            deletePaths(listDamagedStores());
            deletePaths(applicationPaths);
            deletePaths(
                    RUNTIME_DIRECTORY_NAMES.stream().map(dataDirectory::resolve).toList());
        } catch (IOException exception) {
            LOGGER.error("Cannot erase data_directory={}", dataDirectory, exception);
        }
    }

    private List<Path> listDamagedStores() throws IOException {
        return RocksDbStore.listDamagedStores(dataDirectory.resolve(ProductionEnvironment.STORE_DIRECTORY_NAME));
    }

    private static void deletePaths(List<Path> paths) throws IOException {
        for (Path path : paths.stream().filter(Files::exists).toList()) {
            LOGGER.info("Deleting {}", path);
            // After the rename, no background thread creates or deletes a file there.
            PathUtils.delete(Files.move(path, Path.of(path + ".deleted")).toRealPath());
        }
    }
}
