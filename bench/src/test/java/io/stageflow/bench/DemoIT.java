package io.stageflow.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DemoIT {
    @Test
    void runsAndVerifiesTheMainJob() throws Exception {
        Process demo = new ProcessBuilder(System.getProperty("stageflow.home") + "/bin/stageflow", "demo")
                .redirectErrorStream(true)
                .start();
        assertThat(new String(demo.getInputStream().readAllBytes(), UTF_8)).contains("PASSED");
        assertThat(demo.waitFor()).isZero();
    }
}
