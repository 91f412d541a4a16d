package io.stageflow.cluster.archive;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.proto.BlockRelease;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.archive.proto.StoreRow;
import io.stageflow.cluster.archive.proto.WriterRow;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.keyed.proto.CatalogRow;
import io.stageflow.cluster.keyed.proto.CatalogUpdate;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/** The archive's rows in the partitions. Owned by the event loop. */
final class Catalog {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private static final String STORE_KEY = "store";
    private static final ByteString NEW_BLOCK_ROW =
            BlockRow.newBuilder().setGeneration(1).build().toByteString();

    /** Keeps an operation far below the size limit of a Raft entry. */
    private static final int MAX_RELEASES_PER_UPDATE = 128;

    /** A decoded value with the bytes that a compare-and-set must expect. */
    record Row<T>(T value, CatalogRow stored) {}

    private final NodeEnvironment environment;
    private final PartitionClient partitions;
    private final Map<BlockId, PendingReleases> pendingReleases = new TreeMap<>();

    private record PendingReleases(List<BlockRelease> releases, CompletableFuture<Void> stored) {}

    Catalog(NodeEnvironment environment, PartitionClient partitions) {
        this.environment = environment;
        this.partitions = partitions;
    }

    static Optional<ObjectName.Index> findIndexName(BlockRow row) {
        return ObjectName.parseName(row.getIndexName()).map(ObjectName.Index.class::cast);
    }

    private CompletableFuture<ByteString> readValue(String key, Duration timeout) {
        return partitions
                .readCatalogRow(key, /* includesReleases= */ false, timeout)
                .thenApply(CatalogRow::getValue);
    }

    /** Sets the value of an absent row, and returns the row's value. */
    private CompletableFuture<ByteString> createRow(String key, ByteString value) {
        return partitions
                .updateCatalogRow(CatalogUpdate.newBuilder()
                        .setKey(key)
                        .setNewValue(value)
                        .build())
                .thenApply(CatalogRow::getValue);
    }

    CompletableFuture<Row<StoreRow>> readStoreRow() {
        return partitions
                .readCatalogRow(STORE_KEY, /* includesReleases= */ false, TIMEOUT)
                .thenApply(row -> new Row<>(decodeStoreRow(row.getValue()), row));
    }

    CompletableFuture<Row<StoreRow>> replaceStoreRow(Row<StoreRow> expected, StoreRow value) {
        return replaceRow(STORE_KEY, expected, value);
    }

    private static StoreRow decodeStoreRow(ByteString value) {
        return Codec.decodeTrusted(StoreRow::parseFrom, value.toByteArray());
    }

    /** An absent row has the generation 0. */
    CompletableFuture<BlockRow> readBlockRow(BlockId block, Duration timeout) {
        return readValue(block.getPath(), timeout)
                .thenApply(value -> Codec.decodeTrusted(BlockRow::parseFrom, value.toByteArray()));
    }

    /** Returns the block's row with its first releases. */
    CompletableFuture<Row<BlockRow>> readBlockRowWithReleases(BlockId block) {
        return partitions
                .readCatalogRow(block.getPath(), /* includesReleases= */ true, TIMEOUT)
                .thenApply(row -> new Row<>(
                        Codec.decodeTrusted(BlockRow::parseFrom, row.getValue().toByteArray()), row));
    }

    /** Creates the block's row if it is absent, and returns it with its first releases. */
    CompletableFuture<Row<BlockRow>> openBlockRow(BlockId block) {
        return readBlockRowWithReleases(block)
                .thenCompose(row -> row.stored().getValue().isEmpty()
                        ? createRow(block.getPath(), NEW_BLOCK_ROW).thenCompose(_ -> openBlockRow(block))
                        : CompletableFuture.completedFuture(row));
    }

    /** Also removes the releases that were read with {@code expected}. */
    CompletableFuture<Row<BlockRow>> replaceBlockRow(BlockId block, Row<BlockRow> expected, BlockRow value) {
        long revision = expected.value().getReleaseRevision()
                + Integer.signum(expected.stored().getReleasesCount());
        return replaceRow(
                block.getPath(),
                expected,
                value.toBuilder().setReleaseRevision(revision).build());
    }

