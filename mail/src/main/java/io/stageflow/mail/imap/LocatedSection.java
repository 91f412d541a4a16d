package io.stageflow.mail.imap;

import io.stageflow.core.util.SequenceSet.Range;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A section of one message, as offsets. It holds no content, so its size does not depend on the message. */
final class LocatedSection {
    /** Selected header fields are located and written in pages of this many ranges. */
    private static final int PAGE_RANGE_COUNT = 256;

    /** Up to this many ranges of selected fields are kept from the pass that finds their length. */
    private static final int MAX_RETAINED_RANGE_COUNT = 12;

    private final List<Range> firstRanges = new ArrayList<>();
    private final BodySection section;
    private final MessageContent content;
    private final Range extent;
    /** The length of the section before the partial range is applied. */
    private long length;
    /** The offset in the message up to which fields have been located. */
    private long locatedEnd;

    /** Does the reads that may fail before any of the response is written. */
    LocatedSection(BodySection section, MessageContent content) throws IOException {
        this.section = section;
        this.content = content;
        this.extent = section.findExtent(content);
        this.locatedEnd = extent.start();
        if (section.filtersFields()) {
            content.locateFields(extent.start(), extent.end(), (name, start, end) -> {
                length += section.selectsField(name) ? end - start : 0;
                if (firstRanges.size() < MAX_RETAINED_RANGE_COUNT) {
                    addField(firstRanges, name, start, end);
                    locatedEnd = end;
                }
                return true;
            });
        } else {
            length = extent.end() - extent.start();
            Range partial = section.applyPartial(length);
            content.awaitRange(extent.start() + partial.start(), extent.start() + partial.end());
        }
    }

    void writeTo(ImapConnection connection) throws IOException {
        Range partial = section.applyPartial(length);
        connection.writeText(section.label() + " {" + (partial.end() - partial.start()) + "}\r\n");
        long offset = writeRanges(connection, firstRanges, 0, partial);
        while (offset < partial.end() && locatedEnd < extent.end()) {
            offset = writeRanges(connection, locateNextRanges(), offset, partial);
        }
    }

    /** Returns the offset in the section after {@code ranges}, which start at {@code offset}. */
    private long writeRanges(ImapConnection connection, List<Range> ranges, long offset, Range partial)
            throws IOException {
        for (Range range : ranges) {
            connection.writeRange(
                    range.start() + Math.max(0, partial.start() - offset),
                    Math.min(range.end(), range.start() + partial.end() - offset),
                    content::readRange);
            offset += range.end() - range.start();
        }
        return offset;
    }

    private void addField(List<Range> ranges, @Nullable String name, long start, long end) {
        if (section.selectsField(name)) {
            boolean isAdjacent = !ranges.isEmpty() && ranges.getLast().end() == start;
            ranges.add(new Range(isAdjacent ? ranges.removeLast().start() : start, end));
        }
    }

    private List<Range> locateNextRanges() throws IOException {
        long pageStart = locatedEnd;
        locatedEnd = extent.end();
        if (!section.filtersFields()) {
            return List.of(extent);
        }
        List<Range> ranges = new ArrayList<>();
        content.locateFields(pageStart, extent.end(), (name, start, end) -> {
            addField(ranges, name, start, end);
            if (ranges.size() == PAGE_RANGE_COUNT) {
                locatedEnd = end;
            }
            return ranges.size() < PAGE_RANGE_COUNT;
        });
        return ranges;
    }
}
