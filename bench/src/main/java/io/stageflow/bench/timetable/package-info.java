/** The table of {@code --time-table}, which shows where the time of a run went. */
package io.stageflow.bench.timetable;
