package io.stageflow.cluster.log.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Decides which segments are worth a compaction. Every method blocks. One thread calls at a time. */
final class SparseSegments {
    private static final int MIN_RECLAIMED_BYTES = 256 << 10;

    /** Eviction soon empties the rest of a segment, so its live bytes are copied only if they are this much fewer. */
    private static final int MIN_DEAD_RATIO_WITH_ARCHIVE = 16;

    private record Candidate(long segmentId, long liveBytes, long deadBytes) {
        double getCopyRatio() {
            return (double) liveBytes / (double) Math.max(1, deadBytes);
        }
    }

    private final SegmentFiles segments;
    private final LogIndex index;
    private final DiskReserve reserve;
    private int lastMaxCopyRatio = 1;

    SparseSegments(SegmentFiles segments, LogIndex index, DiskReserve reserve) {
        this.segments = segments;
        this.index = index;
        this.reserve = reserve;
    }

    /** Returns the sparsest segments. The live bytes of all but one fit in a quarter of the free space. */
    Set<Long> selectSegments(boolean hasArchive) throws IOException {
        long freeBytes = reserve.disk().getFreeBytes();
        Set<Long> segmentIds = new TreeSet<>();
        long selectedBytes = 0;
        int maxCopyRatio = reserve.getMaxCopyRatio(freeBytes, segments.sumKnownSizeBytes());
        for (Candidate candidate :
                listCandidates(maxCopyRatio, hasArchive && maxCopyRatio == 1 ? MIN_DEAD_RATIO_WITH_ARCHIVE : 1)) {
            if (selectedBytes <= freeBytes / 4
                    && DiskReserve.allowsSegmentCopy(freeBytes, selectedBytes + candidate.liveBytes())) {
                selectedBytes += candidate.liveBytes();
                segmentIds.add(candidate.segmentId());
            }
        }
        return segmentIds;
    }

    /** Examines only the segments that have changed since they were last found too dense for {@code maxCopyRatio}. */
    private List<Candidate> listCandidates(int maxCopyRatio, int minDeadRatio) {
        if (maxCopyRatio > lastMaxCopyRatio) {
            index.changedSegmentIds.addAll(segments.copyKnownSegmentIds());
        }
        lastMaxCopyRatio = maxCopyRatio;
        List<Candidate> candidates = new ArrayList<>();
        for (long segmentId : List.copyOf(index.changedSegmentIds)) {
            // Before the read, so that a concurrent change is not lost.
            index.changedSegmentIds.remove(segmentId);
            long liveBytes = index.getUsage(segmentId).liveBytes();
            long deadBytes = segments.getKnownSizeBytes(segmentId) - liveBytes;
            if (deadBytes >= Math.max(minDeadRatio * liveBytes / maxCopyRatio, MIN_RECLAIMED_BYTES)
                    || (liveBytes == 0 && segments.isEmpty(segmentId))) {
                index.changedSegmentIds.add(segmentId);
                candidates.add(new Candidate(segmentId, liveBytes, deadBytes));
            }
        }
        candidates.sort(Comparator.comparingDouble(Candidate::getCopyRatio));
        return candidates;
    }
}