    CompletableFuture<Row<WriterRow>> readWriterRow(int writerNodeId) {
        return partitions
                .readCatalogRow(getWriterKey(writerNodeId), /* includesReleases= */ false, TIMEOUT)
                .thenApply(row -> new Row<>(
                        Codec.decodeTrusted(WriterRow::parseFrom, row.getValue().toByteArray()), row));
    }

    CompletableFuture<Row<WriterRow>> replaceWriterRow(int writerNodeId, Row<WriterRow> expected, WriterRow value) {
        return replaceRow(getWriterKey(writerNodeId), expected, value);
    }

    /** The releases of one block that are added in the same event loop task share an operation. */
    CompletableFuture<Void> addRelease(MessageId messageId, RecordReleases releases) {
        if (pendingReleases.isEmpty()) {
            environment.getEventLoop().execute(this::sendReleases);
        }
        PendingReleases pending = pendingReleases.computeIfAbsent(
                BlockId.fromMessageId(messageId),
                _ -> new PendingReleases(new ArrayList<>(), new CompletableFuture<>()));
        pending.releases()
                .add(BlockRelease.newBuilder()
                        .setSequence(messageId.sequence())
                        .setReleases(releases)
                        .build());
        return pending.stored();
    }

    private void sendReleases() {
        Map<BlockId, PendingReleases> releasesByBlock = new TreeMap<>(pendingReleases);
        pendingReleases.clear();
        releasesByBlock.forEach((block, pending) -> Futures.handleResult(
                environment,
                Futures.runSequentially(
                        environment,
                        pending.releases().stream()
                                .gather(Gatherers.windowFixed(MAX_RELEASES_PER_UPDATE))
                                .toList(),
                        releases -> storeReleases(block, releases)),
                pending.stored()::complete,
                pending.stored()::completeExceptionally));
    }

    /** An absent row ignores releases, which its holders have. That of a whole record may have no holder. */
    private CompletableFuture<CatalogRow> storeReleases(BlockId block, List<BlockRelease> releases) {
        boolean createsRow =
                releases.stream().anyMatch(release -> release.getReleases().getIsReleased());
        return partitions.updateCatalogRow(CatalogUpdate.newBuilder()
                .setKey(block.getPath())
                .setNewValue(createsRow ? NEW_BLOCK_ROW : ByteString.EMPTY)
                .addAllAddedReleases(
                        releases.stream().map(BlockRelease::toByteString).toList())
                .build());
    }

    /** Fails with {@link UnavailableException} if the row is no longer {@code expected}. */
    private <T extends MessageLite> CompletableFuture<Row<T>> replaceRow(String key, Row<T> expected, T value) {
        if (value.equals(expected.value())) {
            return CompletableFuture.completedFuture(expected);
        }
        ByteString newValue = value.toByteString();
        return partitions
                .updateCatalogRow(CatalogUpdate.newBuilder()
                        .setKey(key)
                        .setExpectedValue(expected.stored().getValue())
                        .setNewValue(newValue)
                        .addAllRemovedReleases(expected.stored().getReleasesList())
                        .build())
                .thenApply(row -> {
                    if (!row.getValue().equals(newValue)) {
                        throw createConflict(key);
                    }
                    return new Row<>(value, row);
                });
    }

    /**
     * Fails with {@link UnavailableException} unless the block's row is {@code expected}. An object that is missing
     * proves damage only then, because another node deletes what it has replaced.
     */
    CompletableFuture<Void> requireBlockRow(BlockId block, BlockRow expected) {
        return readBlockRow(block, TIMEOUT).thenAccept(row -> {
            if (!row.equals(expected)) {
                throw createConflict(block.getPath());
            }
        });
    }

    private static UnavailableException createConflict(String key) {
        return new UnavailableException("another node has changed the catalog row key=" + key);
    }

    private static String getWriterKey(int writerNodeId) {
        return writerNodeId + "/";
    }
}
