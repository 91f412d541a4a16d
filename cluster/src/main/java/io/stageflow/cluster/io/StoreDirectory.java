package io.stageflow.cluster.io;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The directory of a {@link RocksDbStore}, with the marker file that a process leaves for the next start. */
record StoreDirectory(Path path) {
    private static final String DAMAGE_MARKER = "DAMAGED";
    private static final String DAMAGED_INFIX = ".damaged-";

    boolean isDamaged() {
        return Files.exists(path.resolve(DAMAGE_MARKER));
    }

    void markDamaged(Exception cause) throws IOException {
        Files.writeString(path.resolve(DAMAGE_MARKER), cause.toString(), CREATE, WRITE, SYNC);
    }

    /** Moves a store that is marked as damaged to a new directory, and returns that. */
    Path moveDamagedStore(long epochMillis) throws IOException {
        String suffix = DAMAGED_INFIX + epochMillis;
        try {
            return Files.move(path, Path.of(path + suffix), StandardCopyOption.ATOMIC_MOVE);
        } catch (FileSystemException _) {
            // A mount point cannot be renamed. The marker goes last, so that a start repeats an interrupted move.
            Path target = Files.createDirectory(path.resolve(suffix));
            for (Path file : listFiles(path, StoreDirectory::isStoreFile)) {
                Files.move(file, target.resolve(path.relativize(file)));
            }
            Files.delete(path.resolve(DAMAGE_MARKER));
            return target;
        }
    }

    List<Path> listDamagedStores() throws IOException {
        List<Path> siblings = listFiles(
                path.toAbsolutePath().resolveSibling(""), name -> name.startsWith(path.getFileName() + DAMAGED_INFIX));
        List<Path> children = listFiles(path, name -> name.startsWith(DAMAGED_INFIX));
        return Stream.concat(siblings.stream(), children.stream()).toList();
    }

    private static boolean isStoreFile(String name) {
        return !name.startsWith(DAMAGED_INFIX) && !name.equals(DAMAGE_MARKER) && !name.equals("lost+found");
    }

    private static List<Path> listFiles(Path directory, Predicate<String> nameFilter) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> nameFilter.test(String.valueOf(file.getFileName())))
                    .toList();
        }
    }
}
