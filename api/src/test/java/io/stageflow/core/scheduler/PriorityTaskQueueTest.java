package io.stageflow.core.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PriorityTaskQueueTest {
    @Test
    void servesHighestPriorityFirstAndStarvesNone() {
        PriorityTaskQueue<Priority> queue = new PriorityTaskQueue<>();
        for (int index = 0; index < 1000; index++) {
            Stream.of(Priority.values()).forEach(priority -> queue.add(priority, priority));
        }
        List<Priority> served = Stream.generate(queue::poll)
                .limit(PriorityTaskQueue.MAX_SKIP_COUNT + 5)
                .toList();
        assertThat(served.subList(0, PriorityTaskQueue.MAX_SKIP_COUNT)).containsOnly(Priority.INTERACTIVE);
        assertThat(served).contains(Priority.values());
    }
}
