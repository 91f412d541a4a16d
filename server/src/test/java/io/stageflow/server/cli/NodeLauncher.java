package io.stageflow.server.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Starts small node processes from the class path of the tests. */
final class NodeLauncher {
    static final List<String> JAVA_OPTIONS =
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=1");

    private NodeLauncher() {}

    /** The process appends its output to {@code nodes.log} beside {@code configurationFile}. */
    static Process startProcess(Path configurationFile, String... javaOptions) throws IOException {
        return startProcess(StageflowCommand.class, configurationFile, javaOptions);
    }

    static Process startProcess(Class<?> mainClass, Path configurationFile, String... javaOptions) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(System.getProperty("java.home") + "/bin/java", "-cp", System.getProperty("java.class.path")));
        command.addAll(JAVA_OPTIONS);
        command.addAll(List.of(javaOptions));
        command.addAll(List.of(mainClass.getName(), "node", "--config", configurationFile.toString()));
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        configurationFile.resolveSibling("nodes.log").toFile()))
                .start();
    }
}
