package io.stageflow.server.node;

import com.sun.net.httpserver.HttpExchange;
import io.stageflow.cluster.ClusterNode;
import io.stageflow.cluster.keyed.proto.LostItem;
import io.stageflow.cluster.keyed.proto.LostItemsResponse;
import io.stageflow.cluster.partition.LostItemFinder;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /lost-items?partition=P&sequence=S}. {@code next} is null after the last page of the last
 * partition.
 */
public record LostItemsPage(
        List<Item> items,
        List<LostIdRange> unknownRanges,
        @Nullable Cursor next) {
    /** A delivery whose body has no copy left. */
    public record Item(String key, String messageId) {}

    /** The first output that a page checks. Sequences start at 1. */
    public record Cursor(int partitionId, long sequence) {}

    /** See {@link Application#findReferencedRequests}. */
    interface ReferenceFinder {
        Set<String> findReferencedRequests(String key, Set<String> requestIds);
    }

    static LostItemsPage readPage(HttpExchange exchange, ClusterNode<?> node, ReferenceFinder references) {
        int lastPartitionId = node.getMembership().getMap().getPartitionCount() - 1;
        int partitionId =
                AdminServer.getParameter(exchange, "partition", Settings.createIntegerParser(0, lastPartitionId));
        String sequence = AdminServer.getParameter(exchange, "sequence");
        if (!sequence.matches("[1-9][0-9]{0,17}")) {
            throw new UserError("the parameter sequence must be a positive integer");
        }
        LostItemsResponse response =
                node.listLostItems(partitionId, Long.parseLong(sequence)).join();
        List<Item> items = new ArrayList<>();
        response.getItemsList().forEach(item -> items.add(new Item(item.getKey(), item.getMessageId())));
        response.getReclaimedItemsList().stream()
                .collect(Collectors.groupingBy(
                        LostItem::getKey, TreeMap::new, Collectors.mapping(LostItem::getMessageId, Collectors.toSet())))
                .forEach((key, requestIds) -> references.findReferencedRequests(key, requestIds).stream()
                        .sorted()
                        .forEach(requestId -> items.add(new Item(key, requestId))));
        List<LostIdRange> ranges = LostIdRange.listRanges(LostItemFinder.decodeGaps(response), partitionId);
        if (response.getNextSequence() != 0) {
            return new LostItemsPage(items, ranges, new Cursor(partitionId, response.getNextSequence()));
        }
        return new LostItemsPage(items, ranges, partitionId == lastPartitionId ? null : new Cursor(partitionId + 1, 1));
    }
}
