package io.stageflow.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PlantedBugTest {
    /**
     * A change of timing can invalidate a pinned seed. At least one in ten of the following seeds then finds the bug.
     */
    private static final int MAX_SEED_COUNT = 100;

    static List<PlantedBug> listBugs() throws IOException {
        return PlantedBug.listBugs(Path.of(".."));
    }

    @ParameterizedTest
    @MethodSource("listBugs")
    void simulationFindsTheBug(PlantedBug bug) throws Exception {
        var finder = bug.loadFailureFinder(bug.readFaultNames(), _ -> {});
        OptionalLong seed = LongStream.range(bug.readSeed(), bug.readSeed() + MAX_SEED_COUNT)
                .filter(each ->
                        finder.apply(each).filter(Invariant::isViolation).isPresent())
                .findFirst();
        assertThat(seed).as("a seed that violates an invariant").isPresent();
    }
}
