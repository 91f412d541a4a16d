package io.stageflow.cluster.archive;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node from archiving to another store than the rest of the cluster, such as a mistyped bucket or an empty
 * mount point. The catalog names a marker object that the store must have. Owned by the event loop.
 */
record StoreIdentity(ArchiveContext context) {
    private static final String ROW_KEY = "store";

    /** Fails with an {@link ArchiveException} if the store lacks the marker, unless it {@code mayRestoreMarker}. */
    CompletableFuture<?> verifyStore(boolean mayRestoreMarker) {
        return context.catalog()
                .readValue(ROW_KEY, Catalog.TIMEOUT)
                .thenCompose(name -> name.isEmpty() ? createMarker() : CompletableFuture.completedFuture(name))
                .thenApply(ByteString::toStringUtf8)
                .thenCompose(name -> context.runBlocking(() -> {
                    if (context.objects().hasMarker(name)) {
                        return true;
                    }
                    if (!mayRestoreMarker) {
                        throw new ArchiveException(
                                ArchiveException.Reason.WRONG_STORE,
                                "the store lacks object=" + context.objects().getRoot() + name
                                        + ", so it is not the one that this cluster has archived to",
                                null);
                    }
                    context.objects().putMarker(name);
                    return true;
                }));
    }

    private CompletableFuture<ByteString> createMarker() {
        String name = "store-"
                + HexFormat.of().toHexDigits(context.environment().getRandom().nextLong());
        return context.runBlocking(() -> {
                    context.objects().putMarker(name);
                    return ByteString.copyFromUtf8(name);
                })
                .thenCompose(value -> context.catalog().createRow(ROW_KEY, value));
    }
}
