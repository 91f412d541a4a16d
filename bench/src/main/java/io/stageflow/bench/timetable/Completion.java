package io.stageflow.bench.timetable;

import io.stageflow.bench.cluster.Backlog;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SortedSet;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** When each node completed one {@link Backlog} of a phase. */
record Completion(List<Node> nodes) {
    private static final int EXPLAINED_NODE_COUNT = 3;
    /** The nodes report ages in steps of one second, and the index lingers for two. */
    private static final int MIN_TAIL_SECONDS = 4;

    private static final double MORE_WORK_FACTOR = 1.15;
    private static final double MAX_WAITING_SHARE = 0.2;

    /**
     * One node's part.
     *
     * @param seconds from the end of the phase to the node's last report of mail from it
     * @param itemCount its largest backlog in that time
     * @param waitingShare the share of its allowance that it left unused in that time
     */
    record Node(int id, int seconds, double itemCount, double waitingShare, double stealShare, boolean hadFault) {}

    /** Returns the last of {@code reportSeconds} that precedes a gap long enough to confirm the completion, or 0. */
    static int findCompletionSecond(SortedSet<Integer> reportSeconds) {
        int lastSecond = 0;
        for (int second : reportSeconds) {
            if (second - lastSecond > Backlog.CONFIRMATION_SECONDS) {
                break;
            }
            lastSecond = second;
        }
        return lastSecond;
    }

    /** Returns the time at which {@code share} of the nodes had finished. */
    double findSeconds(double share) {
        return findQuantile(Node::seconds, share);
    }

    /** Returns one sentence for each of the last nodes, or none if there was no tail. */
    List<String> explainLastNodes() {
        return nodes.stream()
                .filter(node -> node.seconds >= findSeconds(0.5) + MIN_TAIL_SECONDS)
                .sorted(Comparator.comparingInt(Node::seconds).reversed())
                .limit(EXPLAINED_NODE_COUNT)
                .map(node -> String.format(
                        Locale.ROOT,
                        "node %d after %d s: %s (%.0f items against a median of %.0f; %.0f%% waiting, %.0f%% steal)",
                        node.id,
                        node.seconds,
                        findCause(node),
                        node.itemCount,
                        findQuantile(Node::itemCount, 0.5),
                        100 * node.waitingShare,
                        100 * node.stealShare))
                .toList();
    }

    String formatSeconds() {
        return List.of(0.5, 0.9, 1.0).stream()
                .map(share -> String.valueOf(Math.round(findSeconds(share))))
                .collect(Collectors.joining("; "));
    }

    /** A node that had no fault, used its CPU and had no more items than the others was slower than they. */
    private String findCause(Node node) {
        if (node.hadFault) {
            return "a fault";
        }
        if (node.waitingShare > MAX_WAITING_SHARE) {
            return "waiting for others";
        }
        return node.itemCount > MORE_WORK_FACTOR * findQuantile(Node::itemCount, 0.5)
                ? "more work"
                : "a slower machine";
    }

    private double findQuantile(ToDoubleFunction<Node> value, double share) {
        return nodes.stream().mapToDouble(value).sorted().toArray()[(int) Math.ceil(share * nodes.size()) - 1];
    }
}
