/**
 * Runs deferred stages: at-least-once processing of each partition's output sequence, with results on two members.
 *
 * <p>The partition's leader schedules ranges ({@code RangeScheduler}). Any member or partner processes one
 * ({@code RangeProcessor}) and sends the results to two holders ({@code LocalStore}). The only persistent state is each
 * holder's coverage, which its store commits together with the results.
 *
 * <p>A holder that lacks many results copies them from another one instead ({@code CopyScheduler},
 * {@code ResultExporter} and {@code ResultImporter}).
 *
 * <p>Invariants: a member never reports coverage whose results it lacks. The scheduler's state is a cache of these
 * reports, so a change of leader, or two leaders at once, can only repeat work. The backlog is a set of ranges, and
 * takes no memory per output.
 *
 * <p>Formats: {@code deferred.proto}. The file {@code deferred/STAGE.coverage} is a CRC32C (4 bytes) and a
 * {@code CoverageFile}.
 */
package io.stageflow.cluster.deferred;
