/**
 * A seeded, single-threaded environment for the production code of {@code core} and {@code cluster}: virtual time,
 * network and storage, each with faults. {@code docs/simulation.md} describes the model.
 *
 * <p>Invariant: the seed and the calls of the test determine every event. Simulations share no state, so each may run
 * on its own thread.
 */
package io.stageflow.simulation;
