package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.io.RocksDbStore;
import io.stageflow.cluster.membership.Copyset;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOConsumer;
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
            List<Path> directories = new ArrayList<>(listDamagedStores());
            directories.addAll(applicationPaths);
            RUNTIME_DIRECTORY_NAMES.forEach(name -> directories.add(dataDirectory.resolve(name)));
            deletePaths(directories);
        } catch (IOException exception) {
            LOGGER.error("Cannot erase data_directory={}", dataDirectory, exception);
        }
    }

    private List<Path> listDamagedStores() throws IOException {
        return RocksDbStore.listDamagedStores(dataDirectory.resolve(ProductionEnvironment.STORE_DIRECTORY_NAME));
    }

    /** A failure stops the deletion of no other directory. */
    static void deletePaths(List<Path> directories) throws IOException {
        IOConsumer.forAll(DataEraser::deleteDirectory, directories.stream().filter(Files::exists));
    }

    private static void deleteDirectory(Path directory) throws IOException {
        LOGGER.info("Deleting {}", directory);
        Path renamed;
        try {
            // After the rename, no background thread creates or deletes a file there.
            renamed = Files.move(directory, Path.of(directory + ".deleted"));
        } catch (FileSystemException _) {
            // A mount point can be neither renamed nor deleted.
            deleteContents(directory);
            return;
        }
        if (Files.isDirectory(renamed)) {
            deleteContents(renamed);
        }
        Files.delete(renamed);
    }

    /** Repeats until no background thread has added a file. */
    private static void deleteContents(Path directory) throws IOException {
        for (List<Path> children = listChildren(directory); !children.isEmpty(); children = listChildren(directory)) {
            for (Path child : children) {
                try {
                    PathUtils.delete(child);
                } catch (NoSuchFileException _) {
                    // A background thread has deleted a file.
                }
            }
        }
    }

    /** The file system's own {@code lost+found} belongs to root. */
    private static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.filter(child -> !child.endsWith("lost+found")).toList();
        }
    }
}
