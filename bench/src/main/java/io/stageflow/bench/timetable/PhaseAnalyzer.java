package io.stageflow.bench.timetable;

import io.stageflow.bench.cluster.Backlog;
import io.stageflow.bench.cluster.GeneratorGroup;
import io.stageflow.bench.cluster.StatusPoller;
import java.io.IOException;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Combines the samples of all machines. Each member of {@code group} contributes its {@code localNodeIds}. */
public record PhaseAnalyzer(
        GeneratorGroup group, List<Integer> localNodeIds, StatusPoller poller, UsageSampler sampler) {
    /** Returns the time table of {@code phases}. Call it on every machine, after the backlogs have drained. */
    public List<String> createTable(List<MeasuredPhase> phases) throws IOException, InterruptedException {
        sampler.awaitSample();
        TimeTable table = new TimeTable();
        for (MeasuredPhase phase : phases) {
            Completion index = measureCompletion(phase, Backlog.INDEX);
            table.addColumn(new TimeTable.Column(
                    phase,
                    measureCompletion(phase, Backlog.DELIVERY),
                    index,
                    sumUsage(localNodeIds.stream(), phase, 0),
                    sumUsage(
                            localNodeIds.stream()
                                    .filter(id -> !phase.faultyNodeIds().contains(id)),
                            phase,
                            index.findSeconds(0.9))));
        }
        return table.formatLines();
    }

    private Usage sumUsage(Stream<Integer> nodeIds, MeasuredPhase phase, double extraSeconds) throws IOException {
        return group.combineValues(
                nodeIds.map(id -> sampler.sumUsage(
                                id, (double) phase.startEpochSecond(), (double) phase.endEpochSecond() + extraSeconds))
                        .reduce(Usage.ZERO, Usage::addUsage),
                Usage.class,
                usages -> usages.stream().reduce(Usage.ZERO, Usage::addUsage));
    }

    private Completion measureCompletion(MeasuredPhase phase, Backlog backlog) throws IOException {
        Integer[] reportSeconds = group.combineValues(
                localNodeIds.stream()
                        .flatMap(id -> streamReports(id, phase, backlog))
                        .map(reading -> computeSecond(reading, phase))
                        .distinct()
                        .toArray(Integer[]::new),
                Integer[].class,
                arrays -> arrays.stream().flatMap(Stream::of).distinct().toArray(Integer[]::new));
        int completionSecond = Completion.findCompletionSecond(new TreeSet<>(List.of(reportSeconds)));
        return group.combineValues(
                new Completion(localNodeIds.stream()
                        .map(id -> measureNode(id, phase, backlog, completionSecond))
                        .toList()),
                Completion.class,
                parts -> new Completion(
                        parts.stream().flatMap(part -> part.nodes().stream()).toList()));
    }

    private Completion.Node measureNode(int nodeId, MeasuredPhase phase, Backlog backlog, int completionSecond) {
        List<Backlog.Reading> reports = streamReports(nodeId, phase, backlog)
                .filter(reading -> computeSecond(reading, phase) <= completionSecond)
                .toList();
        int seconds = reports.isEmpty() ? 0 : computeSecond(reports.getLast(), phase);
        Usage usage =
                sampler.sumUsage(nodeId, (double) phase.endEpochSecond(), (double) (phase.endEpochSecond() + seconds));
        return new Completion.Node(
                nodeId,
                seconds,
                reports.stream().mapToDouble(Backlog.Reading::itemCount).max().orElse(0),
                (usage.computeWaitingSeconds() + usage.ioWaitSeconds()) / usage.allowanceSeconds(),
                usage.stealSeconds() / usage.allowanceSeconds(),
                phase.faultyNodeIds().contains(nodeId));
    }

    /** Returns the readings after the end of {@code phase} that still show earlier mail. */
    private Stream<Backlog.Reading> streamReports(int nodeId, MeasuredPhase phase, Backlog backlog) {
        double endSeconds = (double) phase.endEpochSecond();
        return poller.listReadings(nodeId, backlog).stream()
                .filter(reading -> reading.epochSeconds() > endSeconds && reading.hasItemBefore(endSeconds));
    }

    private static int computeSecond(Backlog.Reading reading, MeasuredPhase phase) {
        return (int) Math.ceil(reading.epochSeconds() - (double) phase.endEpochSecond());
    }
}
