/** A cluster of node processes on loopback, described by {@code cluster.json} and {@code layout.json}. */
package io.stageflow.server.local;
