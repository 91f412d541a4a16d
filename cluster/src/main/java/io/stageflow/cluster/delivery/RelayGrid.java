package io.stageflow.cluster.delivery;

import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Selects the relays of one writer. Immutable.
 *
 * <p>The nodes form a grid in the order of their ids. The primary relay for a leader is the node in the writer's row
 * and the leader's column, so a writer sends to one row and a relay to one column. In a grid with one row, each leader
 * is its own relay. Nodes need not agree on the grid: every node forwards whatever it gets.
 */
final class RelayGrid {
    /** A writer that tried every column would add requests and connections when all nodes are late. */
    private static final int CANDIDATE_COLUMN_COUNT = 2;

    final int rowCount;
    final int columnCount;
    private final int[] nodeIds;
    private final int writerIndex;

    /**
     * {@code nodeIds} is ascending and not empty. The grid gains a row per {@code nodeCountPerRow} until it is square.
     */
    RelayGrid(int[] nodeIds, int writerId, int nodeCountPerRow) {
        this.nodeIds = nodeIds;
        int targetRowCount = (int)
                Math.min(Math.round(Math.sqrt(nodeIds.length)), 1L + nodeIds.length / Math.max(1, nodeCountPerRow));
        columnCount = Math.ceilDiv(nodeIds.length, targetRowCount);
        rowCount = countRows(0);
        writerIndex = findIndex(writerId);
    }

    /**
     * Returns the first node that fails {@code isAvoided}, in the column {@code columnOffset} after the leader's or
     * else in the next one. If there is none, returns the primary relay.
     */
    int selectRelayId(int leaderId, int columnOffset, IntPredicate isAvoided) {
        int firstColumn = (findIndex(leaderId) + columnOffset) % columnCount;
        for (int offset = 0; offset < CANDIDATE_COLUMN_COUNT; offset++) {
            int column = (firstColumn + offset) % columnCount;
            for (int rank = 0; rank <= countRows(column); rank++) {
                int relayId = getCandidateId(column, rank);
                if (!isAvoided.test(relayId)) {
                    return relayId;
                }
            }
        }
        return getCandidateId(firstColumn, 0);
    }

    /** Returns the primary relay in the column of {@code nodeId}. */
    int getPrimaryRelayId(int nodeId) {
        return getCandidateId(findIndex(nodeId) % columnCount, 0);
    }

    /** The writers that lack a primary relay, as in an incomplete last row, spread over the other rows. */
    private int getCandidateId(int column, int rank) {
        int ownRow = writerIndex / columnCount;
        int row = rank == 0 && ownRow < countRows(column) ? ownRow : (writerIndex + rank) % countRows(column);
        return nodeIds[row * columnCount + column];
    }

    private int countRows(int column) {
        return Math.ceilDiv(nodeIds.length - column, columnCount);
    }

    /** A node outside the grid, such as a draining one, shares the index of its successor. */
    private int findIndex(int nodeId) {
        int index = Arrays.binarySearch(nodeIds, nodeId);
        return index >= 0 ? index : (-index - 1) % nodeIds.length;
    }
}
