package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShutdownCauseTest {
    @ParameterizedTest
    @CsvSource({"signal, true", "platform, false", "virtual, false"})
    void distinguishesSignalFromExitCall(String cause, boolean isSignal) throws IOException {
        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ChildProcess.class.getName(),
                        cause)
                .start();
        try (BufferedReader output = process.inputReader()) {
            assertThat(output.lines().anyMatch("started"::equals)).isTrue();
            if (isSignal) {
                process.toHandle().destroy();
            }
            assertThat(output.lines()).contains("isSignal=" + isSignal);
        } finally {
            process.destroyForcibly();
        }
    }

    static final class ChildProcess {
        private ChildProcess() {}

        public static void main(String[] arguments) throws InterruptedException {
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(() -> System.out.println("isSignal=" + ShutdownCause.isSignal())));
            System.out.println("started");
            if (!arguments[0].equals("signal")) {
                Thread.Builder builder = arguments[0].equals("virtual") ? Thread.ofVirtual() : Thread.ofPlatform();
                builder.start(() -> System.exit(3));
            }
            Thread.currentThread().join();
        }
    }
}
