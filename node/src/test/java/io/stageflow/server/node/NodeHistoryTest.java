package io.stageflow.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class NodeHistoryTest {
    @Test
    void ignoresSingleSamplesAndMergesTheReportsOfPartners() {
        NodeHistory history = new NodeHistory();
        for (int second = 0; second < 4_000; second++) {
            boolean isDown = second == 3_000 || (second >= 3_100 && second < 3_200 && second != 3_150);
            history.recordSample(second, 5, 1, isDown ? Set.of("node 1 does not answer") : Set.of());
        }
        NodeHistory.Listing merged =
                NodeHistory.Listing.mergeListings(List.of(history.createListing(), history.createListing()));
        assertThat(merged.events())
                .containsExactly(
                        new NodeHistory.Event(3_102, "node 1 does not answer", true),
                        new NodeHistory.Event(3_202, "node 1 does not answer", false));
        assertThat(merged.buckets()).hasSize(359).last().isEqualTo(new NodeHistory.Bucket(3_980, 100, 20));
    }
}
