package io.stageflow.server.node;

import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.GraphRuntime;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.server.admin.AdminServer;
import io.stageflow.server.config.Settings;
import java.io.IOException;

/** What a program adds to a node: a graph, and the front ends that feed and read it. */
public interface Application<I> {
    /** Creates the application. It must read all its settings here; the node then rejects unread keys. */
    interface Factory<I> {
        Application<I> createApplication(Settings settings, NodeSettings nodeSettings) throws IOException;
    }

    /** What the front ends of a running node use. */
    record Services<I>(
            GraphRuntime<I> runtime,
            io.netty.channel.EventLoopGroup eventLoopGroup,
            Metrics metrics,
            AdminServer adminServer) {}

    Graph<I> createGraph() throws IOException;

    void startFrontEnds(Services<I> services) throws IOException;
}
