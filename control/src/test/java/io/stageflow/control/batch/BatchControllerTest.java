package io.stageflow.control.batch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchControllerTest {
    @Test
    void fillsTimeSliceAndDividesQueueAmongSlots() {
        BatchController controller = new BatchController();
        IntStream.range(0, 100).forEach(_ -> controller.recordBatch(50, 50 * 20_000));
        assertThat(controller.selectBatchSize(10_000, 1)).isBetween(95, 100);
        assertThat(controller.selectBatchSize(12, 4)).isEqualTo(3);
        controller.recordBatch(1, 200_000_000);
        assertThat(controller.selectBatchSize(10_000, 1)).isEqualTo(1);
    }
}
