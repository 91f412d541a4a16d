package io.stageflow.cluster.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.keyed.proto.CommandResult;
import io.stageflow.cluster.keyed.proto.KeyList;
import io.stageflow.cluster.keyed.proto.KeyedQuery;
import io.stageflow.cluster.membership.Partitioning;
import io.stageflow.cluster.raft.RaftGroups;
import io.stageflow.core.graph.Codec;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the keys of one of {@code rangeCount} hash ranges, from the partitions that have them now. Owned by the event
 * loop.
 */
record KeyListing(RaftGroups groups, Partitioning partitioning, int rangeId, int rangeCount) {
    static final Comparator<String> STORED_ORDER = Comparator.comparing(
            key -> key.getBytes(UTF_8),
            Comparator.<byte[]>comparingInt(bytes -> bytes.length).thenComparing(Arrays::compareUnsigned));

    /** Returns a {@link KeyList} with some of the next keys, unless a partition disagrees with the map. */
    CompletableFuture<CommandResult> readPage(@Nullable String previousKey, Duration timeout) {
        List<Integer> ownerIds = partitioning.listOwnerIds(rangeId, rangeCount);
        KeyedQuery.Builder query = KeyedQuery.newBuilder()
                .setKeysAfter(KeyList.newBuilder()
                        .addAllKeys(Stream.ofNullable(previousKey).toList()));
        return Futures.collectResults(ownerIds.stream()
                        .map(ownerId -> groups.runQuery(
                                        ownerId,
                                        query.setRangeCount(partitioning.getRangeCount(ownerId))
                                                .build()
                                                .toByteArray(),
                                        timeout)
                                .thenApply(result -> Codec.decodeTrusted(CommandResult::parseFrom, result)))
                        .toList())
                .thenCompose(results -> results.stream()
                        .filter(result -> !result.hasResult())
                        .findFirst()
                        .map(CompletableFuture::completedFuture)
                        .orElseGet(() -> mergePages(ownerIds, results, timeout)));
    }

    private CompletableFuture<CommandResult> mergePages(
            List<Integer> ownerIds, List<CommandResult> results, Duration timeout) {
        TreeSet<String> keys = new TreeSet<>(STORED_ORDER);
        TreeSet<String> pageEnds = new TreeSet<>(STORED_ORDER);
        for (int index = 0; index < ownerIds.size(); index++) {
            int ownerId = ownerIds.get(index);
            List<String> page = Codec.decodeTrusted(
                            KeyList::parseFrom, results.get(index).getResult().toByteArray())
                    .getKeysList();
            // Until its cleanup, a parent also lists the keys of its child.
            page.stream()
                    .filter(key -> partitioning.findPartitionId(key) == ownerId
                            && partitioning.findRangeId(key, rangeCount) == rangeId)
                    .forEach(keys::add);
            if (!page.isEmpty()) {
                pageEnds.add(page.getLast());
            }
        }
        if (!pageEnds.isEmpty()) {
            keys.tailSet(pageEnds.first(), false).clear();
            if (keys.isEmpty()) {
                return readPage(pageEnds.first(), timeout);
            }
        }
        return CompletableFuture.completedFuture(CommandResult.newBuilder()
                .setResult(KeyList.newBuilder().addAllKeys(keys).build().toByteString())
                .build());
    }
}
