package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import io.stageflow.mail.mailbox.FolderUids;
import io.stageflow.mail.mime.HeaderExcerpt;
import io.stageflow.mail.sort.KeyColumn;
import io.stageflow.mail.sort.ReferenceThreads;
import io.stageflow.mail.sort.RowSorter;
import io.stageflow.mail.sort.SortKey;
import io.stageflow.mail.sort.ThreadForest;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** SORT and THREAD=REFERENCES (RFC 5256). */
final class SortCommand {
    /** The UID of a row, its offset in one column, and two arrays of the sort. */
    private static final int BYTES_PER_ROW = 20;

    /** A batch of records, and the keys of a block before they are packed. */
    private static final int READER_BYTES = 2 * FolderUids.BATCH_SIZE * HeaderExcerpt.MAX_SIZE_BYTES;

    private static final int TEXT_BUFFER_LENGTH = 8192;

    private final ImapContext context;
    private final ImapConnection connection;
    private final SelectedFolder folder;
    private final CommandReader reader;
    private final boolean usesUids;
    private LongList uidsByRow = LongList.of();
    private long maxModSequence;

    SortCommand(
            ImapContext context,
            ImapConnection connection,
            SelectedFolder folder,
            CommandReader reader,
            boolean usesUids) {
        this.context = context;
        this.connection = connection;
        this.folder = folder;
        this.reader = reader;
        this.usesUids = usesUids;
    }

    void writeSortedMessages() throws IOException {
        Map<SortKey, Boolean> isReversedByKey = readCriteria();
        int[] rows = orderMatches(
                isReversedByKey.keySet(),
                BYTES_PER_ROW,
                columns -> RowSorter.sortRows(
                        uidsByRow.size(),
                        isReversedByKey.entrySet().stream()
                                .map(entry -> new RowSorter.Criterion(columns.apply(entry.getKey()), entry.getValue()))
                                .toList()));
        StringBuilder text = new StringBuilder("* SORT");
        for (int row : rows) {
            if (text.append(' ').append(getNumber(row)).length() >= TEXT_BUFFER_LENGTH) {
                connection.writeText(text.toString());
                text.setLength(0);
            }
        }
        connection.writeText(text.toString());
        connection.writeLine(maxModSequence == 0 ? "" : " (MODSEQ " + maxModSequence + ")"); // RFC 7162 3.1.9.
    }

    void writeThreads() throws IOException {
        if (!reader.readKeyword().equals("REFERENCES")) {
            throw ImapException.createBad("The only threading algorithm is REFERENCES");
        }
        ThreadForest threads = orderMatches(
                EnumSet.of(SortKey.DATE, SortKey.THREAD_LINKS),
                BYTES_PER_ROW + ReferenceThreads.BYTES_PER_NODE,
                columns -> ReferenceThreads.buildThreads(
                        columns.apply(SortKey.DATE), columns.apply(SortKey.THREAD_LINKS)));
        connection.writeText(uidsByRow.isEmpty() ? "* THREAD" : "* THREAD ");
        threads.writeThreads(connection::writeText, this::getNumber);
        connection.writeLine("");
    }

    /** A repeated key has no effect. */
    private Map<SortKey, Boolean> readCriteria() {
        Map<SortKey, Boolean> isReversedByKey = new LinkedHashMap<>();
        reader.expectCharacter('(');
        do {
            boolean isReversed = reader.acceptKeyword("REVERSE");
            String name = reader.readKeyword();
            isReversedByKey.putIfAbsent(
                    Stream.of(SortKey.values())
                            .filter(key ->
                                    key != SortKey.THREAD_LINKS && key.name().equals(name))
                            .findFirst()
                            .orElseThrow(() -> ImapException.createBad("The sort key is unknown")),
                    isReversed);
        } while (!reader.acceptCharacter(')'));
        return isReversedByKey;
    }

    /** Runs the search that ends the command, and passes the columns of its matches to {@code algorithm}. */
    private <T> T orderMatches(Set<SortKey> keys, int bytesPerRow, Function<Function<SortKey, KeyColumn>, T> algorithm)
            throws IOException {
        SearchCommand search = new SearchCommand(context, connection, folder, reader);
        SequenceSet matches = search.findMatchesAfterCharset();
        if (search.comparesModSequences()) {
            maxModSequence = FlagFetch.readMaxModSequence(connection, folder, folder.view.findNumbers(matches));
        }
        long rowCount = SequenceSets.countSequences(matches);
        long fixedBytes = READER_BYTES + rowCount * bytesPerRow;
        try (SortMemory memory = new SortMemory(connection)) {
            memory.reserveBytes(fixedBytes
                    + rowCount
                            * keys.stream()
                                    .mapToLong(key -> key.estimatedBytes + Integer.BYTES)
                                    .sum());
            SortKeyReader keyReader =
                    new SortKeyReader(context.runtime().getBodyReader(), connection, folder, keys, (int) rowCount);
            keyReader.readKeys(matches, columnBytes -> memory.reserveBytes(fixedBytes + columnBytes));
            uidsByRow = keyReader.uids;
            return algorithm.apply(key -> Objects.requireNonNull(keyReader.columns.get(key)));
        }
    }

    private long getNumber(int row) {
        long uid = uidsByRow.getLong(row);
        return usesUids ? folder.getClientUid(uid) : folder.view.findNumber(uid);
    }
}
