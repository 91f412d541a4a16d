package io.stageflow.cluster.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogAgesTest {
    private static final long SECOND_NANOS = 1_000_000_000;

    @Test
    void followsTheCappedMeanOfLivePartners() {
        BacklogAges ages = new BacklogAges();
        ages.setOwnAgeNanos(SECOND_NANOS);
        ages.setPartnerAgeNanos(1, 0);
        ages.setPartnerAgeNanos(2, 600 * SECOND_NANOS);

        assertThat(ages.computeSharedAgeNanos(_ -> true)).isEqualTo(3 * SECOND_NANOS);
        assertThat(ages.computeSharedAgeNanos(nodeId -> nodeId == 1)).isEqualTo(SECOND_NANOS);
    }
}
