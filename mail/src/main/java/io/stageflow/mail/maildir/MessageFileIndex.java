package io.stageflow.mail.maildir;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Finds the message files of a folder by base name, the name without flags, with 8 bytes of memory per file (I1). */
final class MessageFileIndex {
    interface FileVisitor {
        void visitFile(String baseName, Path file) throws IOException;
    }

    /** What a file's path adds to its base name. */
    private record Affixes(Path subdirectory, String suffix) {}

    private static final long AFFIXES_MASK = (1 << 18) - 1;

    private final Path directory;
    private final List<Affixes> affixes = new ArrayList<>();

    /** Sorted; the hash of a base name, with an index of {@code affixes} in the low bits. */
    private final long[] entries;

    private final BitSet listedEntries = new BitSet();

    MessageFileIndex(Path directory) throws IOException {
        this.directory = directory;
        Map<Affixes, Integer> indexes = new LinkedHashMap<>();
        LongStream.Builder builder = LongStream.builder();
        visitFiles(
                directory,
                (baseName, file) -> builder.add(computeHash(baseName)
                        + indexes.computeIfAbsent(
                                new Affixes(
                                        Objects.requireNonNull(file.getParent()),
                                        file.getFileName().toString().substring(baseName.length())),
                                _ -> indexes.size())));
        if (indexes.size() > AFFIXES_MASK) {
            throw new IOException(
                    "directory=" + directory + " has more than " + AFFIXES_MASK + " combinations of flags");
        }
        affixes.addAll(indexes.keySet());
        entries = builder.build().sorted().toArray();
    }

    static String getBaseName(String fileName) {
        return fileName.split(":", 2)[0];
    }

    /** Passes the base name and the path of each entry of {@code new} and {@code cur} to {@code visitor}. */
    static void visitFiles(Path directory, FileVisitor visitor) throws IOException {
        for (Path subdirectory : List.of(directory.resolve("new"), directory.resolve("cur"))) {
            if (Files.isDirectory(subdirectory, NOFOLLOW_LINKS)) {
                try (DirectoryStream<Path> files = Files.newDirectoryStream(
                        subdirectory, file -> !file.getFileName().toString().startsWith("."))) {
                    for (Path file : files) {
                        visitor.visitFile(getBaseName(file.getFileName().toString()), file);
                    }
                }
            }
        }
    }

    boolean isEmpty() {
        return entries.length == 0;
    }

    /** Returns null if no file has {@code baseName}. Fails unless it names one message in a regular file. */
    @Nullable
    Path findFile(String baseName) throws IOException {
        Path result = null;
        for (Path file : streamCandidates(baseName).toList()) {
            if (Files.isRegularFile(file, NOFOLLOW_LINKS)) {
                if (result != null && Files.mismatch(result, file) >= 0) {
                    throw new IOException(
                            "file=%s and file=%s differ but have one name. Rename one.".formatted(result, file));
                }
                result = file;
            } else if (Files.exists(file, NOFOLLOW_LINKS)) {
                throw new IOException("path=" + file + " is not a regular file.");
            }
        }
        return result;
    }

    /** Whether the file has been renamed or deleted since the scan. */
    boolean isRenamed(String baseName) {
        return streamCandidates(baseName).anyMatch(file -> Files.notExists(file, NOFOLLOW_LINKS));
    }

    private Stream<Path> streamCandidates(String baseName) {
        return streamEntryIndexes(baseName)
                .filter(_ -> !baseName.contains("/"))
                .mapToObj(index -> affixes.get((int) (entries[index] & AFFIXES_MASK)))
                .map(parts -> parts.subdirectory().resolve(baseName + parts.suffix()));
    }

    boolean wasScanned(String baseName) {
        return streamEntryIndexes(baseName).findAny().isPresent();
    }

    void markListed(String baseName) {
        streamEntryIndexes(baseName).forEach(listedEntries::set);
    }

    /** Visits the files for which {@link #markListed} was not called. */
    void visitUnlistedFiles(FileVisitor visitor) throws IOException {
        visitFiles(directory, (baseName, file) -> {
            if (streamEntryIndexes(baseName).noneMatch(listedEntries::get) && Files.exists(file, NOFOLLOW_LINKS)) {
                visitor.visitFile(baseName, file);
            }
        });
    }

    private IntStream streamEntryIndexes(String baseName) {
        long hash = computeHash(baseName);
        // No entry equals hash - 1, so the search returns an insertion point.
        return IntStream.range(-Arrays.binarySearch(entries, hash - 1) - 1, entries.length)
                .takeWhile(index -> (entries[index] & ~AFFIXES_MASK) == hash);
    }

    private static long computeHash(String baseName) {
        CRC32C checksum = new CRC32C();
        checksum.update(baseName.getBytes(UTF_8));
        return ((checksum.getValue() << 31) ^ Integer.toUnsignedLong(Integer.reverse(baseName.hashCode())))
                & ~AFFIXES_MASK;
    }
}
