package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.cluster.log.replicated.ReplicatedLog;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.core.graph.UnavailableException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Assembles one node's archive. Owned by the event loop. */
public final class Archive implements RecordArchive {
    /**
     * The background work of one node.
     *
     * @param recordCount the records that this process has archived
     * @param pauseReason why the last round awaited other nodes, or empty
     * @param problems what an operator must resolve
     */
    public record Status(
            long recordCount,
            double delaySeconds,
            double erasureAgeSeconds,
            String pauseReason,
            List<String> problems) {}

    /**
     * What the verification of one block has found.
     *
     * @param recordCount the intact records in the archive
     * @param archiveOnlyCount those of them of which no node has a readable copy
     * @param releasedCount those of them that await erasure
     */
    public record Verification(
            int packCount, int recordCount, int archiveOnlyCount, int releasedCount, List<String> problems) {}

    private final ArchiveContext context;
    private final Membership membership;
    private final ReplicatedLog log;
    private final Archiver archiver;
    private final ArchiveReader reader;

    /** Each verification holds a pack in memory, so one runs at a time. */
    private CompletableFuture<?> lastVerification = CompletableFuture.completedFuture(null);

    public Archive(
            NodeEnvironment environment,
            Membership membership,
            ReplicatedLog log,
            PartitionClient partitions,
            ArchiveSettings settings) {
        this.membership = membership;
        this.log = log;
        context = new ArchiveContext(
                environment,
                new Catalog(environment, partitions),
                new ArchiveObjects(settings.store(), membership.getMap().creationId(), environment.getMetrics()),
                environment.createLowPriorityExecutor("archive"));
        archiver = new Archiver(context, membership, log, settings.minAge());
        reader = new ArchiveReader(context);
    }

    static void requireFormat(ClusterMap map) {
        if (!hasFormat(map)) {
            throw new UnavailableException("the archive needs format version %d, but the cluster has %d"
                    .formatted(FormatVersions.ARCHIVE, map.formatVersion()));
        }
    }

    private static boolean hasFormat(ClusterMap map) {
        return map.formatVersion() >= FormatVersions.ARCHIVE;
    }

    public void start() {
        log.setArchive(this);
        archiver.start();
    }

    public Status getStatus() {
        return archiver.getStatus();
    }

    @Override
    public CompletableFuture<ReadResult> readRecord(MessageId messageId) {
        return hasFormat(membership.getMap())
                ? reader.readRecord(messageId)
                : CompletableFuture.completedFuture(ReadResult.Absence.MISSING);
    }

    @Override
    public CompletableFuture<Void> addRelease(MessageId messageId, RecordReleases releases) {
        return hasFormat(membership.getMap())
                ? context.catalog().addRelease(messageId, releases)
                : CompletableFuture.completedFuture(null);
    }

    /**
     * Checks that the store is the cluster's, and returns the ids of all present and former nodes. With
     * {@code isRepair}, this store becomes the cluster's, unless it belongs to another copy of the cluster.
     */
    public CompletableFuture<List<Integer>> startVerification(boolean isRepair) {
        requireFormat(membership.getMap());
        return new StoreIdentity(context)
                .verifyStore(isRepair)
                .thenApply(_ -> Archiver.listWriterNodeIds(membership.getMap()));
    }

    /** Returns the blocks of one writer that the catalog or the store has. */
    public CompletableFuture<List<BlockId>> listBlocks(int writerNodeId) {
        requireFormat(membership.getMap());
        return context.catalog()
                .readWriterRow(writerNodeId)
                .thenCompose(row -> WriterArchiver.listBlocks(context, writerNodeId, row.value()));
    }

    /** With {@code isRepair}, uploads again what is missing or damaged, and returns what is found afterwards. */
    public CompletableFuture<Verification> verifyBlock(BlockId block, boolean isRepair) {
        requireFormat(membership.getMap());
        CompletableFuture<Verification> verification = lastVerification
                .handle((_, _) -> block.streamId().nodeId())
                .thenCompose(context.catalog()::readWriterRow)
                .thenApply(row -> WriterArchiver.getArchivedEndSequence(row.value(), block))
                .thenCompose(endSequence ->
                        log.listStreams().thenCompose(lister -> verifyBlock(lister, block, endSequence, isRepair)));
        lastVerification = verification;
        return verification;
    }

    private CompletableFuture<Verification> verifyBlock(
            CopyLister lister, BlockId block, long endSequence, boolean isRepair) {
        BlockVerifier verifier = new BlockVerifier(context, lister, block, endSequence);
        return verifier.verifyBlock().thenCompose(found -> {
            if (!isRepair || found.problems().isEmpty()) {
                return CompletableFuture.completedFuture(found);
            }
            return new BlockUpdate(context, lister, block, endSequence, verifier.getDamagedPacks())
                    .runUpdate()
                    .thenCompose(outcome -> verifyBlock(lister, block, endSequence, /* isRepair= */ false)
                            .thenApply(left -> new Verification(
                                    left.packCount(),
                                    left.recordCount(),
                                    left.archiveOnlyCount(),
                                    left.releasedCount(),
                                    Stream.concat(left.problems().stream(), outcome.problems().stream())
                                            .distinct()
                                            .toList())));
        });
    }
}
