package io.stageflow.cluster.raft.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.raft.proto.RaftEntry;
import io.stageflow.cluster.raft.proto.WalRecord;
import io.stageflow.control.peer.PeerHealth;
import io.stageflow.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class WriteAheadLogTest {
    private static final int SEGMENT_SIZE_BYTES = 1_000_000;

    private final SimulatedCluster<NodeEnvironment> cluster = new SimulatedCluster<>(0, 1, environment -> environment);
    private final WriteAheadLog wal;
    private int checkpointCount;

    WriteAheadLogTest() {
        cluster.getMachine(0).setMemoryBudgetBytes(10L * SEGMENT_SIZE_BYTES);
        cluster.startNodes();
        NodeEnvironment environment = cluster.getNode(0);
        wal = new WriteAheadLog(
                environment,
                environment.createBlockingExecutor("background", 1),
                new PeerHealth(0, environment.getEventLoop()::getNanoTime, Membership.HEARTBEAT_INTERVAL),
                new LargeCheckpointOwner());
    }

    @Test
    void checkpointThatFillsASegmentIsRepeatedOnlyAfterAsManyNewBytes() throws IOException {
        wal.open(() -> {});

        writeRecords(19, SEGMENT_SIZE_BYTES / 20);
        assertThat(checkpointCount).isEqualTo(1);

        writeRecords(5, SEGMENT_SIZE_BYTES / 20);
        assertThat(checkpointCount).isEqualTo(2);
    }

    private void writeRecords(int recordCount, int sizeBytes) {
        for (int index = 0; index < recordCount; index++) {
            appendRecord(sizeBytes);
            cluster.getSimulation().advanceTime(Duration.ofMillis(200));
        }
    }

    private void appendRecord(int sizeBytes) {
        wal.appendRecord(WalRecord.newBuilder()
                .setEntry(RaftEntry.newBuilder().setOperation(ByteString.copyFrom(new byte[sizeBytes])))
                .build());
    }

    private final class LargeCheckpointOwner implements WriteAheadLog.Owner {
        @Override
        public void appendCheckpoint() {
            checkpointCount++;
            appendRecord(SEGMENT_SIZE_BYTES);
        }

        @Override
        public void visitRecord(WalRecord record, long position) {}

        @Override
        public void onSegmentsDeleted(long firstPosition) {}
    }
}
