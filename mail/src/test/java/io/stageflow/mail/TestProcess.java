package io.stageflow.mail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;

/** An external program that a test runs: a client, or a server on a loopback port. */
public record TestProcess(Process process) implements AutoCloseable {
    /** Runs {@code command}, expects exit code 0 and returns its output. */
    public static String runCommand(String... command) throws IOException {
        Process process = createBuilder(command).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.onExit().join().exitValue())
                .as("exit code of %s with output: %s", command[0], output)
                .isZero();
        return output;
    }

    public static InetSocketAddress findFreeAddress() throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            return new InetSocketAddress(socket.getInetAddress(), socket.getLocalPort());
        }
    }

    /** Starts {@code command} in {@code directory} and waits until it listens on {@code address}. */
    public static TestProcess startServer(Path directory, InetSocketAddress address, String... command)
            throws IOException {
        Path logFile = directory.resolve("server.log");
        TestProcess server = new TestProcess(createBuilder(command)
                .directory(directory.toFile())
                .redirectOutput(logFile.toFile())
                .start());
        Runtime.getRuntime().addShutdownHook(new Thread(server::close));
        await().atMost(Duration.ofMinutes(2)).until(() -> !server.process.isAlive() || isListening(address));
        assertThat(server.process.isAlive())
                .as("%s is running; output: %s", command[0], Files.readString(logFile))
                .isTrue();
        return server;
    }

    /** Skips the test if the program is not installed; {@code .ci/run} installs all of them. */
    private static ProcessBuilder createBuilder(String... command) {
        Assumptions.assumeTrue(
                Stream.of(System.getenv("PATH").split(":", -1))
                        .anyMatch(directory ->
                                Files.isExecutable(Path.of(directory).resolve(command[0]))),
                command[0] + " is not installed");
        return new ProcessBuilder(command).redirectErrorStream(true);
    }

    private static boolean isListening(InetSocketAddress address) {
        try (Socket socket = new Socket(address.getAddress(), address.getPort())) {
            return socket.isConnected();
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        process.destroyForcibly().onExit().join();
        descendants.forEach(ProcessHandle::destroyForcibly);
    }
}
