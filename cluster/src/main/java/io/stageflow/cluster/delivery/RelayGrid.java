package io.stageflow.cluster.delivery;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Selects the relays of one writer. Owned by the event loop.
 *
 * <p>The nodes form a square grid in the order of their ids. The home relay for a leader is the node in the writer's
 * row and the leader's column, so a writer sends to one row and a relay to one column. Any other node of the column can
 * replace it. Nodes need not agree on the grid: every node forwards whatever it gets.
 */
final class RelayGrid {
    private final int[] nodeIds;
    private final int[] homeRelayIds;
    private final int[] relayIds;
    private final int[] failureCounts;
    private final RandomGenerator random;

    /** {@code nodeIds} is ascending and not empty. */
    RelayGrid(int[] nodeIds, int writerId, RandomGenerator random) {
        this.nodeIds = nodeIds;
        this.random = random;
        failureCounts = new int[nodeIds.length];
        int columnCount = (int) Math.round(Math.sqrt(nodeIds.length));
        homeRelayIds = new int[columnCount];
        int writerIndex = findIndex(writerId);
        for (int column = 0; column < columnCount; column++) {
            int row = writerIndex / columnCount;
            // The writers of an incomplete last row spread over the other rows.
            homeRelayIds[column] = getNodeId(row < countRows(column) ? row : writerIndex % countRows(column), column);
        }
        relayIds = homeRelayIds.clone();
    }

    boolean hasNodes(int[] otherNodeIds) {
        return Arrays.equals(nodeIds, otherNodeIds);
    }

    int getNodeCount() {
        return nodeIds.length;
    }

    int getColumnCount() {
        return homeRelayIds.length;
    }

    /** Returns the relay of the column that is {@code columnOffset} after the leader's. */
    int getRelayId(int leaderId, int columnOffset) {
        return relayIds[(findColumn(leaderId) + columnOffset) % getColumnCount()];
    }

    /**
     * If {@code relayId} is in use, replaces it with a random node of its column among those that have failed least
     * often.
     */
    void avoidRelay(int relayId) {
        int column = findColumn(relayId);
        if (relayIds[column] != relayId) {
            return;
        }
        failureCounts[findIndex(relayId)]++;
        int rowCount = countRows(column);
        int firstRow = random.nextInt(rowCount);
        relayIds[column] = IntStream.range(firstRow, firstRow + rowCount)
                .mapToObj(row -> getNodeId(row % rowCount, column))
                .min(Comparator.comparingInt(nodeId -> failureCounts[findIndex(nodeId)]))
                .orElseThrow();
    }

    void restoreRelay(int relayId) {
        relayIds[findColumn(relayId)] = relayId;
    }

    List<Integer> listAvoidedHomeRelays() {
        return Arrays.stream(homeRelayIds)
                .filter(relayId -> getRelayId(relayId, 0) != relayId)
                .boxed()
                .toList();
    }

    private int getNodeId(int row, int column) {
        return nodeIds[row * getColumnCount() + column];
    }

    private int countRows(int column) {
        return Math.ceilDiv(nodeIds.length - column, getColumnCount());
    }

    private int findColumn(int nodeId) {
        return findIndex(nodeId) % getColumnCount();
    }

    /** A node outside the grid, such as a draining one, shares the index of its successor. */
    private int findIndex(int nodeId) {
        int index = Arrays.binarySearch(nodeIds, nodeId);
        return index >= 0 ? index : (-index - 1) % nodeIds.length;
    }
}
