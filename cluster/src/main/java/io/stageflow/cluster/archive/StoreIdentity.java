package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.proto.StoreRow;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node from archiving to another store than the rest of the cluster, such as a mistyped bucket or an empty
 * mount point. The catalog names a marker object that the store must have. Owned by the event loop.
 *
 * <p>A cluster that starts from copies of data directories gives up its marker, because it may be a clone, whose
 * erasures would destroy the original's records. Only a repair gives it another, in a store that has none.
 */
record StoreIdentity(ArchiveContext context) {
    /** Fails with an {@link ArchiveException} unless the store is the cluster's, or {@code isRepair} can make it so. */
    CompletableFuture<Boolean> verifyStore(boolean isRepair) {
        return context.catalog().readStoreRow().thenCompose(row -> {
            long restoreEpochMicros = row.stored().getRestoreEpochMicros();
            if (restoreEpochMicros > row.value().getRestoreEpochMicros()) {
                // The row outlasts a split, which the partition's time of the restore does not.
                StoreRow restored = StoreRow.newBuilder()
                        .setRestoreEpochMicros(restoreEpochMicros)
                        .build();
                return context.catalog().replaceStoreRow(row, restored).thenCompose(_ -> verifyStore(isRepair));
            }
            if (!row.value().getMarkerName().isEmpty()) {
                return verifyMarker(row.value().getMarkerName(), isRepair);
            }
            if (row.value().getRestoreEpochMicros() == 0) {
                return createFirstMarker(row);
            }
            return isRepair
                    ? adoptUnusedStore(row)
                    : CompletableFuture.failedFuture(createRefusal(
                            "this cluster was started from copies of data directories, so the store may belong to the"
                                    + " original; run `archive verify --repair`"));
        });
    }

    private CompletableFuture<Boolean> verifyMarker(String name, boolean mayRestoreMarker) {
        return context.runBlocking(() -> {
            if (context.objects().hasMarker(name)) {
                return true;
            }
            if (!mayRestoreMarker) {
                throw createRefusal(
                        "the store lacks object=" + context.objects().getRoot() + name
                                + ", so it is not the one that this cluster has archived to");
            }
            requireNoMarker();
            context.objects().putMarker(name);
            return true;
        });
    }

    /** Of the nodes that do this at the same time, all but one delete their markers again. */
    private CompletableFuture<Boolean> createFirstMarker(Catalog.Row<StoreRow> row) {
        StoreRow created = addMarkerName(row.value());
        return context.runBlocking(() -> {
                    context.objects().putMarker(created.getMarkerName());
                    return true;
                })
                .thenCompose(_ -> context.catalog().createStoreRow(created))
                .thenCompose(committed -> context.runBlocking(() -> {
                    if (!committed.equals(created)) {
                        context.objects().deleteMarker(created.getMarkerName());
                    }
                    return true;
                }))
                .thenCompose(_ -> verifyStore(/* isRepair= */ false));
    }

    /** The row precedes the marker, so that a repetition does not take that marker for another cluster's. */
    private CompletableFuture<Boolean> adoptUnusedStore(Catalog.Row<StoreRow> row) {
        return context.runBlocking(() -> {
                    requireNoMarker();
                    return true;
                })
                .thenCompose(_ -> context.catalog().replaceStoreRow(row, addMarkerName(row.value())))
                .thenCompose(
                        committed -> verifyMarker(committed.value().getMarkerName(), /* mayRestoreMarker= */ true));
    }

    /** Blocks. */
    private void requireNoMarker() throws IOException {
        List<String> names = context.objects().listMarkers();
        if (!names.isEmpty()) {
            throw createRefusal(
                    ("objects=%s in directory=%s mark the store as that of another copy of this cluster; set"
                                    + " another archive.url, or delete them if that cluster is gone for good")
                            .formatted(names, context.objects().getRoot()));
        }
    }

    private StoreRow addMarkerName(StoreRow row) {
        long nonce = context.environment().getRandom().nextLong();
        return row.toBuilder()
                .setMarkerName(ArchiveObjects.MARKER_PREFIX + HexFormat.of().toHexDigits(nonce))
                .build();
    }

    private static ArchiveException createRefusal(String message) {
        return new ArchiveException(ArchiveException.Reason.WRONG_STORE, message, null);
    }
}
