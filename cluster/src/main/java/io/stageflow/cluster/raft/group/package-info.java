/** Consensus within one group: elections, replication and leadership. */
package io.stageflow.cluster.raft.group;
