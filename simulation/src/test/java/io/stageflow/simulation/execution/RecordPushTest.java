package io.stageflow.simulation.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.keyed.proto.PushedRecord;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.log.read.RecordPush;
import io.stageflow.core.graph.BodyReference;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecordPushTest {
    private static final int RECORD_SIZE_BYTES = 16 << 10;
    private static final int OVERFLOWING_RECORD_COUNT = 2048;

    private final LoadFixture fixture = new LoadFixture(3, false, (_, _) -> {});
    private final RecordPush recordPush = fixture.cluster.getNode(0).getLog().getRecordPush();

    @Test
    void fullMemoryKeepsTheOldestRecordsUntilTheyExpire() {
        recordPush.addReceivedRecords(IntStream.rangeClosed(0, OVERFLOWING_RECORD_COUNT)
                .mapToObj(RecordPushTest::createRecord)
                .toList());
        assertThat(takeRecord(OVERFLOWING_RECORD_COUNT)).isEmpty();

        fixture.simulation.advanceTime(Duration.ofSeconds(16));
        recordPush.addReceivedRecords(List.of(createRecord(OVERFLOWING_RECORD_COUNT)));
        assertThat(takeRecord(0)).isEmpty();
        for (int index : new int[] {1, OVERFLOWING_RECORD_COUNT}) {
            assertThat(takeRecord(index)).containsExactly(createRecord(index));
            assertThat(takeRecord(index)).isEmpty();
        }
    }

    @Test
    void pushesOnlyToANodeWithoutACopyAndOnlyWhileTheBacklogIsShort() {
        List<Integer> nodeIds = fixture.map.copysets().getFirst().nodeIds();
        assertThat(pushRecord(nodeIds.get(0))).hasSize(1);
        assertThat(pushRecord(nodeIds.get(1))).isEmpty();
        recordPush.setBacklogAgeNanos(Duration.ofMinutes(1).toNanos());
        assertThat(pushRecord(nodeIds.get(0))).isEmpty();
    }

    private List<PushedRecord> pushRecord(int leaderId) {
        RecordLocation location =
                new RecordLocation(0, /* excludedSlot= */ 0, false, new MessageId(new StreamId(0, 1), 1));
        recordPush.addAppendedRecords(location, List.of(new byte[100]));
        return recordPush.takeAppendedRecords(List.of(location.toByteString()), leaderId, 100);
    }

    private static PushedRecord createRecord(int index) {
        return RecordPush.wrapRecord(ByteString.copyFromUtf8("record" + index), new byte[RECORD_SIZE_BYTES]);
    }

    private List<PushedRecord> takeRecord(int index) {
        return recordPush.takeReceivedRecords(List.of(new BodyReference(("record" + index).getBytes(UTF_8))));
    }
}
