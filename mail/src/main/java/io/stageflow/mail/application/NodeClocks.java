package io.stageflow.mail.application;

import io.stageflow.server.admin.NodeOperations;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Reads the wall clocks of nodes. */
final class NodeClocks {
    private static final String OPERATION = "clock";
    private static final int READING_COUNT = 3;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final NodeOperations operations;

    NodeClocks(NodeOperations operations) {
        this.operations = operations;
        operations.addOperation(OPERATION, _ -> System.currentTimeMillis());
    }

    /** Returns the epoch milliseconds of the first three nodes that answer. Blocks. */
    List<Long> readClocks() {
        return operations.listSuccessorIds().stream()
                .map(nodeId -> operations
                        .runOnNode(nodeId, OPERATION, "", Long.class, TIMEOUT)
                        .join()
                        .value())
                .filter(Objects::nonNull)
                .limit(READING_COUNT)
                .toList();
    }
}
