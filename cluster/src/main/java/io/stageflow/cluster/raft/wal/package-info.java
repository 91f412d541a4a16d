/** The write-ahead log that all groups of a node share, and the stored state of each group. */
package io.stageflow.cluster.raft.wal;
