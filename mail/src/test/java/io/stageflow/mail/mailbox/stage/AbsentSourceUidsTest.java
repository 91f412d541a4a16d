package io.stageflow.mail.mailbox.stage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.KeyedState;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.testsupport.ExpectedFailure;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class AbsentSourceUidsTest {
    @Test
    @ExpectedFailure(issue = "XT7", message = "blocks scanned to remove one UID")
    void removalScansAConstantNumberOfBlocks() {
        SequenceSet uids = new SequenceSet();
        for (long uid = 2; uid <= 20_000; uid += 2) {
            uids.add(uid);
        }
        ScanCountingState state = new ScanCountingState();
        AbsentSourceUids.addUids(state, 1, uids);

        assertThat(AbsentSourceUids.removeUid(state, 1, 20_000)).isTrue();

        assertThat(state.scannedEntryCount)
                .as("blocks scanned to remove one UID")
                .isLessThanOrEqualTo(2);
    }

    private static final class ScanCountingState implements KeyedState {
        private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
        private int scannedEntryCount;

        @Override
        public String getKey() {
            return "ann@example.test";
        }

        @Override
        public int getStageVersion() {
            return 3;
        }

        @Override
        public byte @Nullable [] get(byte[] entryKey) {
            return entries.get(entryKey);
        }

        @Override
        public void scan(byte[] startKey, byte[] endKey, EntryVisitor visitor) {
            for (Map.Entry<byte[], byte[]> entry :
                    entries.subMap(startKey, endKey).entrySet()) {
                scannedEntryCount++;
                if (!visitor.visitEntry(entry.getKey(), entry.getValue())) {
                    return;
                }
            }
        }

        @Override
        public void put(byte[] entryKey, byte[] value) {
            entries.put(entryKey, value);
        }

        @Override
        public void delete(byte[] entryKey) {
            entries.remove(entryKey);
        }

        @Override
        public long emitOutput(byte[] value, BodyReference body) {
            throw new UnsupportedOperationException("emitOutput");
        }

        @Override
        public void releaseBody(BodyReference body) {
            throw new UnsupportedOperationException("releaseBody");
        }
    }
}
