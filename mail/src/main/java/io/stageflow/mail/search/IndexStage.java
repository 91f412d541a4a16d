package io.stageflow.mail.search;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.BatchedDeferredStage;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReader;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.DeferredBatch;
import io.stageflow.core.graph.DeferredStore;
import io.stageflow.core.graph.KeyedOutput;
import io.stageflow.mail.mime.MimeExtractor;
import io.stageflow.mail.proto.IndexQuery;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * The deferred stage that makes delivered mail searchable. One member inverts a range of messages, and two members
 * store it.
 */
public final class IndexStage implements BatchedDeferredStage {
    /** A larger batch repeats fewer terms, but its hash tables no longer fit the processor's caches. */
    private static final int MAX_BATCH_BYTES = 4 << 20;

    private static final int MIN_BATCH_BYTES = 256 * 1024;

    private final Path directory;
    private final long memoryBytes;
    private final Duration erasurePeriod;
    private final int batchBytes;
    private final Deque<RangeBuilder> idleBuilders = new ConcurrentLinkedDeque<>();
    private BooleanSupplier canExport = () -> true;
    private BiFunction<ByteString, BodyReference, @Nullable CompletableFuture<?>> observer = (_, _) -> null;

    /**
     * Creates the stage, whose index owns {@code directory}. Half of {@code memoryBytes} is for the batches in
     * progress, and half for the segments that await a commit.
     */
    public IndexStage(Path directory, long memoryBytes) {
        this(directory, memoryBytes, /* erasurePeriod= */ Duration.ofMillis(Long.MAX_VALUE));
    }

    /** The words of an expunged message leave the disk within {@code erasurePeriod}. */
    public IndexStage(Path directory, long memoryBytes, Duration erasurePeriod) {
        this.erasurePeriod = erasurePeriod;
        this.directory = directory;
        this.memoryBytes = memoryBytes;
        int concurrentBatchCount = Runtime.getRuntime().availableProcessors() + 2;
        // A batch takes the bodies that are already read up to twice this size.
        this.batchBytes = Math.clamp(memoryBytes / 4 / concurrentBatchCount, MIN_BATCH_BYTES, MAX_BATCH_BYTES);
    }

    @Override
    public DeferredBatch startBatch(int partitionId) {
        RangeBuilder builder = Objects.requireNonNullElseGet(idleBuilders.pollFirst(), RangeBuilder::new);
        builder.startRange(partitionId);
        return new DeferredBatch() {
            private final Map<BodyReference, CompletableFuture<?>> observations = new HashMap<>();

            @Override
            public void addOutput(KeyedOutput output, Body body) throws IOException {
                observeOutput(output, observations);
                builder.addMessage(output, body);
            }

            @Override
            public void addSummary(KeyedOutput output, ByteBuffer summary) {
                observeOutput(output, observations);
                builder.addSummary(output, summary);
            }

            @Override
            public void addFallback(KeyedOutput output) {
                observeOutput(output, observations);
                builder.addUnanalyzed(output);
            }

            @Override
            public double getFillRatio() {
                // The memory for reading bodies is free as far as summaries replace them.
                return (double) builder.getSizeBytes() / batchBytes / (1 + builder.getSummarizedShare());
            }

            @Override
            public boolean repeatsLastOutput(KeyedOutput output) {
                return builder.isCurrentMessage(output);
            }

            @Override
            public List<DeferredStore.Result> finishBatch() throws IOException {
                observations.values().forEach(CompletableFuture::join);
                boolean isReusable = getFillRatio() < 2.25;
                List<DeferredStore.Result> results = builder.finishRange();
                if (isReusable) {
                    idleBuilders.addFirst(builder);
                }
                return results;
            }
        };
    }

    /**
     * Passes the header prefix and the body of each message to {@code observer}, which must not block. If it returns a
     * future, the range is repeated unless that succeeds. Call it before the stage runs.
     */
    public void setObserver(BiFunction<ByteString, BodyReference, @Nullable CompletableFuture<?>> observer) {
        this.observer = observer;
    }

    /** Lets other nodes copy this node's index only while {@code canExport} holds. Call it before the stage runs. */
    public void setExportCondition(BooleanSupplier canExport) {
        this.canExport = canExport;
    }

    private void observeOutput(KeyedOutput output, Map<BodyReference, CompletableFuture<?>> observations) {
        var _ = observations.computeIfAbsent(
                output.body(),
                body -> observer.apply(IndexOutputs.decodeOutput(output).getHeaderPrefix(), body));
    }

    @Override
    public int getMaxBatchLength() {
        return DeferredBatch.MAX_OUTPUT_COUNT;
    }

    @Override
    public boolean acceptsSummary(KeyedOutput output, ByteBuffer summary) {
        return MessageSummarizer.isUsable(
                summary, IndexOutputs.decodeOutput(output).getHeaderPrefix().asReadOnlyByteBuffer());
    }

    @Override
    public DeferredStore.Answer querySummaries(byte[] query, SortedMap<Long, ByteBuffer> summariesBySequence)
            throws IOException {
        return SummaryQuery.runQuery(IndexQuery.parseFrom(query), summariesBySequence);
    }

    @Override
    public long findBodySizeBytes(KeyedOutput output) {
        return IndexOutputs.decodeOutput(output).getBodySizeBytes();
    }

    @Override
    public int findPrefixSizeBytes(KeyedOutput output) {
        return (int) Math.min(
                BodyReader.WHOLE_BODY,
                MimeExtractor.findTextEnd(IndexOutputs.decodeOutput(output).getAttachmentOffsetsList()));
    }

    /** Only expunged messages are released. */
    @Override
    public boolean needsReleasedBodies() {
        return false;
    }

    @Override
    public boolean isBlocking() {
        return false;
    }

    @Override
    public long findRetractedSequence(KeyedOutput output) {
        return IndexOutputs.decodeOutput(output).getExpungedSequence();
    }

    @Override
    public DeferredStore openStore() throws IOException {
        IOUtils.rm(directory.resolve(IndexCopier.DIRECTORY_NAME));
        IndexStore store = new IndexStore(directory, memoryBytes / 2);
        store.setCopier(new IndexCopier(store, directory, canExport, IndexCopier.MIN_MESSAGE_COUNT));
        store.startErasure(erasurePeriod);
        return store;
    }
}
