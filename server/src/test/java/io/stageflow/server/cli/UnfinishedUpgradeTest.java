package io.stageflow.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Starts this build beside the previous release, on data directories of the release before that one. */
@EnabledIfEnvironmentVariable(named = RollingUpgradeTest.RELEASE_VARIABLE, matches = ".+")
class UnfinishedUpgradeTest {
    @Test
    void refusesToStartUntilTheEarlierUpgradeIsFinished(@TempDir Path directory) throws Exception {
        String previousRelease = System.getenv(RollingUpgradeTest.RELEASE_VARIABLE);
        Path mapFile = directory.resolve("data-3/membership/map");
        try (ReleaseCluster cluster = new ReleaseCluster(directory, "09183ccf")) {
            byte[] staleMap = Files.readAllBytes(mapFile);
            cluster.startNode(0, previousRelease);
            cluster.startNode(2, previousRelease);
            cluster.waitUntil(() -> cluster.readLog().contains("Started nodeId=0"));

            cluster.restartNode(3);
            assertThat(cluster.awaitExitCode(3)).isEqualTo(1);
            assertThat(cluster.readLog()).contains("run an earlier release, and the cluster has formatVersion=1");

            cluster.startNode(3, previousRelease);
            cluster.waitUntil(() -> cluster.readMetric(0, "membership_format_version") == 2
                    && cluster.readMetric(2, "membership_format_version") == 2);

            // A node that stops at this point may not have stored the new map.
            cluster.stopNode(3);
            Files.write(mapFile, staleMap);
            cluster.restartNode(3);
            cluster.waitForCommand("cluster", "status");
            cluster.assertRecordedMail();
        }
    }
}
