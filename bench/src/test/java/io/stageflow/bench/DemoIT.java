package io.stageflow.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DemoIT {
    @Test
    void runsAndVerifiesTheMainJob() throws Exception {
        assertThat(runCommand("demo")).contains("PASSED");
    }

    @Test
    void operatesLocalClusterWithCredentials(@TempDir Path directory) throws Exception {
        String directoryOption = "--dir=" + directory;
        runCommand("certificates", directoryOption, "127.0.0.1");
        runCommand(
                "cluster",
                "start",
                directoryOption,
                "--nodes=4",
                "--zones=3",
                "--base-port=0",
                "--set=security.credentials_directory=127.0.0.1");
        try {
            assertThat(runCommand("cluster", "status", directoryOption).lines())
                    .filteredOn(line -> line.endsWith(" ready"))
                    .hasSize(4);
            assertThat(runCommand("cluster", "status", directoryOption, "--json"))
                    .containsSubsequence("zone-0", "zone-1", "zone-2", "zone-0");
        } finally {
            runCommand("cluster", "stop", directoryOption);
        }
    }

    private static String runCommand(String... arguments) throws Exception {
        ProcessBuilder builder = new ProcessBuilder(arguments).redirectErrorStream(true);
        builder.command().addFirst(System.getProperty("stageflow.home") + "/bin/stageflow");
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
        return output;
    }
}
