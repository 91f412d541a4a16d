package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataEraserTest {
    @TempDir
    Path directory;

    @Test
    void emptiesADirectoryThatItCannotRenameAndDeletesTheOthers() throws IOException {
        List<Path> paths = List.of(directory.resolve("log"), directory.resolve("raft"));
        for (Path path : paths) {
            Files.writeString(Files.createDirectories(path.resolve("child")).resolve("file"), "mail");
        }
        // Makes the rename fail, as it does for a mount point.
        Files.createDirectory(directory.resolve("log.deleted"));

        DataEraser.deletePaths(paths);

        assertThat(directory.resolve("log")).isEmptyDirectory();
        assertThat(directory.toFile().list()).containsOnly("log", "log.deleted");
    }
}
