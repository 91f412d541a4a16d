package io.stageflow.cluster.raft.wal;

import io.stageflow.cluster.io.ChecksummedFile;
import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.raft.proto.HighWaterMarkFile;
import io.stageflow.cluster.raft.proto.LogPosition;
import io.stageflow.core.scheduler.Priority;
import io.stageflow.core.scheduler.TaskExecutor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.TreeMap;

/**
 * Two log positions for each group. The committed mark is the most recent one that this node knows to be committed, so
 * two members have lost data if it is beyond every log. The high-water mark also covers the entries that may be
 * committed with this node's acknowledgment, which can have been on one member only.
 *
 * <p>The marks are stored apart from the write-ahead log, in which a damaged tail looks like a torn write. Owned by the
 * event loop.
 */
public final class HighWaterMarks {
    private static final int FORMAT_VERSION = 1;
    private static final int STORE_INTERVAL_TICKS = 10;

    private final NodeEnvironment environment;
    private final TaskExecutor background;
    private final ChecksummedFile file;
    private final Map<Integer, LogPosition> marks = new TreeMap<>();
    private final Map<Integer, LogPosition> committedMarks = new TreeMap<>();
    private boolean isChanged;
    private boolean isStoring;
    private int ticksUntilStore;

    public HighWaterMarks(NodeEnvironment environment, TaskExecutor background) {
        this.environment = environment;
        this.background = background;
        this.file = new ChecksummedFile(environment.getDisk(), WalSegments.DIRECTORY, "high-water-marks");
    }

    /** Blocks. A damaged file counts as empty. */
    public void loadMarks() throws IOException {
        ByteBuffer payload = file.readPayload();
        if (payload != null) {
            HighWaterMarkFile content = HighWaterMarkFile.parseFrom(payload);
            if (content.getFormatVersion() != FORMAT_VERSION) {
                throw new IOException("%s has formatVersion=%d, expected %d"
                        .formatted(file.name(), content.getFormatVersion(), FORMAT_VERSION));
            }
            content.getMarksMap().forEach((groupId, mark) -> {
                marks.put(groupId, mark);
                committedMarks.put(groupId, content.getCommittedMarksOrDefault(groupId, mark));
            });
        }
    }

    public LogPosition getMark(int groupId) {
        return marks.getOrDefault(groupId, LogPosition.getDefaultInstance());
    }

    public LogPosition getCommittedMark(int groupId) {
        return committedMarks.getOrDefault(groupId, LogPosition.getDefaultInstance());
    }

    public void raiseMark(int groupId, LogPosition durablePosition) {
        if (GroupLog.RECENCY_ORDER.compare(durablePosition, getMark(groupId)) > 0) {
            marks.put(groupId, durablePosition);
            committedMarks.putIfAbsent(groupId, LogPosition.getDefaultInstance());
            isChanged = true;
        }
    }

    public void raiseCommittedMark(int groupId, LogPosition committedPosition) {
        if (GroupLog.RECENCY_ORDER.compare(committedPosition, getCommittedMark(groupId)) > 0) {
            raiseMark(groupId, committedPosition);
            committedMarks.put(groupId, committedPosition);
            isChanged = true;
        }
    }

    public void removeMark(int groupId) {
        isChanged |= marks.remove(groupId) != null;
        committedMarks.remove(groupId);
    }

    public void onTick() {
        ticksUntilStore = Math.max(0, ticksUntilStore - 1);
        if (ticksUntilStore > 0 || !isChanged || isStoring) {
            return;
        }
        ticksUntilStore = STORE_INTERVAL_TICKS;
        isChanged = false;
        isStoring = true;
        HighWaterMarkFile content = HighWaterMarkFile.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .putAllMarks(marks)
                .putAllCommittedMarks(committedMarks)
                .build();
        Futures.handleResult(
                environment,
                background.submit(Priority.CATCH_UP, () -> {
                    file.writePayload(content.toByteArray());
                    return content;
                }),
                _ -> isStoring = false,
                _ -> {
                    isStoring = false;
                    isChanged = true;
                });
    }
}
