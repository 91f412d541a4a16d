package io.stageflow.mail.search;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.jspecify.annotations.Nullable;

/** While no other merge runs, rewrites a segment that has deleted documents and has reached a given age. */
final class ErasureMergePolicy extends FilterMergePolicy {
    private final Path directory;
    private volatile long maxSegmentAgeMillis = Long.MAX_VALUE;

    ErasureMergePolicy(MergePolicy policy, Path directory) {
        super(policy);
        this.directory = directory;
    }

    void setMaxSegmentAge(Duration age) {
        maxSegmentAgeMillis = age.toMillis();
    }

    @Override
    public @Nullable MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos segments, MergeContext context)
            throws IOException {
        MergeSpecification selected = super.findMerges(trigger, segments, context);
        if ((selected != null && !selected.merges.isEmpty())
                || !context.getMergingSegments().isEmpty()) {
            return selected;
        }
        for (SegmentCommitInfo segment : segments) {
            long ageMillis = System.currentTimeMillis()
                    - Long.parseLong(segment.info.getDiagnostics().getOrDefault("timestamp", "0"));
            if (context.numDeletedDocs(segment) > 0
                    && Math.abs(ageMillis) > maxSegmentAgeMillis
                    && segment.sizeInBytes() < directory.toFile().getUsableSpace() / 4) {
                MergeSpecification rewrite = new MergeSpecification();
                rewrite.add(new OneMerge(List.of(segment)));
                return rewrite;
            }
        }
        return null;
    }
}
