package io.stageflow.server.machine;

import io.stageflow.server.config.CpuList;
import io.stageflow.server.config.MachineSettings;
import io.stageflow.server.config.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One node's part of its machine. {@code heapPercent} is its maximum heap, as a share of the machine's memory. */
record NodeResources(int nodeId, List<Integer> cpus, double heapPercent) {
    /** As for a single node. The rest is for RocksDB, connections and the page cache. */
    private static final int DEFAULT_HEAP_PERCENT = 50;

    private static final int MAX_HEAP_PERCENT = 90;

    /** Nodes without a setting of their own get equal parts of what the others leave. */
    static List<NodeResources> divideMachine(Settings settings, List<Integer> nodeIds, List<Integer> allowedCpus) {
        Map<Integer, List<Integer>> cpusByNodeId = divideCpus(settings, nodeIds, allowedCpus);
        Map<Integer, Double> heapPercentByNodeId = divideHeap(settings, nodeIds);
        return nodeIds.stream()
                .map(nodeId -> new NodeResources(
                        nodeId,
                        cpusByNodeId.getOrDefault(nodeId, List.of()),
                        heapPercentByNodeId.getOrDefault(nodeId, 0.0)))
                .toList();
    }

    /** Returns the allowed CPUs by socket and core, so that a node gets all hardware threads of its cores. */
    static List<Integer> listCpusByTopology(Path rootDirectory) throws IOException {
        record Position(int cpu, int socket, int core) {}
        List<Position> positions = new ArrayList<>();
        for (int cpu : CpuList.readAllowedCpus(rootDirectory)) {
            Path topology = rootDirectory.resolve("sys/devices/system/cpu/cpu" + cpu + "/topology");
            positions.add(new Position(
                    cpu, readNumber(topology.resolve("physical_package_id")), readNumber(topology.resolve("core_id"))));
        }
        return positions.stream()
                .sorted(Comparator.comparingInt(Position::socket).thenComparingInt(Position::core))
                .map(Position::cpu)
                .toList();
    }

    private static int readNumber(Path file) throws IOException {
        return Integer.parseInt(Files.readString(file).strip());
    }

    private static Map<Integer, List<Integer>> divideCpus(
            Settings settings, List<Integer> nodeIds, List<Integer> allowedCpus) {
        Map<Integer, List<Integer>> cpusByNodeId = new TreeMap<>();
        List<Integer> freeCpus = new ArrayList<>(allowedCpus);
        for (int nodeId : nodeIds) {
            String key = MachineSettings.formatNodeKey(nodeId, MachineSettings.CPUS_KEY);
            settings.find(key, CpuList::parseList).ifPresent(cpus -> {
                if (!freeCpus.containsAll(cpus)) {
                    throw settings.createError(key, "this machine has only freeCpus=" + freeCpus + " left");
                }
                freeCpus.removeAll(cpus);
                cpusByNodeId.put(nodeId, cpus);
            });
        }
        List<Integer> otherIds =
                nodeIds.stream().filter(id -> !cpusByNodeId.containsKey(id)).toList();
        if (freeCpus.size() < otherIds.size()) {
            throw settings.createError(
                    MachineSettings.formatNodeKey(otherIds.getLast(), MachineSettings.CPUS_KEY),
                    "nodeIds=%s need a CPU each, but only freeCpus=%s are left".formatted(otherIds, freeCpus));
        }
        for (int index = 0; index < otherIds.size(); index++) {
            cpusByNodeId.put(
                    otherIds.get(index),
                    freeCpus.subList(
                            index * freeCpus.size() / otherIds.size(),
                            (index + 1) * freeCpus.size() / otherIds.size()));
        }
        return cpusByNodeId;
    }

    private static Map<Integer, Double> divideHeap(Settings settings, List<Integer> nodeIds) {
        Settings.ValueParser<Integer> parser = Settings.createIntegerParser(1, MAX_HEAP_PERCENT);
        int totalPercent = settings.find(MachineSettings.HEAP_KEY, parser).orElse(DEFAULT_HEAP_PERCENT);
        Map<Integer, Double> percentByNodeId = new HashMap<>();
        for (int nodeId : nodeIds) {
            settings.find(MachineSettings.formatNodeKey(nodeId, MachineSettings.HEAP_KEY), parser)
                    .ifPresent(percent -> percentByNodeId.put(nodeId, (double) percent));
        }
        double freePercent = totalPercent
                - percentByNodeId.values().stream()
                        .mapToDouble(Double::doubleValue)
                        .sum();
        int otherCount = nodeIds.size() - percentByNodeId.size();
        if (freePercent < 0 || (freePercent == 0 && otherCount > 0)) {
            throw settings.createError(
                    MachineSettings.HEAP_KEY,
                    "the shares of all nodes must fit into totalPercent=" + totalPercent + "; raise it");
        }
        nodeIds.forEach(nodeId -> percentByNodeId.computeIfAbsent(nodeId, _ -> freePercent / otherCount));
        return percentByNodeId;
    }
}
