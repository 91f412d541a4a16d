package io.stageflow.bench.timetable;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.bench.load.LoadStatistics;
import io.stageflow.bench.load.LoadStatistics.Counter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimeTableTest {
    private static final Completion COMPLETION = createCompletion(
            new Completion.Node(17, 150, 74_000, 0.01, 0, false),
            new Completion.Node(18, 160, 53_000, 0.6, 0, false),
            new Completion.Node(19, 175, 53_000, 0.01, 0.3, false));

    /** The counts are those of the 300-node run in the journal, whose limit was computed separately. */
    @Test
    void comparesTheDurationWithTheLimit() {
        LoadStatistics.Interval total = new LoadStatistics.Interval(
                362,
                Map.of(
                        Counter.ACCEPTED,
                        26_500_000L,
                        Counter.ACCEPTED_BYTES,
                        26_500_000L * 38_000,
                        Counter.SESSIONS,
                        552_000L,
                        Counter.REFUSED_CONNECTIONS,
                        5 * 26_500_000L),
                new LoadStatistics().takeInterval().latencies());
        double allowanceSeconds = 362 * 144.6;
        Usage usage = new Usage(
                allowanceSeconds,
                0.06 * allowanceSeconds,
                0,
                Double.NaN,
                new CpuTime(0.63 * allowanceSeconds, 0.28 * allowanceSeconds, 0),
                Map.of("event-loop", new CpuTime(5_300, 2_650, 26_500)));
        TimeTable table = new TimeTable();
        table.addColumn(new TimeTable.Column(
                new MeasuredPhase("bad_day", 0, 362, total, Set.of(), 88 * 144.6),
                COMPLETION,
                COMPLETION,
                usage,
                usage));
        assertThat(table.formatLines().stream().map(line -> line.replaceAll(" +", " ")))
                .contains(
                        "| **With postponed work on all cores; limit, s** | 450; 90.3 (5.0x) |",
                        "| Indexed on half; 90%; all nodes, s after the load | 100; 150; 175 |",
                        "| Waiting for work, or for other processes | 3.0% |",
                        "| Meanwhile, the block device was busy | - |",
                        "| `event-loop` | 200 + 100 (1000) |");
    }

    @Test
    void namesTheCauseOfEachLastNode() {
        assertThat(COMPLETION.explainLastNodes())
                .satisfiesExactly(
                        text -> assertThat(text).startsWith("node 19 after 175 s: a slower machine"),
                        text -> assertThat(text).startsWith("node 18 after 160 s: waiting for others"),
                        text -> assertThat(text).startsWith("node 17 after 150 s: more work"));
        assertThat(createCompletion(new Completion.Node(17, 150, 0, 0, 0, true)).explainLastNodes())
                .singleElement()
                .asString()
                .contains("a fault");
        assertThat(createCompletion().explainLastNodes()).isEmpty();
    }

    @Test
    void bridgesAChangeOfLeaderButIgnoresALaterFault() {
        assertThat(Completion.findCompletionSecond(new TreeSet<>(List.of(1, 2, 6, 7, 90))))
                .isEqualTo(7);
    }

    @Test
    void parsesAThreadWhoseNameHasParentheses() {
        String stat = "4711 (pool (a)-12-3) S 1 4700 4700 0 -1 4194368 5 0 0 0 250 75 0 0 20 0 60 0 99";
        assertThat(UsageSampler.parseThreadGroup(stat)).isEqualTo("pool (a)");
        assertThat(UsageSampler.parseCpuTime(stat, 1)).isEqualTo(new CpuTime(2.5, 0.75, 1));
    }

    private static Completion createCompletion(Completion.Node... lastNodes) {
        return new Completion(Stream.concat(
                        IntStream.range(0, 17).mapToObj(id -> new Completion.Node(id, 100, 53_000, 0, 0, false)),
                        Stream.of(lastNodes))
                .toList());
    }
}
