package io.stageflow.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.stream.Stream;

/** The exit code of a {@code stageflow} command, and its standard output and error together. */
record CommandResult(int exitCode, String output) {
    static CommandResult runCommand(Object... arguments) {
        PrintStream originalOutput = System.out;
        PrintStream originalError = System.err;
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (PrintStream stream = new PrintStream(output, true, UTF_8)) {
            System.setOut(stream);
            System.setErr(stream);
            int exitCode = StageflowCommand.executeCommand(
                    Stream.of(arguments).map(Object::toString).toArray(String[]::new));
            return new CommandResult(exitCode, output.toString(UTF_8));
        } finally {
            System.setOut(originalOutput);
            System.setErr(originalError);
        }
    }

    void assertResult(int expectedExitCode, String... expectedTexts) {
        assertThat(output).contains(expectedTexts);
        assertThat(exitCode).as(output).isEqualTo(expectedExitCode);
    }
}
