package io.stageflow.cluster.membership;

import io.stageflow.cluster.io.ChecksummedFile;
import io.stageflow.cluster.io.Disk;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.proto.MapFileContent;
import io.stageflow.cluster.membership.proto.MapKnowledge;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest map on the node's disk. It is a cache: partners replace one that is stale, missing or corrupt. Owned by
 * the event loop.
 */
final class MapFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(MapFile.class);
    private static final int FORMAT_VERSION = 4;
    private static final String DIRECTORY = "membership";
    private static final String FILE_NAME = "map";
    private static final String PATH = DIRECTORY + "/" + FILE_NAME;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final NodeEnvironment environment;
    private final TaskExecutor executor;
    private final Supplier<MapKnowledge> knowledgeSupplier;
    private boolean isWriting;
    private @Nullable CompletableFuture<Void> nextWrite;

    MapFile(NodeEnvironment environment, Supplier<MapKnowledge> knowledgeSupplier) {
        this.environment = environment;
        this.executor = environment.createBlockingExecutor("map-file", 1);
        this.knowledgeSupplier = knowledgeSupplier;
    }

    /** Blocks. Returns knowledge of epoch 0 if there is no intact file. */
    static MapKnowledge readKnowledge(Disk disk) {
        try {
            ByteBuffer payload = new ChecksummedFile(disk, DIRECTORY, FILE_NAME).readPayload();
            if (payload == null) {
                return MapKnowledge.getDefaultInstance();
            }
            MapFileContent content = MapFileContent.parseFrom(payload);
            if (content.getFormatVersion() != FORMAT_VERSION) {
                throw new IllegalStateException("%s has formatVersion=%d, but this release reads %d"
                        .formatted(PATH, content.getFormatVersion(), FORMAT_VERSION));
            }
            return MapKnowledge.parseFrom(content.getPayload());
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read " + PATH, exception);
        }
    }

    /** Completes when the current knowledge is durable. A failed write is retried. */
    CompletableFuture<Void> storeKnowledge() {
        if (nextWrite == null) {
            nextWrite = new CompletableFuture<>();
            if (!isWriting) {
                environment.getEventLoop().execute(this::startNextWrite);
            }
        }
        return nextWrite;
    }

    private void startNextWrite() {
        isWriting = nextWrite != null;
        if (nextWrite != null) {
            attemptWrite(nextWrite);
            nextWrite = null;
        }
    }

    private void attemptWrite(CompletableFuture<Void> durable) {
        MapKnowledge knowledge = knowledgeSupplier.get();
        Futures.handleResult(
                environment,
                executor.submit(Priority.ACCEPTED, () -> {
                    writeKnowledge(knowledge);
                    return knowledge;
                }),
                _ -> {
                    startNextWrite();
                    durable.complete(null);
                },
                failure -> {
                    LOGGER.warn("Cannot write {}: {}", PATH, failure.getMessage());
                    environment.getEventLoop().schedule(RETRY_DELAY.toNanos(), () -> attemptWrite(durable));
                });
    }

    private void writeKnowledge(MapKnowledge knowledge) throws IOException {
        new ChecksummedFile(environment.getDisk(), DIRECTORY, FILE_NAME)
                .writePayload(MapFileContent.newBuilder()
                        .setFormatVersion(FORMAT_VERSION)
                        .setPayload(knowledge.toByteString())
                        .build()
                        .toByteArray());
    }
}
