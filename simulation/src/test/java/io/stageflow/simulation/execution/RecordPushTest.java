package io.stageflow.simulation.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.RecordPush;
import io.stageflow.core.graph.BodyReference;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordPushTest {
    private static final int RECORD_SIZE_BYTES = 16 << 10;
    private static final int OVERFLOWING_RECORD_COUNT = 4096;

    private final LoadFixture fixture = new LoadFixture(3, false, (_, _) -> {});
    private final RecordPush recordPush = fixture.cluster.getNode(0).getLog().getRecordPush();

    @Test
    void fullCacheKeepsTheOldestRecordsUntilTheyExpire() {
        IntStream.range(0, OVERFLOWING_RECORD_COUNT).forEach(this::addRecord);
        assertThat(takeRecord(OVERFLOWING_RECORD_COUNT - 1)).isEmpty();
        assertThat(takeRecord(0)).hasSize(1);
        assertThat(takeRecord(0)).isEmpty();
        addRecord(0);

        fixture.simulation.advanceTime(Duration.ofNanos(RecordPush.MAX_BACKLOG_AGE_NANOS));
        addRecord(OVERFLOWING_RECORD_COUNT);

        assertThat(takeRecord(1)).isEmpty();
        assertThat(takeRecord(OVERFLOWING_RECORD_COUNT)).hasSize(1);
    }

    private void addRecord(int index) {
        recordPush.addReceivedRecords(
                List.of(RecordPush.wrapRecord(ByteString.copyFromUtf8("record" + index), new byte[RECORD_SIZE_BYTES])));
    }

    private List<PushedRecord> takeRecord(int index) {
        return recordPush.takeReceivedRecords(List.of(new BodyReference(("record" + index).getBytes(UTF_8))));
    }
}
