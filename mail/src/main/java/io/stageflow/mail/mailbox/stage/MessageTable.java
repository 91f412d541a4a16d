package io.stageflow.mail.mailbox.stage;

import io.stageflow.core.graph.Codec;
import io.stageflow.core.graph.KeyValueReader;
import io.stageflow.core.graph.KeyValueTransaction;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.proto.DeliveryBlock;
import io.stageflow.mail.proto.DeliveryProgress;
import io.stageflow.mail.proto.FolderState;
import io.stageflow.mail.proto.StoredMessage;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Finds the entries of one folder's messages by UID, during one call of the stage. */
final class MessageTable {
    /** The folder's state holds the last block, and every change of the folder writes it. */
    private static final int BLOCK_UID_COUNT = 64;

    private final KeyValueReader reader;
    private final int folderId;
    private final FolderState.Builder folder;
    private final ModSequenceTable modSequences;

    /** The delivery sequences of the block at {@code decodedFirstUid}. */
    private final long[] decodedSequences = new long[BLOCK_UID_COUNT];

    private long decodedFirstUid = -1;

    MessageTable(KeyValueReader reader, int folderId, FolderState.Builder folder, ModSequenceTable modSequences) {
        this.modSequences = modSequences;
        this.reader = reader;
        this.folderId = folderId;
        this.folder = folder;
    }

    byte[] findEntryKey(long uid) {
        long sequence = findDeliverySequence(uid);
        return sequence == 0
                ? MailboxLayout.MESSAGE.createKey(folderId, uid)
                : MailboxLayout.DELIVERY.createKey(folderId, sequence);
    }

    /** Records that the folder's last {@code uid} belongs to the delivery {@code sequence}. */
    void addDelivery(KeyValueTransaction state, long uid, long sequence) {
        DeliveryProgress.Builder progress = folder.getDeliveriesBuilder();
        DeliveryBlock.Builder block = progress.getLastBlockBuilder();
        if (uid >= block.getFirstUid() + BLOCK_UID_COUNT) {
            if (block.getSequenceDeltasCount() > 0) {
                state.put(
                        MailboxLayout.DELIVERY_BLOCK.createKey(folderId, block.getFirstUid()),
                        block.build().toByteArray());
            }
            block.clear().setFirstUid(uid - uid % BLOCK_UID_COUNT);
        }
        long delta = block.getSequenceDeltasCount() == 0 ? sequence : sequence - progress.getLastSequence();
        while (block.getFirstUid() + block.getSequenceDeltasCount() < uid) {
            block.addSequenceDeltas(0);
        }
        block.addSequenceDeltas(delta);
        progress.setLastSequence(sequence);
        decodedFirstUid = -1;
    }

    List<StoredMessage> readBatch(List<Long> batch) {
        SequenceSet uids = new SequenceSet();
        batch.forEach(uids::add);
        return readMessages(uids);
    }

    /** Returns those messages of {@code uids} that exist, in ascending order. */
    List<StoredMessage> readMessages(SequenceSet uids) {
        return readRecords(uids, modSequences::applyFlagOverride);
    }

    /** Like {@link #readMessages}, but the fields that a change of flags sets may be outdated. */
    List<StoredMessage> readRecords(SequenceSet uids) {
        return readRecords(uids, _ -> {});
    }

    private List<StoredMessage> readRecords(SequenceSet uids, Consumer<StoredMessage.Builder> completeRecord) {
        List<StoredMessage.Builder> records = new ArrayList<>();
        for (SequenceSet.Range range : uids.listRanges()) {
            long endUid = Math.min(range.end(), folder.getLastUid() + 1);
            for (long uid = range.start(); uid < endUid; ) {
                long firstUid = uid;
                boolean areDeliveries = findDeliverySequence(uid) != 0;
                LongArrayList numbers = new LongArrayList();
                for (; uid < endUid && (findDeliverySequence(uid) != 0) == areDeliveries; uid++) {
                    numbers.add(areDeliveries ? findDeliverySequence(uid) : uid);
                }
                readRun(
                        areDeliveries ? MailboxLayout.DELIVERY : MailboxLayout.MESSAGE,
                        numbers.toLongArray(),
                        firstUid,
                        records);
            }
        }
        // The visitor of a scan must not read other entries.
        List<StoredMessage> messages = new ArrayList<>(records.size());
        for (StoredMessage.Builder record : records) {
            completeRecord.accept(record);
            messages.add(record.build());
        }
        return messages;
    }

    /**
     * Reads the adjacent entries with the ascending {@code numbers}, which stand for the UIDs from {@code firstUid}.
     */
    private void readRun(MailboxLayout kind, long[] numbers, long firstUid, List<StoredMessage.Builder> records) {
        KeyValueReader.EntryVisitor visitor =
                (entryKey, value) -> records.add(Codec.decodeTrusted(StoredMessage.newBuilder()::mergeFrom, value)
                        .setUid(firstUid + Arrays.binarySearch(numbers, MailboxLayout.getNumber(entryKey))));
        if (numbers.length > 1) {
            kind.scanEntries(reader, folderId, numbers[0], numbers[numbers.length - 1] + 1, visitor);
            return;
        }
        // A scan seeks in every level of the store, where a lookup stops at the first that has the key.
        byte[] entryKey = kind.createKey(folderId, numbers[0]);
        byte[] value = reader.get(entryKey);
        if (value != null) {
            visitor.visitEntry(entryKey, value);
        }
    }

    /** Returns 0 unless {@code uid} was assigned to a delivery. */
    private long findDeliverySequence(long uid) {
        long firstUid = uid - uid % BLOCK_UID_COUNT;
        if (firstUid != decodedFirstUid) {
            DeliveryBlock block = readBlock(firstUid);
            long sequence = 0;
            for (int index = 0; index < BLOCK_UID_COUNT; index++) {
                long delta = index < block.getSequenceDeltasCount() ? block.getSequenceDeltas(index) : 0;
                sequence += delta;
                decodedSequences[index] = delta == 0 ? 0 : sequence;
            }
            decodedFirstUid = firstUid;
        }
        return decodedSequences[(int) (uid - firstUid)];
    }

    private DeliveryBlock readBlock(long firstUid) {
        DeliveryBlock lastBlock = folder.getDeliveries().getLastBlock();
        if (firstUid < lastBlock.getFirstUid()) {
            return Codec.decodeTrusted(
                    DeliveryBlock::parseFrom, reader.get(MailboxLayout.DELIVERY_BLOCK.createKey(folderId, firstUid)));
        }
        return firstUid == lastBlock.getFirstUid() ? lastBlock : DeliveryBlock.getDefaultInstance();
    }
}
