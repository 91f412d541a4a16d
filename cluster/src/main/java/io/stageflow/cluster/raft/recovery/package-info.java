/** Brings a member up to date before it votes or answers, and compares its state with the others. */
package io.stageflow.cluster.raft.recovery;
