package io.stageflow.mail.imap;

import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.net.TimeSlice;
import io.stageflow.mail.proto.StoredMessage;
import io.stageflow.mail.sort.KeyColumn;
import io.stageflow.mail.sort.MessageKeys;
import io.stageflow.mail.sort.SortKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;

/**
 * Collects the sort keys of messages in the selected folder. The keys of a message never change (I15), so the node
 * caches them without any validation, and reads only those of messages that it has not sorted before.
 */
final class SortKeyReader {
    private static final int BLOCK_UID_COUNT = 4 * FolderUids.BATCH_SIZE;

    /** A replay can assign a folder's id again. */
    record BlockId(String mailbox, int folderId, long uidValidity, long replayCount, SortKey key, long firstUid) {}

    /** Has a row for each UID, which is valid if {@code knownRows} has it. Neither changes. */
    record Block(BitSet knownRows, KeyColumn values) {
        static final Block EMPTY = new Block(new BitSet(), KeyColumn.createColumn(SortKey.SIZE, 0));
    }

    /** The UID of each row of the columns. */
    final LongList uids;

    final Map<SortKey, KeyColumn> columns = new EnumMap<>(SortKey.class);

    private final BodyReader bodyReader;
    private final ImapConnection connection;
    private final SelectedFolder folder;
    private final FetchCache cache;
    private final boolean needsHeaders;
    private boolean hasLostBody;

    SortKeyReader(
            BodyReader bodyReader,
            ImapConnection connection,
            SelectedFolder folder,
            Set<SortKey> keys,
            int maxRowCount) {
        this.bodyReader = bodyReader;
        this.connection = connection;
        this.folder = folder;
        this.cache = connection.resources.fetchCache;
        this.needsHeaders = keys.stream().anyMatch(SortKey::needsHeader);
        this.uids = new LongArrayList(maxRowCount);
        keys.forEach(key -> columns.put(key, KeyColumn.createColumn(key, maxRowCount)));
    }

    /**
     * Adds a row for each of {@code selectedUids}, unless it finds the message expunged. {@code sizeListener} gets the
     * size of the columns as they grow.
     */
    void readKeys(SequenceSet selectedUids, LongConsumer sizeListener) throws IOException {
        BitSet rows = new BitSet();
        long firstUid = 0;
        for (SequenceSet.Range range : selectedUids.listRanges()) {
            for (long uid = range.start(); uid < range.end(); uid = firstUid + BLOCK_UID_COUNT) {
                if (uid - firstUid >= BLOCK_UID_COUNT) {
                    addBlock(firstUid, rows, sizeListener);
                    firstUid = uid - uid % BLOCK_UID_COUNT;
                    rows.clear();
                }
                rows.set((int) (uid - firstUid), (int) Math.min(range.end() - firstUid, BLOCK_UID_COUNT));
            }
        }
        addBlock(firstUid, rows, sizeListener);
    }

    private void addBlock(long firstUid, BitSet rows, LongConsumer sizeListener) throws IOException {
        Map<SortKey, Block> blocks = loadBlocks(firstUid, rows);
        blocks.values().forEach(block -> rows.and(block.knownRows()));
        for (int startRow = rows.nextSetBit(0); startRow >= 0; ) {
            int endRow = rows.nextClearBit(startRow);
            for (int row = startRow; row < endRow; row++) {
                uids.add(firstUid + row);
            }
            for (var column : columns.entrySet()) {
                column.getValue()
                        .copyValues(
                                blocks.getOrDefault(column.getKey(), Block.EMPTY)
                                        .values(),
                                startRow,
                                endRow);
            }
            startRow = rows.nextSetBit(endRow);
        }
        sizeListener.accept(
                columns.values().stream().mapToLong(KeyColumn::getSizeBytes).sum());
        TimeSlice.yieldIfExpired();
    }

