package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet;
import io.stageflow.core.util.SequenceSets;
import java.io.IOException;
import java.util.List;
import java.util.Set;

/**
 * Writes the result of a search, as SEARCH or as ESEARCH (RFC 4731).
 *
 * @param options the result options; none for the response SEARCH
 */
record SearchResponse(ImapConnection connection, SelectedFolder folder, boolean usesUids, List<String> options) {
    static List<String> readOptions(CommandReader reader) throws IOException {
        if (!reader.acceptKeyword("RETURN")) {
            return List.of();
        }
        List<String> options = reader.readList(reader::readKeyword);
        if (!Set.of("MIN", "MAX", "ALL", "COUNT").containsAll(options)) {
            throw ImapException.createBad("The result options are MIN, MAX, ALL and COUNT");
        }
        return options.isEmpty() ? List.of("ALL") : options;
    }

    /** With {@code includesModSequence}, the response has the greatest one of the messages that it reports. */
    void writeMatches(String tag, SequenceSet uids, boolean includesModSequence) throws IOException {
        SequenceSet reportedUids = selectReportedUids(uids);
        long maxModSequence = includesModSequence
                ? FlagFetch.readMaxModSequence(connection, folder, folder.view.findNumbers(reportedUids))
                : 0;
        SequenceSet numbers = usesUids ? uids : folder.view.findNumbers(uids);
        long base = usesUids ? folder.state.getUidBase() : 0;
        if (options.isEmpty()) {
            writeList(numbers, base);
            connection.writeLine(maxModSequence == 0 ? "" : " (MODSEQ " + maxModSequence + ")");
        } else {
            connection.writeText("* ESEARCH (TAG " + ImapSyntax.formatString(tag) + ")" + (usesUids ? " UID" : ""));
            writeSummary(numbers, base);
            connection.writeLine(maxModSequence == 0 ? "" : " MODSEQ " + maxModSequence);
        }
    }

    private SequenceSet selectReportedUids(SequenceSet uids) {
        if (uids.isEmpty() || options.isEmpty() || options.contains("ALL") || options.contains("COUNT")) {
            return uids;
        }
        SequenceSet bounds = new SequenceSet();
        options.forEach(option -> bounds.add(findBound(uids, option)));
        return bounds;
    }

    private static long findBound(SequenceSet numbers, String option) {
        return option.equals("MIN")
                ? numbers.getRange(0).start()
                : numbers.getRange(numbers.getRangeCount() - 1).end() - 1;
    }

    private void writeList(SequenceSet numbers, long base) throws IOException {
        connection.writeText("* SEARCH");
        NumberListWriter writer = new NumberListWriter(connection);
        for (int index = 0; index < numbers.getRangeCount(); index++) {
            SequenceSet.Range range = numbers.getRange(index);
            writer.writeRange(range.start() - base, range.end() - base);
        }
        writer.flushNumbers();
    }

    private void writeSummary(SequenceSet numbers, long base) throws IOException {
        for (String option : List.of("MIN", "MAX")) {
            if (options.contains(option) && !numbers.isEmpty()) {
                connection.writeText(" " + option + " " + (findBound(numbers, option) - base));
            }
        }
        if (options.contains("ALL") && !numbers.isEmpty()) {
            connection.writeText(" ALL ");
            ImapSyntax.writeSet(connection, numbers, base);
        }
        if (options.contains("COUNT")) {
            connection.writeText(" COUNT " + SequenceSets.countSequences(numbers));
        }
    }
}
