package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReleaseScheduleTest {
    private static final int MAX_INTERVAL = 1024;
    private static final int OBSERVED_POLL_COUNT = 4 * MAX_INTERVAL;

    /** Each poll sends one new release, whose id is the poll's number. No release completes. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 511, 512, 1023, 1024, 1025, 3000})
    void intervalGrowsWithTheAgeOfARelease(int releaseId) {
        ReleaseSchedule schedule = new ReleaseSchedule(MAX_INTERVAL);
        List<Integer> attemptAges = new ArrayList<>();
        for (int poll = 1; poll <= releaseId + OBSERVED_POLL_COUNT; poll++) {
            if (schedule.startPoll() <= releaseId && poll >= releaseId) {
                attemptAges.add(poll - releaseId);
            }
            schedule.recordSent(poll + 1);
        }
        assertThat(attemptAges).startsWith(0).hasSizeLessThan(25);
        assertThat(attemptAges.getLast()).isGreaterThan(OBSERVED_POLL_COUNT - MAX_INTERVAL);
        for (int index = 1; index < attemptAges.size(); index++) {
            int age = attemptAges.get(index - 1);
            assertThat(attemptAges.get(index) - age).isLessThanOrEqualTo(Math.min(MAX_INTERVAL, 2 * age + 1));
        }
    }
}