    private Map<SortKey, Block> loadBlocks(long firstUid, BitSet rows) throws IOException {
        Map<SortKey, Block> blocks = new EnumMap<>(SortKey.class);
        BitSet missingRows = new BitSet();
        for (SortKey key : columns.keySet()) {
            Block block = cache.sortKeys.asMap().getOrDefault(createId(key, firstUid), Block.EMPTY);
            blocks.put(key, block);
            BitSet unknownRows = (BitSet) rows.clone();
            unknownRows.andNot(block.knownRows());
            missingRows.or(unknownRows);
        }
        if (missingRows.isEmpty()) {
            return blocks;
        }
        hasLostBody = false;
        SequenceSet missingUids = new SequenceSet();
        missingRows.stream().forEach(row -> missingUids.add(firstUid + row));
        Map<SortKey, Map<Long, byte[]>> valuesByKey = new EnumMap<>(SortKey.class);
        columns.keySet().forEach(key -> valuesByKey.put(key, new HashMap<>()));
        for (List<Long> batch : FolderUids.splitBatches(missingUids).toList()) {
            computeValues(folder.readMessages(batch, needsHeaders).getMessagesList(), valuesByKey);
        }
        valuesByKey.forEach((key, valuesByUid) -> {
            Block block = extendBlock(key, blocks.getOrDefault(key, Block.EMPTY), firstUid, valuesByUid);
            blocks.put(key, block);
            if (!hasLostBody) {
                cache.sortKeys.put(createId(key, firstUid), block);
            }
        });
        return blocks;
    }

    private static Block extendBlock(SortKey key, Block block, long firstUid, Map<Long, byte[]> valuesByUid) {
        BitSet knownRows = (BitSet) block.knownRows().clone();
        valuesByUid.keySet().forEach(uid -> knownRows.set((int) (uid - firstUid)));
        KeyColumn values = KeyColumn.createColumn(key, knownRows.length());
        for (int row = 0; row < knownRows.length(); row++) {
            if (block.knownRows().get(row)) {
                values.copyValues(block.values(), row, row + 1);
            } else if (knownRows.get(row)) {
                values.addValue(Objects.requireNonNull(valuesByUid.get(firstUid + row)));
            } else {
                values.addPlaceholder();
            }
        }
        values.trimCapacity();
        return new Block(knownRows, values);
    }

    private void computeValues(List<StoredMessage> messages, Map<SortKey, Map<Long, byte[]>> valuesByKey)
            throws IOException {
        List<MessageContent> window = new ArrayList<>();
        long windowBytes = 0;
        for (StoredMessage message : messages) {
            MessageContent content = new MessageContent(message, /* readsOnlyHeader= */ true, bodyReader, cache);
            if (windowBytes + content.estimateBufferBytes() > MessageContent.MAX_BUFFER_BYTES) {
                computeWindow(window, windowBytes, valuesByKey);
                windowBytes = 0;
            }
            window.add(content);
            windowBytes += needsHeaders ? content.estimateBufferBytes() : 0;
        }
        computeWindow(window, windowBytes, valuesByKey);
    }

    private void computeWindow(
            List<MessageContent> window, long windowBytes, Map<SortKey, Map<Long, byte[]>> valuesByKey)
            throws IOException {
        if (needsHeaders) {
            connection.reserveContentMemory(windowBytes);
            MessageContent.openBodies(window, bodyReader);
        }
        for (MessageContent content : window) {
            MessageKeys keys = new MessageKeys(content.message, needsHeaders ? readHeader(content) : new byte[0]);
            for (var values : valuesByKey.entrySet()) {
                values.getValue().put(content.message.getUid(), keys.encodeKey(values.getKey()));
            }
            TimeSlice.yieldIfExpired();
        }
        window.clear();
        connection.reserveContentMemory(SessionMemory.MIN_CONTENT_BYTES);
    }

    /**
     * A lost message must not make its folder impossible to list. An unreadable one may return, so it fails the
     * command.
     */
    private byte[] readHeader(MessageContent content) throws IOException {
        try {
            return content.readHeaderBytes();
        } catch (CompletionException | UnavailableException failure) {
            if (!UnavailableException.isPermanentLoss(failure)) {
                throw failure;
            }
            hasLostBody = true;
            return new byte[0];
        }
    }

    private BlockId createId(SortKey key, long firstUid) {
        return new BlockId(
                folder.client.mailbox(),
                folder.folderId,
                folder.client.uidValidity(),
                folder.state.getReplayCount(),
                key,
                firstUid);
    }
}
