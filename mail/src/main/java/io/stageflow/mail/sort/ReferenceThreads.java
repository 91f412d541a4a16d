package io.stageflow.mail.sort;

import io.stageflow.mail.net.TimeSlice;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.BitSet;
import java.util.List;

/**
 * The REFERENCES algorithm of RFC 5256, without recursion. The nodes below {@code rowCount} are the messages, and the
 * others are dummies. The numbers in the comments are those of the RFC's steps.
 */
public final class ReferenceThreads {
    /** The arrays and hash tables, per message or absent reference. */
    public static final int BYTES_PER_NODE = 48;

    /** A link that needs a longer search for a loop is omitted, so that no folder takes quadratic time. */
    private static final int MAX_LOOP_SEARCH_DEPTH = 1000;

    private static final int NONE = ThreadForest.NONE;

    private final BytesColumn links;
    private final int rowCount;
    private final int[] rowsByDate;
    private final IntList parents = new IntArrayList();

    private ReferenceThreads(KeyColumn dates, BytesColumn links) {
        this.links = links;
        this.rowCount = links.getRowCount();
        this.rowsByDate =
                RowSorter.sortRows(rowCount, List.of(new RowSorter.Criterion(dates, /* isReversed= */ false)));
    }

    /** The columns have the messages in the order of their sequence numbers. */
    public static ThreadForest buildThreads(KeyColumn dates, KeyColumn links) {
        ReferenceThreads threads = new ReferenceThreads(dates, (BytesColumn) links);
        threads.linkReferences();
        threads.pruneDummies();
        threads.mergeSubjects();
        return new ThreadForest(threads.parents, threads.rowsByDate);
    }

    /** Step 1. */
    private void linkReferences() {
        Long2IntOpenHashMap nodesById = new Long2IntOpenHashMap(rowCount);
        for (int row = 0; row < rowCount; row++) {
            parents.add(NONE);
            long messageId = readLinks(row).messageId();
            if (messageId != ThreadLinks.NO_HASH) {
                nodesById.putIfAbsent(messageId, row);
            }
        }
        BitSet nodesWithChildren = new BitSet();
        for (int row = 0; row < rowCount; row++) {
            int previous = NONE;
            for (long reference : readLinks(row).references()) {
                int node = nodesById.computeIfAbsent(reference, (long _) -> addDummy());
                if (parents.getInt(node) == NONE) {
                    linkUnlessLoop(previous, node, nodesWithChildren);
                }
                previous = node;
            }
            parents.set(row, NONE);
            linkUnlessLoop(previous, row, nodesWithChildren);
        }
    }

    private void linkUnlessLoop(int parent, int child, BitSet nodesWithChildren) {
        if (parent == NONE || parent == child) {
            return;
        }
        if (nodesWithChildren.get(child)) {
            int depth = 0;
            for (int ancestor = parent; ancestor != NONE; ancestor = parents.getInt(ancestor)) {
                if (ancestor == child || ++depth > MAX_LOOP_SEARCH_DEPTH) {
                    return;
                }
            }
        }
        parents.set(child, parent);
        nodesWithChildren.set(parent);
    }

    /** Step 3. Afterwards the parent of a message is a message, or a root dummy with several children. */
    private void pruneDummies() {
        int[] childCounts = new int[parents.size()];
        for (int row = 0; row < rowCount; row++) {
            int parent = skipInnerDummies(parents.getInt(row));
            parents.set(row, parent);
            if (parent != NONE) {
                childCounts[parent]++;
            }
        }
        for (int row = 0; row < rowCount; row++) {
            if (isDummy(parents.getInt(row)) && childCounts[parents.getInt(row)] == 1) {
                parents.set(row, NONE);
            }
        }
    }

    /** Shortens the path that it follows, so that a long chain is followed once. */
    private int skipInnerDummies(int node) {
        int result = node;
        while (isDummy(result) && parents.getInt(result) != NONE) {
            result = parents.getInt(result);
        }
        for (int skipped = node; skipped != result; ) {
            skipped = parents.set(skipped, result);
        }
        return result;
    }

    /** Steps 4 and 5. A dummy has the date and the subject of its first child. */
    private void mergeSubjects() {
        IntList roots = new IntArrayList();
        IntList firstRows = new IntArrayList();
        BitSet listedDummies = new BitSet();
        Long2IntOpenHashMap rootsBySubject = new Long2IntOpenHashMap();
        for (int row : rowsByDate) {
            int parent = parents.getInt(row);
            if (parent == NONE || (isDummy(parent) && !listedDummies.get(parent))) {
                int root = parent == NONE ? row : parent;
                listedDummies.set(root);
                long subject = readLinks(row).subject();
                if (subject != ThreadLinks.NO_HASH) {
                    roots.add(root);
                    firstRows.add(row);
                    rootsBySubject.mergeInt(subject, root, this::selectRepresentative);
                }
            }
        }
        for (int index = 0; index < roots.size(); index++) {
            int root = roots.getInt(index);
            long subject = readLinks(firstRows.getInt(index)).subject();
            int representative = rootsBySubject.get(subject);
            if (representative != root && parents.getInt(root) == NONE) {
                if (!isDummy(representative) && !(isReply(root) && !isReply(representative))) {
                    int dummy = addDummy();
                    parents.set(representative, dummy);
                    rootsBySubject.put(subject, dummy);
                }
                parents.set(root, rootsBySubject.get(subject));
            }
        }
        for (int row = 0; row < rowCount; row++) {
            parents.set(row, skipInnerDummies(parents.getInt(row)));
        }
    }

    private int selectRepresentative(int earlierRoot, int root) {
        return !isDummy(earlierRoot) && (isDummy(root) || (isReply(earlierRoot) && !isReply(root)))
                ? root
                : earlierRoot;
    }

    private boolean isReply(int row) {
        return readLinks(row).isReplyOrForward();
    }

    private boolean isDummy(int node) {
        return node >= rowCount;
    }

    private int addDummy() {
        parents.add(NONE);
        return parents.size() - 1;
    }

    private ThreadLinks readLinks(int row) {
        if (row % 256 == 0) {
            TimeSlice.yieldIfExpired();
        }
        return ThreadLinks.parseLinks(links.getValue(row));
    }
}
