package io.stageflow.control.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairLifoQueueTest {
    private static final long STANDING_NANOS = FairLifoQueue.BURST_WAIT.toNanos() + 1;

    private final FairLifoQueue<Integer> queue = new FairLifoQueue<>(100, FairLifoQueue.BURST_WAIT);

    @Test
    void servesABurstInOrderAndAStandingQueueNewestFirst() {
        offerRange("a", 0, 4);
        assertThat(queue.pollRequest(STANDING_NANOS - 1)).isZero();
        assertThat(queue.pollRequest(STANDING_NANOS)).isEqualTo(3);

        queue.removeRequest("a", 1);
        assertThat(queue.pollRequest(STANDING_NANOS)).isEqualTo(2);
        assertThat(queue.pollRequest(STANDING_NANOS)).isNull();
    }

    @Test
    void fullClassLeavesRoomForOthers() {
        offerRange("a", 0, 100);
        assertThat(queue.offerRequest("a", 100, 0)).isFalse();
        assertThat(queue.offerRequest("b", 100, 0)).isTrue();
        assertThat(queue.getRequestCount()).isEqualTo(101);
    }

    @Test
    void classesGetEqualCostFromTheirArrival() {
        offerRange("expensive", 0, 100);
        queue.chargeCost("expensive", 1000);
        offerRange("cheap", 100, 200);
        List<Integer> served = new ArrayList<>();
        while (served.size() < 55) {
            served.add(queue.pollRequest(0));
            boolean isCheap = served.getLast() >= 100;
            queue.chargeCost(isCheap ? "cheap" : "expensive", isCheap ? 1 : 10);
        }
        assertThat(served).filteredOn(request -> request < 100).hasSize(5);
    }

    private void offerRange(String className, int start, int end) {
        for (int request = start; request < end; request++) {
            assertThat(queue.offerRequest(className, request, 0)).isTrue();
        }
    }
}
