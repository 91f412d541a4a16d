package io.stageflow.server.node;

import io.stageflow.cluster.ClusterNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a node's work to the other nodes before its process ends. Every step has a timeout, and none is needed for
 * safety: all that the node has acknowledged is durable.
 */
final class GracefulStop {
    private static final Logger LOGGER = LoggerFactory.getLogger(GracefulStop.class);
    private static final Duration ANNOUNCEMENT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(4);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ClusterNode<?> node;
    private final Application<?> application;
    private final Duration stopDelay;
    private boolean isComplete;
    private volatile boolean isShuttingDown;
    private volatile boolean hasFrontEnds;

    /** The node serves new clients for {@code stopDelay}, in which a load balancer must notice the stop. */
    GracefulStop(ClusterNode<?> node, Application<?> application, Duration stopDelay) {
        this.node = node;
        this.application = application;
        this.stopDelay = stopDelay;
    }

    void markFrontEndsStarted() {
        hasFrontEnds = true;
    }

    /** Shutdown hooks also run if a stage calls {@link System#exit}. That end must count against the stage's item. */
    void handleShutdown() {
        isShuttingDown = true;
        if (ShutdownCause.isSignal()) {
            stopNode();
        } else if (hasFrontEnds) {
            application.stopFrontEnds();
        }
    }

    /** Stops the node and replaces the process with {@code command}, unless a SIGTERM arrives meanwhile. */
    void restartNode(List<String> command) throws IOException {
        stopNode();
        if (!isShuttingDown) {
            ProcessRestart.replaceProcess(command);
        }
    }

    /** A second call only waits for the first. */
    private synchronized void stopNode() {
        if (isComplete) {
            return;
        }
        long startNanos = System.nanoTime();
        LOGGER.info("Stopping; new clients are served for stopDelaySeconds={}", stopDelay.toSeconds());
        CompletableFuture.completedFuture(node)
                .thenComposeAsync(ClusterNode::beginHandover, node.getEventLoop())
                .completeOnTimeout(null, ANNOUNCEMENT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .join();
        if (hasFrontEnds) {
            while (System.nanoTime() - startNanos < stopDelay.toNanos()) {
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            }
            application.stopFrontEnds();
        }
        boolean isHandedOver = awaitHandover();
        isComplete = true;
        LOGGER.info(
                "Stopped after elapsedMillis={} with isHandedOver={}",
                TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                isHandedOver);
    }

    private boolean awaitHandover() {
        long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
        while (deadlineNanos - System.nanoTime() > 0) {
            if (CompletableFuture.supplyAsync(node::isHandoverComplete, node.getEventLoop())
                    .completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                    .join()) {
                return true;
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
        return false;
    }
}
