package io.stageflow.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.ZipFile;

/** Identifies the running code: the release, and a checksum of the content of Stageflow's jars. */
public final class BuildName {
    private static final String RELEASE = "0.1.0";

    private BuildName() {}

    public static String computeName() {
        CRC32C checksum = new CRC32C();
        for (Path path : Stream.of(System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of)
                .filter(entry -> String.valueOf(entry.getFileName()).matches("stageflow-(?!bench).*\\.jar"))
                .sorted()
                .toList()) {
            try (ZipFile jar = new ZipFile(path.toFile())) {
                jar.stream()
                        .map(entry -> entry.getName() + " " + entry.getCrc())
                        .sorted()
                        .forEach(line -> checksum.update(line.getBytes(UTF_8)));
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        }
        return "%s+%08x".formatted(RELEASE, checksum.getValue());
    }
}
