package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on the directory tree of a node that is stopped or paused. */
public final class Directories {
    private Directories() {}

    /** Returns {@code root} and everything below it, each directory before its contents. */
    public static List<Path> listTree(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.toList();
        }
    }

    public static void copyTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    public static void deleteTree(Path root) throws IOException {
        for (Path path : listTree(root).reversed()) {
            Files.delete(path);
        }
    }
}
