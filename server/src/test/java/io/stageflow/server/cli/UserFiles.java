package io.stageflow.server.cli;

import io.stageflow.mail.directory.LocalDomains;
import io.stageflow.mail.directory.UserFileCheck;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Applies the user file of a {@link ProductionCluster}. */
final class UserFiles {
    private UserFiles() {}

    /** Confirms {@code users.txt} if the nodes hold it, and returns once all of them use it. */
    static void awaitUserFile(ProductionCluster cluster, Path clusterDirectory, String postmaster) throws Exception {
        String version = UserFileCheck.checkFile(
                        clusterDirectory.resolve("users.txt"),
                        new LocalDomains(Set.of("example.test"), postmaster),
                        List.of())
                .version();
        while (!cluster.runCommand("directory status").output().contains("nodes [0, 1, 2]: version " + version)) {
            cluster.runCommand("directory confirm " + version);
            Thread.sleep(300);
        }
    }
}
