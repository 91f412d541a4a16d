package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.proto.StoreRow;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.topology.MapGroup;
import io.stageflow.core.graph.UnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node may change the store. Owned by the event loop.
 *
 * <p>The catalog names a marker object, which the cluster replaces every one or two intervals. A mistyped bucket, an
 * empty mount point and a copy of the store lack the current marker. So does the store itself for a clone of the
 * cluster, a restore of its disks or a catalog that has lost commits, since those name an earlier one. A clone whose
 * original is stopped does name the current one, but lacks the {@link WritePermit}.
 */
final class StoreOwnership {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreOwnership.class);
    private static final Pattern MARKER_NAME = Pattern.compile("(\\d{1,18})-[0-9a-f]{16}");

    /** For how many intervals a check stays valid. */
    private static final int VALID_INTERVAL_COUNT = 5;

    private final ArchiveContext context;
    private final Membership membership;
    private final MapGroup mapGroup;
    private final WritePermit permit;
    private final Duration interval;
    private @Nullable String lastMarkerName;

    private long lastCheckNanos;
    private boolean hasCurrentMarker;
    private @Nullable IOException failure;

    StoreOwnership(
            ArchiveContext context, Membership membership, MapGroup mapGroup, WritePermit permit, Duration interval) {
        this.context = context;
        this.membership = membership;
        this.mapGroup = mapGroup;
        this.permit = permit;
        this.interval = interval;
    }

    void scheduleCheck(Duration delay) {
        Futures.handleResult(
                context.environment(),
                Futures.awaitDelay(context.environment(), delay).thenCompose(_ -> runCheck()),
                _ -> {
                    if (failure != null) {
                        LOGGER.info("The archive's store works again");
                    }
                    failure = null;
                    scheduleCheck(interval);
                },
                cause -> {
                    if (cause instanceof IOException storeFailure) {
                        if (failure == null) {
                            LOGGER.error("The archive's store fails: {}", Archiver.describeFailure(storeFailure));
                        }
                        failure = storeFailure;
                    }
                    scheduleCheck(cause instanceof IOException ? interval : Archiver.MIN_ROUND_INTERVAL);
                });
    }

    /** Returns why the last check of the store has failed, or why this node only reads it. */
    Optional<IOException> findFailure() {
        return Optional.ofNullable(failure).or(permit::findFailure);
    }

    boolean hasFoundStore() {
        return lastMarkerName != null
                && !(failure instanceof ArchiveException refusal
                        && refusal.reason == ArchiveException.Reason.WRONG_STORE);
    }

    /** Throws unless this node may change the store now. */
    void requireOwnership() {
        if (!permit.isGranted()) {
            throw new UnavailableException(
                    "awaiting the permit to change the store, from another node or from `archive resume`");
        }
        if (!hasCurrentMarker
                || getNanoTime() - lastCheckNanos > VALID_INTERVAL_COUNT * interval.toNanos()
                || !membership.getMap().hasArchive()) {
            throw new UnavailableException(
                    "awaiting the next check of the store's marker, within %d s".formatted(interval.toSeconds()));
        }
    }

    /** Lets the cluster change the store again after all nodes were down, unless another copy of it has done so. */
    CompletableFuture<Void> resumeWrites() {
        long startNanos = getNanoTime();
        return verifyStore().thenAccept(row -> {
            permit.grant();
            recordMarker(row.value().getMarkerName(), startNanos);
        });
    }

    /** Fails with an {@link ArchiveException} unless the store has the current marker. Changes nothing in the store. */
    CompletableFuture<Catalog.Row<StoreRow>> verifyStore() {
        return readRow().thenCompose(this::verifyMarker);
    }

    /**
     * Makes this cluster the owner of the store, which stops every other copy of the cluster and every node that names
     * another store.
     */
    CompletableFuture<?> takeOverStore(boolean allowsEmptyStore) {
        return readRow()
                .thenCompose(row -> context.runBlocking(context.objects()::listMarkers)
                        .thenCompose(names -> {
                            if (names.isEmpty() && !allowsEmptyStore) {
                                throw new CompletionException(createRefusal(
                                        "directory=%s has no marker, but the nodes have deleted records that only the former store has; correct archive.url, copy the objects, or pass --allow-empty"
                                                .formatted(getMarkerDirectory())));
                            }
                            return replaceMarker(
                                    row,
                                    1
                                            + names.stream()
                                                    .mapToLong(StoreOwnership::getNumber)
                                                    .reduce(
                                                            getNumber(
                                                                    row.value().getMarkerName()),
                                                            Math::max));
                        }))
                .thenRun(permit::grant);
    }

    private CompletableFuture<?> runCheck() {
        Archive.requireFormat(membership.getMap());
        long startNanos = getNanoTime();
        return readRow()
                .thenCompose(row -> row.value().getMarkerName().isEmpty()
                                && !membership.getMap().hasArchive()
                        ? claimUnusedStore(row)
                        : verifyMarker(row).thenCompose(verified -> confirmMarker(verified, startNanos)))
                .thenCompose(_ -> permit.isGranted()
                                && hasCurrentMarker
                                && !membership.getMap().hasArchive()
                        ? mapGroup.changeMap(ClusterMap::withArchive)
                        : CompletableFuture.completedFuture(membership.getMap()));
    }

    private CompletableFuture<Void> confirmMarker(Catalog.Row<StoreRow> row, long startNanos) {
        String name = row.value().getMarkerName();
        boolean isUnchanged = name.equals(lastMarkerName);
        if (getNumber(name) == 1 && !membership.getMap().hasArchive()) {
            // The store has only its first marker, and the process that wrote it may have ended.
            permit.grant();
        }
        recordMarker(name, startNanos);
        return permit.isGranted() && isUnchanged && membership.getMap().hasArchive()
                ? replaceMarker(row, getNumber(name) + 1)
                : CompletableFuture.completedFuture(null);
    }

    /** Several nodes may do this at once, so a first marker does not count as a sign of use. */
    private CompletableFuture<Void> claimUnusedStore(Catalog.Row<StoreRow> row) {
        return context.runBlocking(context.objects()::listMarkers)
                .thenCompose(names -> names.stream().anyMatch(name -> getNumber(name) > 1)
                        ? verifyMarker(row).thenRun(() -> {})
                        : replaceMarker(row, 1).thenRun(permit::grant));
    }

    private CompletableFuture<Catalog.Row<StoreRow>> readRow() {
        return context.catalog().readStoreRow().thenCompose(row -> {
            long restoreEpochMicros = row.stored().getRestoreEpochMicros();
            if (restoreEpochMicros <= row.value().getRestoreEpochMicros()) {
                return CompletableFuture.completedFuture(row);
            }
            // Copies of data directories may be a clone of a stopped original. The row outlasts a split, which the
            // partition's time of the restore does not.
            return context.catalog()
                    .replaceStoreRow(
                            row,
                            StoreRow.newBuilder()
                                    .setRestoreEpochMicros(restoreEpochMicros)
                                    .build());
        });
    }

    private CompletableFuture<Catalog.Row<StoreRow>> verifyMarker(Catalog.Row<StoreRow> row) {
        String name = row.value().getMarkerName();
        return context.runBlocking(() -> !name.isEmpty() && context.objects().hasMarker(name))
                .thenCompose(hasMarker -> hasMarker
                        ? CompletableFuture.completedFuture(row)
                        : readRow().thenCompose(current -> {
                            if (!current.value().equals(row.value())) {
                                return verifyMarker(current);
                            }
                            hasCurrentMarker = false;
                            return CompletableFuture.failedFuture(createRefusal(describeAbsence(name)));
                        }));
    }

    private String describeAbsence(String markerName) {
        return (markerName.isEmpty()
                        ? "this cluster was started from copies of data directories or has lost its catalog, so the store may belong to another copy of it"
                        : "the store lacks object=%s%s, so it is not the one that this cluster has archived to, or another copy of this cluster has used it since"
                                .formatted(getMarkerDirectory(), markerName))
                + "; correct archive.url, or run `archive take-over` if no other cluster needs this store";
    }

    private CompletableFuture<Void> replaceMarker(Catalog.Row<StoreRow> row, long number) {
        long startNanos = getNanoTime();
        String name = number + "-"
                + HexFormat.of().toHexDigits(context.environment().getRandom().nextLong());
        return context.runBlocking(() -> {
                    context.objects().putMarker(name);
                    return true;
                })
                .thenCompose(_ -> context.catalog()
                        .replaceStoreRow(
                                row, row.value().toBuilder().setMarkerName(name).build()))
                .thenCompose(_ -> context.runBlocking(
                        () -> deleteEarlierMarkers(row.value().getMarkerName(), name)))
                .thenRun(() -> recordMarker(name, startNanos));
    }

    private void recordMarker(String name, long checkStartNanos) {
        hasCurrentMarker = true;
        lastMarkerName = name;
        lastCheckNanos = checkStartNanos;
    }

    private boolean deleteEarlierMarkers(String previousName, String currentName) throws IOException {
        // The listing may lack the previous one.
        Set<String> names = new TreeSet<>(context.objects().listMarkers());
        names.add(previousName);
        for (String name : names) {
            if (!name.isEmpty() && !name.equals(currentName) && getNumber(name) <= getNumber(currentName)) {
                context.objects().deleteMarker(name);
            }
        }
        return true;
    }

    private static long getNumber(String markerName) {
        Matcher matcher = MARKER_NAME.matcher(markerName);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : 0;
    }

    private String getMarkerDirectory() {
        return context.objects().getRoot() + ArchiveObjects.MARKER_DIRECTORY;
    }

    private long getNanoTime() {
        return context.environment().getEventLoop().getNanoTime();
    }

    private static ArchiveException createRefusal(String message) {
        return new ArchiveException(ArchiveException.Reason.WRONG_STORE, message, null);
    }
}
