/** Sends processed requests to their partitions, in the order of each session. */
package io.stageflow.cluster.delivery;
