/** Assembles the replicas of one node. */
package io.stageflow.cluster.raft.replica;
