package io.stageflow.mail.search;

import io.stageflow.core.graph.DeferredStore;
import io.stageflow.mail.proto.SegmentTrailer;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.lucene.util.FixedBitSet;

/** The deletions that await a commit. Not thread-safe. */
final class Deletions {
    private static final int BYTES_PER_RETRACTION = 256;

    private final Set<Integer> partitionIds = new HashSet<>();

    /** By partition id, the mailbox of each sequence. */
    private final Map<Integer, NavigableMap<Long, String>> mailboxes = new HashMap<>();

    private long sizeBytes;

    void addPartition(int partitionId) {
        partitionIds.add(partitionId);
    }

    void addRetraction(int partitionId, DeferredStore.Retraction retraction) {
        mailboxes.computeIfAbsent(partitionId, _ -> new TreeMap<>()).put(retraction.sequence(), retraction.key());
        sizeBytes += BYTES_PER_RETRACTION;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    /** Returns {@code view} without the deleted documents, or {@code view} itself if it has none of them. */
    SegmentView applyTo(SegmentView view) {
        if (partitionIds.isEmpty() && mailboxes.isEmpty()) {
            return view;
        }
        FixedBitSet deleted = new FixedBitSet(view.segment().getDocumentCount());
        for (SegmentTrailer.Span span : view.segment().listSpans()) {
            if (partitionIds.contains(span.getPartitionId())) {
                view.visitKey(IndexSchema.createPartitionTerm(span.getPartitionId()), deleted::set);
            }
            Map<Long, String> retractions = mailboxes
                    .getOrDefault(span.getPartitionId(), Collections.emptyNavigableMap())
                    .subMap(span.getFirstSequence(), true, span.getLastSequence(), true);
            Map<String, LongSet> sequencesByMailbox = new HashMap<>();
            retractions.forEach((sequence, mailbox) -> sequencesByMailbox
                    .computeIfAbsent(mailbox, _ -> new LongOpenHashSet(1))
                    .add(sequence.longValue()));
            sequencesByMailbox.forEach((mailbox, sequences) ->
                    view.visitKey(IndexSchema.createMailboxTerm(mailbox), document -> {
                        if (sequences.contains(view.getSequence(document))) {
                            deleted.set(document);
                        }
                    }));
        }
        return view.deleteDocuments(deleted);
    }
}
