package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.BlockIndex;
import io.stageflow.cluster.archive.proto.BlockRow;
import io.stageflow.cluster.io.NodeEnvironment;
import io.stageflow.cluster.log.MessageId;
import io.stageflow.cluster.log.ReadResult;
import io.stageflow.cluster.log.RecordArchive;
import io.stageflow.cluster.log.proto.RecordHeader;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.cluster.log.repair.CopyLister;
import io.stageflow.cluster.log.replicated.ReplicatedLog;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.FormatVersions;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.cluster.partition.PartitionClient;
import io.stageflow.cluster.rpc.Rpc;
import io.stageflow.cluster.topology.MapGroup;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.util.SequenceSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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

    /** What a verification changes. */
    public enum Repair {
        NONE,
        /** Uploads again what is missing or damaged, from the nodes' copies. */
        FROM_COPIES,
        /** Also gives up the records that no node has. */
        ACCEPT_LOSS
    }

    private final ArchiveContext context;
    private final Membership membership;
    private final ReplicatedLog log;
    private final WritePermit permit;
    private final StoreOwnership ownership;
    private final Archiver archiver;
    private final ArchiveReader reader;

    /** Each verification holds a pack in memory, so one runs at a time. */
    private CompletableFuture<?> lastVerification = CompletableFuture.completedFuture(null);

    public Archive(
            NodeEnvironment environment,
            Rpc rpc,
            Membership membership,
            ReplicatedLog log,
            PartitionClient partitions,
            MapGroup mapGroup,
            ArchiveSettings settings) {
        this.membership = membership;
        this.log = log;
        context = new ArchiveContext(
                environment,
                settings,
                new Catalog(environment, partitions),
                new ArchiveObjects(settings.store(), membership.getMap().creationId(), environment.getMetrics()),
                environment.createLowPriorityExecutor("archive"));
        permit = new WritePermit(environment, rpc, membership);
        ownership = new StoreOwnership(context, membership, mapGroup, permit, Archiver.computeRoundInterval(context));
        reader = new ArchiveReader(context, ownership);
        archiver = new Archiver(context, membership, log, ownership, reader);
    }

    static void requireFormat(ClusterMap map) {
        if (map.formatVersion() < FormatVersions.ARCHIVE) {
            throw new UnavailableException("the archive needs format version %d, but the cluster has %d"
                    .formatted(FormatVersions.ARCHIVE, map.formatVersion()));
        }
    }

    public void start() {
        log.setArchive(this);
        permit.start();
        archiver.start();
    }

    public Status getStatus() {
        return archiver.getStatus();
    }

    @Override
    public boolean hasStore() {
        return ownership.hasFoundStore();
    }

    @Override
    public CompletableFuture<ReadResult> readRecord(MessageId messageId, NodeAnswer answer) {
        return reader.readRecord(messageId, answer);
    }

    @Override
    public CompletableFuture<Block> readBlock(MessageId messageId, boolean hasEvicted) {
        BlockId block = BlockId.fromMessageId(messageId);
        return context.catalog()
                .readBlockRowWithReleases(block)
                .thenCompose(row -> context.runBlocking(() -> {
                    if (row.value().getIndexName().isEmpty() && !hasEvicted) {
                        return summarizeBlock(block, row.value(), new BlockIndex(block));
                    }
                    BlockObjects objects = new BlockObjects(
                            context.objects(),
                            block,
                            row.value(),
                            /* isOnNodes= */ _ -> false,
                            /* salvagesIndex= */ false);
                    if (objects.getIndexDamage().isPresent()) {
                        throw objects.getIndexDamage().get();
                    }
                    objects.getIndex().addRowReleases(row.stored().getReleasesList());
                    return summarizeBlock(block, row.value(), objects.getIndex());
                }));
    }

    private static Block summarizeBlock(BlockId block, BlockRow row, BlockIndex index) {
        Map<Long, Summary> records = new TreeMap<>();
        index.listEntries().stream()
                .map(BlockIndex.Entry::summary)
                .forEach(summary -> records.put(
                        summary.getSequence(),
                        new Summary(
                                summary.getHasInput(),
                                RecordHeader.newBuilder()
                                        .addAllKeys(summary.getKeysList())
                                        .addAllChunkReferences(summary.getChunkReferencesList())
                                        .build(),
                                summary.getReleases())));
        return new Block(
                block.getStartSequence(),
                block.getEndSequence(),
                records,
                index.listErasedSequences(),
                SequenceSet.fromDeltas(row.getAbandonedDeltasList()));
    }

    @Override
    public CompletableFuture<Void> addRelease(MessageId messageId, RecordReleases releases) {
        return context.catalog().addRelease(messageId, releases);
    }

    /** See {@link StoreOwnership#resumeWrites}. */
    public CompletableFuture<Boolean> resumeWrites() {
        requireFormat(membership.getMap());
        return ownership.resumeWrites().thenApply(_ -> true);
    }

    /** See {@link StoreOwnership#takeOverStore}. A store may always be empty while the nodes have every record. */
    public CompletableFuture<Boolean> takeOverStore(boolean allowsEmptyStore) {
        requireFormat(membership.getMap());
        return log.listStreams()
                .thenCompose(lister -> ownership.takeOverStore(allowsEmptyStore || !lister.hasEvictedRecords()))
                .thenApply(_ -> true);
    }

    /** Checks that the store is the cluster's, and returns the ids of all present and former nodes. */
    public CompletableFuture<List<Integer>> startVerification() {
        requireFormat(membership.getMap());
        if (!membership.getMap().hasArchive()) {
            throw new UnavailableException("the cluster has not begun to archive; see `archive status`");
        }
        return ownership.verifyStore().thenApply(_ -> Archiver.listWriterNodeIds(membership.getMap()));
    }

    /** Returns the blocks of one writer that the catalog or the store has. */
    public CompletableFuture<List<BlockId>> listBlocks(int writerNodeId) {
        requireFormat(membership.getMap());
        return context.catalog()
                .readWriterRow(writerNodeId)
                .thenCompose(row -> WriterArchiver.listBlocks(context, writerNodeId, row.value()));
    }

    /** Returns what is found after the repair. */
    public CompletableFuture<Verification> verifyBlock(BlockId block, Repair repair) {
        requireFormat(membership.getMap());
        CompletableFuture<Verification> verification = lastVerification
                .handle((_, _) -> block.streamId().nodeId())
                .thenCompose(context.catalog()::readWriterRow)
                .thenApply(row -> WriterArchiver.getArchivedEndSequence(row.value(), block))
                .thenCompose(endSequence ->
                        log.listStreams().thenCompose(lister -> verifyBlock(lister, block, endSequence, repair)));
        lastVerification = verification;
        return verification;
    }

    private CompletableFuture<Verification> verifyBlock(
            CopyLister lister, BlockId block, long endSequence, Repair repair) {
        BlockVerifier verifier = new BlockVerifier(context, lister, block, endSequence);
        return verifier.verifyBlock().thenCompose(found -> {
            if (repair == Repair.NONE || found.problems().isEmpty()) {
                return CompletableFuture.completedFuture(found);
            }
            ownership.requireOwnership();
            return new BlockUpdate(
                            context, lister, block, endSequence, verifier.planRepair(repair == Repair.ACCEPT_LOSS))
                    .runUpdate(/* skipsIdleBlock= */ false)
                    .thenCompose(outcome -> verifyBlock(lister, block, endSequence, Repair.NONE)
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
