package io.stageflow.bench.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads {@code /proc} for this process and for the nodes of a cluster on this machine. */
public record ProcFiles(List<ClusterFile.Node> nodes) {
    public static List<String> listAllowedCpus(long pid) throws IOException {
        String mask = Files.readString(Path.of("/proc/" + pid + "/status"))
                .replaceAll("(?s).*Cpus_allowed:\\s*(\\S+).*", "$1");
        BigInteger bits = new BigInteger(mask.replace(",", ""), 16);
        return IntStream.range(0, bits.bitLength())
                .filter(bits::testBit)
                .mapToObj(String::valueOf)
                .toList();
    }

    public static List<Path> listThreads(Path process) throws IOException {
        try (Stream<Path> threads = Files.list(process.resolve("task"))) {
            return threads.toList();
        } catch (UncheckedIOException processEnded) {
            throw processEnded.getCause();
        }
    }

    public double sumCpuSeconds() throws IOException {
        long totalNanos = 0;
        for (ClusterFile.Node node : nodes) {
            totalNanos += ProcessHandle.of(node.pid())
                    .flatMap(process -> process.info().totalCpuDuration())
                    .orElseThrow(() -> new IOException("The process of nodeId=" + node.id() + " has ended"))
                    .toNanos();
        }
        return totalNanos / 1e9;
    }

    /** Returns the CPU time of the nodes' JIT compiler threads that are still alive. */
    public double sumCompilerSeconds() throws IOException {
        long totalNanos = 0;
        for (Path thread : listCompilerThreads()) {
            totalNanos +=
                    Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", 2)[0]);
        }
        return totalNanos / 1e9;
    }

    List<Path> listCompilerThreads() throws IOException {
        List<Path> compilerThreads = new ArrayList<>();
        for (ClusterFile.Node node : nodes) {
            listThreads(Path.of("/proc/" + node.pid())).stream()
                    .filter(ProcFiles::isCompilerThread)
                    .forEach(compilerThreads::add);
        }
        return compilerThreads;
    }

    private static boolean isCompilerThread(Path thread) {
        try {
            return Files.readString(thread.resolve("comm")).contains("Compiler");
        } catch (IOException threadEnded) {
            return false;
        }
    }
}
