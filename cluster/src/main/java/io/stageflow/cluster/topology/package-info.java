/**
 * Changes to the cluster map: the operator's commands, and the slot moves that the leader of the map group plans.
 * {@code docs/membership.md} describes their behaviour.
 *
 * <p>Invariants. The map group commits at most one map per epoch. The members of a copyset are in different failure
 * domains.
 */
package io.stageflow.cluster.topology;
