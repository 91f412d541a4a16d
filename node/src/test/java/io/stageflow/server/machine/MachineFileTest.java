package io.stageflow.server.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stageflow.server.config.MachineSettings;
import io.stageflow.server.config.Settings;
import io.stageflow.server.config.UserError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MachineFileTest {
    private static final List<Integer> CPUS = List.of(0, 4, 1, 5, 2, 6, 3, 7);
    private static final String FILE = """
            node.4.data_directory = disk4
            node.7.data_directory = disk7
            nodes.4 = mx.example.com:7400 zone-a
            nodes.7 = MX.example.com:7402 Zone-A
            nodes.9 = other.example.com:7400 zone-b
            transport.listen = 0.0.0.0:7400
            smtp.listen = [::]:25
            imap.tls_listen = 0.0.0.0:993
            hostname = shared
            """;

    @TempDir
    private Path directory;

    @Test
    void shiftsPortsAndAppliesTheKeysOfOneNode() throws IOException {
        MachineSettings machine = new MachineSettings(readFile("node.7.hostname = own", "node.7.cpus = 1"));
        Settings node = machine.selectNode(7);

        assertThat(List.of("node_id", "data_directory", "transport.listen", "smtp.listen", "imap.tls_listen"))
                .map(node::requireString)
                .containsExactly("7", "disk7", "0.0.0.0:7402", "[::]:27", "0.0.0.0:995");
        assertThat(node.requireString("hostname")).isEqualTo("own");
        assertThat(node.listKeys("")).noneMatch(key -> key.startsWith("node.") || key.equals("cpus"));
        assertThat(machine.selectNode(4).requireString("hostname")).isEqualTo("shared");
    }

    @Test
    void givesAJoiningNodeOnlyItsOwnAddress() throws IOException {
        assertThat(new MachineSettings(readFile("seeds = https://seed:8443"))
                        .selectNode(7)
                        .listKeys("nodes."))
                .containsExactly("nodes.7");
    }

    @Test
    void waitsForTheMarkerOfADiskAndCreatesNothing() throws IOException {
        MachineSettings machine = new MachineSettings(readFile());
        assertThatThrownBy(() -> machine.prepareNode(4))
                .isInstanceOfSatisfying(
                        UserError.class,
                        error -> assertThat(error.isTemporary()).isTrue())
                .hasMessageContaining("disk4/stageflow-disk");
        assertThat(directory.resolve("disk4")).doesNotExist();

        Files.createFile(Files.createDirectory(directory.resolve("disk4")).resolve("stageflow-disk"));
        assertThat(machine.prepareNode(4).requireString("node_id")).isEqualTo("4");
    }

    @Test
    void dividesWhatOtherNodesLeave() throws IOException {
        assertThat(divideMachine(readFile()))
                .containsExactly(
                        new NodeResources(4, List.of(0, 4, 1, 5), 25), new NodeResources(7, List.of(2, 6, 3, 7), 25));
        assertThat(divideMachine(readFile("node.7.cpus = 0-2, 4-6", "node.7.heap_percent = 45", "heap_percent = 60")))
                .containsExactly(
                        new NodeResources(4, List.of(3, 7), 15), new NodeResources(7, List.of(0, 1, 2, 4, 5, 6), 45));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            node.9.data_directory = disk9                                 | same host and failure domain
            node.8.data_directory = disk8; nodes.8 = mx.example.com:7401  | same host and failure domain
            node.8.data_directory = disk8                                 | nodes.8 is required
            node.8.data_directory = disk4/a; nodes.8 = mx.example.com:7401 zone-a | overlaps that of nodeId=4
            node.x.data_directory = disk8                                 | node.ID.KEY
            agent_check.listen = 0.0.0.0:7402                             | would share it with agent_check.listen
            data_directory = data                                         | cannot share this key
            node.4.cpus = 0-1; node.7.cpus = 1-2                          | only freeCpus=
            node.4.cpus = 8                                               | only freeCpus=
            node.4.cpus = 3-1                                             | expected a list of CPUs
            node.4.cpus = 0-7                                             | need a CPU each
            node.4.heap_percent = 50                                      | must fit into totalPercent=50
            """)
    void namesTheCauseOfAnInvalidFile(String lines, String expectedMessage) {
        assertThatThrownBy(() -> divideMachine(readFile(lines.split("; ", -1))))
                .isInstanceOf(UserError.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void acceptsTheShippedExample() {
        assertThat(divideMachine(Settings.readFile(Path.of("../deploy/machine.conf"))))
                .hasSize(2);
    }

    private static List<NodeResources> divideMachine(Settings settings) {
        MachineSettings machine = new MachineSettings(settings);
        machine.checkSiblings();
        return NodeResources.divideMachine(settings, machine.listNodeIds(), CPUS);
    }

    private Settings readFile(String... extraLines) throws IOException {
        return Settings.readFile(
                Files.writeString(directory.resolve("machine.conf"), FILE + String.join("\n", extraLines)));
    }
}
