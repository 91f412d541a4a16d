package io.stageflow.server.config;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists of CPUs in the kernel's notation, such as {@code 0-3,16-19}. */
public final class CpuList {
    private static final String STATUS_FIELD = "Cpus_allowed_list:";

    private CpuList() {}

    public static List<Integer> parseList(String text) {
        return Stream.of(text.split(",", -1))
                .flatMap(range -> parseRange(range.strip()).boxed())
                .distinct()
                .toList();
    }

    /** Returns the CPUs on which this process may run. {@code rootDirectory} contains {@code proc}. */
    public static List<Integer> readAllowedCpus(Path rootDirectory) throws IOException {
        return Files.readAllLines(rootDirectory.resolve("proc/self/status"), StandardCharsets.ISO_8859_1).stream()
                .filter(line -> line.startsWith(STATUS_FIELD))
                .flatMap(line -> parseList(line.substring(STATUS_FIELD.length())).stream())
                .toList();
    }

    private static IntStream parseRange(String range) {
        String[] bounds = range.split("-", -1);
        if (!range.matches("[0-9]{1,5}(-[0-9]{1,5})?")
                || Integer.parseInt(bounds[0]) > Integer.parseInt(bounds[bounds.length - 1])) {
            throw new IllegalArgumentException("expected a list of CPUs such as 0-3,16-19");
        }
        return IntStream.rangeClosed(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]));
    }
}
