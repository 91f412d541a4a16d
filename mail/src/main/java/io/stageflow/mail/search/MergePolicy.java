package io.stageflow.mail.search;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the next merge. A document is rewritten about once for each factor of 32 between a flush and a full segment.
 */
final class MergePolicy {
    /** A search pays one term lookup for a segment without its mailbox, so many segments cost less than more merges. */
    static final int MERGE_FACTOR = 32;

    private static final long MAX_MERGED_BYTES = 1 << 30;
    private static final double MAX_DELETED_RATIO = 0.2;

    /** A larger input would be rewritten for little gain. */
    private static final double MAX_INPUT_SHARE = 0.25;

    private record Candidate(SegmentView view, double size) {}

    private MergePolicy() {}

    /** Returns the inputs, or an empty list. */
    static List<SegmentView> selectMerge(List<SegmentView> views) {
        List<Candidate> candidates = new ArrayList<>();
        for (SegmentView view : views) {
            Segment segment = view.segment();
            if (view.countLiveDocuments() < (1 - MAX_DELETED_RATIO) * segment.getDocumentCount()) {
                return List.of(view);
            }
            // A full segment has size 1.
            candidates.add(new Candidate(
                    view,
                    Math.max(
                            (double) segment.getSizeBytes() / MAX_MERGED_BYTES,
                            (double) segment.getDocumentCount() / Segment.MAX_DOCUMENT_COUNT)));
        }
        candidates.sort(Comparator.comparingDouble(Candidate::size));
        for (int start = 0; start < candidates.size(); start++) {
            double totalSize = candidates.get(start).size();
            int end = start + 1;
            while (end < Math.min(candidates.size(), start + MERGE_FACTOR)
                    && totalSize + candidates.get(end).size() <= 1) {
                totalSize += candidates.get(end++).size();
            }
            double largestSize = candidates.get(end - 1).size();
            if ((end - start == MERGE_FACTOR || totalSize > 1 - MAX_INPUT_SHARE)
                    && largestSize <= MAX_INPUT_SHARE * totalSize) {
                return candidates.subList(start, end).stream()
                        .map(Candidate::view)
                        .toList();
            }
        }
        return List.of();
    }
}
