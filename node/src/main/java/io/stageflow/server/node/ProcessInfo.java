package io.stageflow.server.node;

import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET /nodes/process}.
 *
 * @param startId differs after each start; the process id does not
 * @param installedBuild the build that a restart would run, if the request asked for it
 * @param coldness falls from 1 to 0 while the JIT compiler catches up after a start
 * @param cpuUtilization from 0 to 1, without deferred work
 */
public record ProcessInfo(
        String startId, String build, @Nullable String installedBuild, double coldness, double cpuUtilization) {}
