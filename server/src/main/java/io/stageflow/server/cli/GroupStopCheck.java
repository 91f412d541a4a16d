package io.stageflow.server.cli;

import io.stageflow.cluster.topology.StopCheck;
import io.stageflow.server.admin.AdminClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Decides whether several nodes can stop at once: each must be able to, and no two may share a copyset. */
final class GroupStopCheck {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

    private GroupStopCheck() {}

    /** Returns an empty list if the stop is safe. Without {@code keepsDisks}, it waits for the partners' reading. */
    static List<String> listObstacles(AdminClient client, List<Integer> nodeIds, boolean keepsDisks)
            throws InterruptedException {
        List<String> obstacles = new ArrayList<>();
        int[][] copysets = client.sendRequest("GET", "/copysets", Map.of(), int[][].class);
        for (int copysetId = 0; copysetId < copysets.length; copysetId++) {
            List<Integer> memberIds = Arrays.stream(copysets[copysetId])
                    .boxed()
                    .filter(nodeIds::contains)
                    .toList();
            if (memberIds.size() > 1) {
                obstacles.add("nodeIds=%s share copysetId=%d".formatted(memberIds, copysetId));
            }
        }
        for (int nodeId : obstacles.isEmpty() ? nodeIds : List.<Integer>of()) {
            obstacles.addAll(awaitStopCheck(client, nodeId, keepsDisks));
        }
        return obstacles.stream().distinct().toList();
    }

    /** Returns the obstacles, once they are not only partners that are still reading. */
    private static List<String> awaitStopCheck(AdminClient client, int nodeId, boolean keepsDisk)
            throws InterruptedException {
        Instant start = Instant.now();
        while (true) {
            String[] reasons = client.sendRequest(
                    "GET", "/nodes/check-stop", Map.of("id", nodeId, "keep_disk", keepsDisk), String[].class);
            if (reasons.length == 0
                    || !Stream.of(reasons).allMatch(reason -> reason.endsWith(StopCheck.VERIFYING_DESCRIPTION))) {
                return List.of(reasons);
            }
            System.err.printf(
                    "%d s: %s%n", Duration.between(start, Instant.now()).toSeconds(), String.join("; ", reasons));
            Thread.sleep(POLL_INTERVAL);
        }
    }
}
