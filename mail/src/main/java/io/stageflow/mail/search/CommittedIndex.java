package io.stageflow.mail.search;

import io.stageflow.mail.proto.IndexManifest;
import java.io.Closeable;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segment files of a node, and the manifest that names them and their coverage. Commits and the ends of merges hold
 * this object's monitor; queries do not.
 */
final class CommittedIndex implements Closeable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CommittedIndex.class);

    /** @param deletionsFileId 0 if the view has no deletions */
    record Member(IndexDirectory.SegmentFile file, SegmentView view, long deletionsFileId) {}

    private final IndexDirectory directory;
    private final Object membersLock = new Object();

    @SuppressWarnings("ThreadPriorityCheck") // The priority affects latency only.
    private final ExecutorService mergeThread = Executors.newSingleThreadExecutor(Thread.ofPlatform()
            .name("index-merge")
            .daemon()
            .priority(Thread.MIN_PRIORITY)
            .factory());

    private List<Member> members = new ArrayList<>();
    private List<IndexManifest.Partition> partitions = List.of();
    private boolean isMerging;
    private volatile @Nullable IOException permanentFailure;

    /** Opens the index in {@code path}, or an empty one if that is corrupt or has another version. */
    CommittedIndex(Path path) throws IOException {
        directory = new IndexDirectory(path);
        try {
            IndexManifest manifest = directory.recoverManifest();
            for (IndexManifest.SegmentFile entry : manifest.getSegmentsList()) {
                members.add(openMember(entry));
            }
            partitions = manifest.getPartitionsList();
        } catch (IndexDirectory.UnusableIndexException | NoSuchFileException failure) {
            LOGGER.warn("The index in directory={} is unusable and will be rebuilt: {}", path, failure.toString());
            releaseMembers(swapMembers(List.of()));
            directory.deleteManifest();
            directory.recoverManifest();
        } catch (IOException failure) {
            releaseMembers(members);
            throw failure;
        }
    }

    synchronized List<IndexManifest.Partition> listPartitions() {
        return partitions;
    }

    /** Returns the segments of the last commit, which the caller must pass to {@link #releaseMembers}. */
    List<Member> acquireMembers() throws IOException {
        synchronized (membersLock) {
            requireUsable();
            members.forEach(member -> member.file().addReference());
            return members;
        }
    }

    static void releaseMembers(List<Member> released) {
        released.forEach(member -> member.file().releaseReference());
    }

    /**
     * Adds {@code buffered} as one file, applies {@code deletions} to all segments, and commits both with
     * {@code newPartitions}.
     */
    synchronized void commitChanges(
            List<SegmentView> buffered, Deletions deletions, List<IndexManifest.Partition> newPartitions)
            throws IOException {
        requireUsable();
        try {
            List<Member> newMembers = new ArrayList<>();
            for (Member member : members) {
                newMembers.add(replaceView(member, deletions.applyTo(member.view())));
            }
            List<Member> created =
                    writeSegment(buffered.stream().map(deletions::applyTo).toList());
            newMembers.addAll(created);
            partitions = newPartitions;
            publishMembers(newMembers, created);
        } catch (IOException | RuntimeException failure) {
            // A later commit would lack these deletions.
            throw markFailed(failure);
        }
        if (!isMerging) {
            isMerging = true;
            mergeThread.execute(this::runMerges);
        }
    }

    /** Blocks until the merges that earlier commits started have ended. */
    void awaitMerges() {
        CompletableFuture.runAsync(() -> {}, mergeThread).join();
    }

    @Override
    public void close() {
        synchronized (this) {
            permanentFailure = new IOException("the index is closed");
        }
        mergeThread.close();
        releaseMembers(swapMembers(List.of()));
    }

    private void runMerges() {
        try {
            for (List<Member> inputs = startMerge(); !inputs.isEmpty(); inputs = startMerge()) {
                try {
                    for (Member input : inputs) {
                        input.file().verifyChecksum();
                    }
                    finishMerge(
                            inputs,
                            writeSegment(inputs.stream().map(Member::view).toList()));
                } finally {
                    releaseMembers(inputs);
                }
            }
        } catch (IndexDirectory.UnusableIndexException | RuntimeException failure) {
            LOGGER.warn("An index merge failed: {}", markFailed(failure).toString());
        } catch (IOException failure) {
            if (permanentFailure == null) {
                LOGGER.warn("An index merge failed and is repeated after the next commit: {}", failure.toString());
            }
            synchronized (this) {
                isMerging = false;
            }
        }
    }

    private synchronized List<Member> startMerge() {
        List<Segment> selected = MergePolicy.selectMerge(
                        members.stream().map(Member::view).toList())
                .stream()
                .map(SegmentView::segment)
                .toList();
        List<Member> inputs = members.stream()
                .filter(member -> selected.contains(member.file().segment))
                .toList();
        // A merge holds its inputs and its output at once, and must leave most of the free space to accepted mail.
        if (selected.stream().mapToLong(Segment::getSizeBytes).sum() > directory.getUsableBytes() / 4) {
            inputs = List.of();
        }
        inputs.forEach(input -> input.file().addReference());
        isMerging = !inputs.isEmpty();
        return inputs;
    }

    /** Replaces {@code inputs} with {@code created}, less the documents that were deleted during the merge. */
    private synchronized void finishMerge(List<Member> inputs, List<Member> created) throws IOException {
        Map<Long, Member> remaining = new LinkedHashMap<>();
        members.forEach(member -> remaining.put(member.file().fileId, member));
        FixedBitSet deleted = new FixedBitSet(inputs.stream()
                .mapToInt(input -> input.view().countLiveDocuments())
                .sum());
        int newDocument = 0;
        for (Member input : inputs) {
            SegmentView current = Objects.requireNonNull(remaining.remove(input.file().fileId))
                    .view();
            for (int document = input.view().findNextDocument(0);
                    document >= 0;
                    document = input.view().findNextDocument(document + 1)) {
                if (current.isDeleted(document)) {
                    deleted.set(newDocument);
                }
                newDocument++;
            }
        }
        try {
            List<Member> newMembers = new ArrayList<>(remaining.values());
            for (Member member : created) {
                newMembers.add(replaceView(member, member.view().deleteDocuments(deleted)));
            }
            publishMembers(newMembers, created);
        } catch (IOException failure) {
            throw markFailed(failure);
        }
    }

    /** Merges {@code views} into a new file. The result is empty if they have no live document. */
    private List<Member> writeSegment(List<SegmentView> views) throws IOException {
        if (views.stream().allMatch(view -> view.countLiveDocuments() == 0)) {
            return List.of();
        }
        long fileId = directory.writeFile(output -> SegmentMerger.mergeSegments(views, new FilterOutputStream(output) {
            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                requireUsable();
                output.write(bytes, offset, length);
            }
        }));
        return List.of(openMember(
                IndexManifest.SegmentFile.newBuilder().setFileId(fileId).build()));
    }

    private Member openMember(IndexManifest.SegmentFile entry) throws IOException {
        long[] words = null;
        if (entry.getDeletionsFileId() != 0) {
            LongBuffer content = directory.readFile(entry.getDeletionsFileId()).asLongBuffer();
            words = new long[content.remaining()];
            content.get(words);
        }
        IndexDirectory.SegmentFile file = directory.openSegment(entry.getFileId());
        return new Member(
                file,
                new SegmentView(
                        file.segment, words == null ? null : new FixedBitSet(words, file.segment.getDocumentCount())),
                entry.getDeletionsFileId());
    }

    private Member replaceView(Member member, SegmentView view) throws IOException {
        FixedBitSet deleted = view.deletions();
        if (deleted == null || view.equals(member.view())) {
            return member;
        }
        ByteBuffer content = ByteBuffer.allocate(Long.BYTES * deleted.getBits().length);
        content.asLongBuffer().put(deleted.getBits());
        return new Member(member.file(), view, directory.writeFile(output -> output.write(content.array())));
    }

    /**
     * Commits {@code newMembers}, deletes the files that are no longer used, and releases the first reference of
     * {@code created}.
     */
    private void publishMembers(List<Member> newMembers, List<Member> created) throws IOException {
        try {
            requireUsable();
            IndexManifest.Builder manifest = IndexManifest.newBuilder()
                    .setAnalyzerVersion(IndexSchema.ANALYZER_VERSION)
                    .addAllPartitions(partitions);
            newMembers.forEach(member -> manifest.addSegmentsBuilder()
                    .setFileId(member.file().fileId)
                    .setDeletionsFileId(member.deletionsFileId()));
            directory.writeManifest(manifest.build());
            newMembers.forEach(member -> member.file().addReference());
        } finally {
            releaseMembers(created);
        }
        List<Member> oldMembers = swapMembers(newMembers);
        releaseMembers(oldMembers);
        Set<Long> unusedFileIds = listFileIds(oldMembers);
        unusedFileIds.removeAll(listFileIds(newMembers));
        for (long fileId : unusedFileIds) {
            directory.deleteFile(fileId);
        }
    }

    private static Set<Long> listFileIds(List<Member> owners) {
        Set<Long> fileIds = new HashSet<>();
        owners.forEach(member -> fileIds.addAll(List.of(member.file().fileId, member.deletionsFileId())));
        return fileIds;
    }

    private List<Member> swapMembers(List<Member> newMembers) {
        synchronized (membersLock) {
            List<Member> oldMembers = members;
            members = newMembers;
            return oldMembers;
        }
    }

    /** Makes every later call fail, so that the runtime opens the last commit again. */
    private IOException markFailed(Exception cause) {
        IOException failure = new IOException("the index has failed: " + cause, cause);
        permanentFailure = failure;
        return failure;
    }

    private void requireUsable() throws IOException {
        IOException failure = permanentFailure;
        if (failure != null) {
            throw new IOException(failure.getMessage(), failure);
        }
    }

    boolean hasFailed() {
        return permanentFailure != null;
    }
}
