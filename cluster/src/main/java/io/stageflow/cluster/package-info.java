/**
 * Runs a graph's requests: admission, append, the distributed queue, resequencing, and takeover of other writers.
 *
 * <p>A request passes through these states on its writer:
 *
 * <pre>{@code
 * reserved -> appended -> acknowledged -> processed -> delivering -> applied -> finished
 * }</pre>
 *
 * <p>It is acknowledged when it and all its predecessors are durable (I2), delivering when all its predecessors are
 * (I7), and finished when it and all its predecessors are applied (I9). A takeover enters at "acknowledged".
 */
package io.stageflow.cluster;
