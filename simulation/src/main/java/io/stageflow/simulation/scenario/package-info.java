/**
 * The whole-cluster fault simulation: production nodes run a graph that appends requests to per-key lists, while a
 * seeded schedule injects faults and a checker verifies each {@link Invariant}. {@code docs/simulation.md} describes
 * how to run it.
 */
package io.stageflow.simulation.scenario;
