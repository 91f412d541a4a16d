package io.stageflow.cluster.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.cluster.keyed.proto.StreamKey;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.core.graph.OverlayTransaction;
import io.stageflow.core.util.SequenceSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class AppliedSequenceTableTest {
    private static final int[] NODE_IDS = {0, 1, 127, 128, 300, 60_000};

    private final OverlayTransaction store = new OverlayTransaction(new EmptyState());

    /** Operations of both formats alternate, some are discarded, and each writer has several streams. */
    @Test
    void agreesWithAMap() {
        SplittableRandom random = new SplittableRandom(1);
        Map<StreamKey, SequenceSet> stored = new HashMap<>();
        for (int operation = 0; operation < 3000; operation++) {
            OverlayTransaction transaction = new OverlayTransaction(store);
            AppliedSequenceTable table =
                    new AppliedSequenceTable(transaction, FormatVersions.SEQUENCE_BLOCKS - random.nextInt(2));
            Map<StreamKey, SequenceSet> expected = new HashMap<>(stored);
            for (int batch = random.nextInt(8); batch > 0; batch--) {
                StreamKey stream =
                        createStream(NODE_IDS[random.nextInt(NODE_IDS.length)], operation / 100 + random.nextInt(3));
                SequenceSet sequences = table.getSequences(stream);
                assertThat(sequences).isEqualTo(expected.getOrDefault(stream, new SequenceSet()));
                long sequence = sequences.findNextAbsent(0) + random.nextInt(3);
                sequences.addRange(random.nextInt(4) == 0 ? sequence : 0, sequence + 1);
                table.putSequences(stream, sequences);
                expected.put(stream, sequences);
            }
            table.flushBlocks();
            if (random.nextInt(4) > 0) {
                transaction.copyWritesTo(store);
                stored.putAll(expected);
            }
        }

        assertThat(stored)
                .allSatisfy((stream, sequences) -> assertThat(AppliedSequenceTable.readSequences(store, stream))
                        .isEqualTo(sequences));
    }

    @Test
    void writesOneEntryPer128WritersFromItsFormatOn() {
        assertThat(listWrittenTables(FormatVersions.SEQUENCE_BLOCKS))
                .hasSize(3)
                .containsOnly(PartitionLayout.SEQUENCE_BLOCK_TABLE);
        assertThat(listWrittenTables(FormatVersions.SEQUENCE_BLOCKS - 1))
                .hasSize(300)
                .containsOnly((byte) 4);
    }

    private List<Byte> listWrittenTables(int formatVersion) {
        OverlayTransaction transaction = new OverlayTransaction(store);
        AppliedSequenceTable table = new AppliedSequenceTable(transaction, formatVersion);
        SequenceSet sequences = new SequenceSet();
        sequences.addRange(0, 5);
        for (int nodeId = 0; nodeId < 300; nodeId++) {
            table.putSequences(createStream(nodeId, 7), sequences);
        }
        table.flushBlocks();
        List<Byte> tables = new ArrayList<>();
        transaction.visitWrites((entryKey, _) -> tables.add(entryKey[0]));
        return tables;
    }

    private static StreamKey createStream(int nodeId, long epoch) {
        return StreamKey.newBuilder().setNodeId(nodeId).setEpoch(epoch).build();
    }
}
