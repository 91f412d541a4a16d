package io.stageflow.bench.cluster;

import java.io.IOException;

/** Starts and stops the nodes of this machine, and lists them in {@code cluster.json} of its directory. */
interface NodeLauncher {
    /** Starts the nodes that are not running, and returns when they can deliver mail. */
    void startNodes() throws IOException, InterruptedException;

    void restartNode(int nodeId) throws IOException;

    void stopNodes() throws IOException;
}
