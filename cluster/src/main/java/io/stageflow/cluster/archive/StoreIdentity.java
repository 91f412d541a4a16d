package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.proto.StoreRow;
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
            String name = row.value().getMarkerName();
            if (name.isEmpty() && row.value().getRestoreEpochMicros() == 0) {
                return createFirstMarker(row.value());
            }
            return context.runBlocking(
                            () -> !name.isEmpty() && context.objects().hasMarker(name))
                    .thenCompose(hasMarker -> {
                        if (hasMarker) {
                            return CompletableFuture.completedFuture(true);
                        }
                        return isRepair
                                ? adoptUnusedStore(row)
                                : CompletableFuture.failedFuture(createRefusal(describeAbsence(name)));
                    });
        });
    }

    private String describeAbsence(String markerName) {
        return markerName.isEmpty()
                ? "this cluster was started from copies of data directories, so the store may belong to the original;"
                        + " run `archive verify --repair`"
                : "the store lacks object=%s%s, so it is not the one that this cluster has archived to"
                        .formatted(context.objects().getRoot(), markerName);
    }

    /** Of the nodes that do this at the same time, all but one delete their markers again. */
    private CompletableFuture<Boolean> createFirstMarker(StoreRow absentRow) {
        StoreRow created = addMarkerName(absentRow);
        return putMarker(created)
                .thenCompose(_ -> context.catalog().createStoreRow(created))
                .thenCompose(committed -> context.runBlocking(() -> {
                    if (!committed.equals(created)) {
                        context.objects().deleteMarker(created.getMarkerName());
                    }
                    return true;
                }))
                .thenCompose(_ -> verifyStore(/* isRepair= */ false));
    }

    /**
     * The marker is new, so that nodes which still name the former store stop. The row precedes it, so that a
     * repetition does not take it for another cluster's.
     */
    private CompletableFuture<Boolean> adoptUnusedStore(Catalog.Row<StoreRow> row) {
        StoreRow adopted = addMarkerName(row.value());
        return context.runBlocking(() -> {
                    List<String> names = context.objects().listMarkers();
                    if (!names.isEmpty()) {
                        throw createRefusal(describeOtherMarkers(names));
                    }
                    return true;
                })
                .thenCompose(_ -> context.catalog().replaceStoreRow(row, adopted))
                .thenCompose(_ -> putMarker(adopted));
    }

    private String describeOtherMarkers(List<String> names) {
        return ("objects=%s in directory=%s mark the store as a former one, or as that of another copy of this cluster;"
                        + " set another archive.url, or delete them if no other cluster uses the store")
                .formatted(names, context.objects().getRoot());
    }

    private CompletableFuture<Boolean> putMarker(StoreRow row) {
        return context.runBlocking(() -> {
            context.objects().putMarker(row.getMarkerName());
            return true;
        });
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
