package io.stageflow.server.node;

import io.netty.channel.EventLoopGroup;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.graph.KeyDirectory;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.admin.NodeOperations;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.DoubleSupplier;

/** What a program adds to a node: a graph, and the front ends that feed and read it. */
public interface Application<I> {
    /** Creates the application. It must read all its settings here; the node then rejects unread keys. */
    interface Factory {
        Application<?> createApplication(Settings settings, NodeSettings nodeSettings) throws IOException;
    }

    /** What the front ends of a running node use. A CPU quota can make {@code coreLimit} a fraction. */
    record Services<I>(
            GraphRuntime<I> runtime,
            EventLoopGroup eventLoopGroup,
            Metrics metrics,
            AdminServer adminServer,
            NodeOperations operations,
            RequestLookup requests,
            KeyDirectory keys,
            DoubleSupplier coreLimit) {}

    Graph<I> createGraph() throws IOException;

    void startFrontEnds(Services<I> services) throws IOException;

    /**
     * Called before a planned stop, to answer the requests in progress within 45 s. Clients would otherwise repeat
     * them.
     */
    default void stopFrontEnds() {}

    /** Returns the node's weight for a load balancer, from 0 to 100. Thread-safe. */
    default int getWeightPercent() {
        return 100;
    }

    /**
     * Returns those of {@code requestIds} to whose reclaimed bodies {@code key} still refers, because a replay or a
     * restore has undone their release. {@code cluster list-lost} adds them. Thread-safe; may block.
     */
    default Set<String> findReferencedRequests(GraphRuntime<I> runtime, String key, Set<String> requestIds) {
        return Set.of();
    }

    /**
     * Returns the application's own files and directories with users' data. A drained node deletes them when it is
     * removed.
     */
    default List<Path> listDataPaths() {
        return List.of();
    }
}
