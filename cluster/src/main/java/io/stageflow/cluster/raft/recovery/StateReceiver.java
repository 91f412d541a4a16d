package io.stageflow.cluster.raft.recovery;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.io.KeyValueStore.WriteStatus;
import io.stageflow.cluster.raft.RaftMethods;
import io.stageflow.cluster.raft.group.RaftContext;
import io.stageflow.cluster.raft.proto.AppliedState;
import io.stageflow.cluster.raft.proto.StateChunk;
import io.stageflow.cluster.raft.proto.StateChunkRequest;
import io.stageflow.cluster.raft.wal.GroupState;
import io.stageflow.cluster.rpc.Packet;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies another replica's state into the unused generation of a {@link GroupState}, one chunk at a time. The current
 * state stays intact, so a crash or a failure only wastes the copy. Owned by the event loop.
 *
 * <p>A chunk that cannot be stored or installed now is requested again. So none waits in memory, and none is used long
 * after its source has lost the data.
 */
public final class StateReceiver {
    private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(2);
    /** The group commits without the target of a slot move, so a saturated target copies slowly. */
    private static final Duration SATURATED_MOVE_PAUSE = Duration.ofMillis(400);

    /**
     * A map change invalidates much of the compiled code, so a saturated target starts its copies later, and not
     * together.
     */
    private static final long MIN_SATURATED_MOVE_DELAY_NANOS =
            Duration.ofSeconds(3).toNanos();

    private static final Duration MAX_PAUSE = Duration.ofSeconds(2);
    private static final Duration STORE_RETRY_DELAY = Duration.ofMillis(500);
    private static final int KEEPALIVE_INTERVAL_TICKS = 50;
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final Logger LOGGER = LoggerFactory.getLogger(StateReceiver.class);

    private final RaftContext context;
    private final GroupState state;
    private final int sourceId;
    private final int generation;
    private final StateChunkRequest.Builder request;
    private @Nullable AppliedState sourceApplied;
    private boolean isComplete;
    private boolean isCancelled;
    private int ticksSinceRequest;

    public StateReceiver(RaftContext context, int groupId, GroupState state, int sourceId) {
        this.context = context;
        this.state = state;
        this.sourceId = sourceId;
        this.generation = 1 - state.getApplied().getGeneration();
        this.request = StateChunkRequest.newBuilder()
                .setGroupId(groupId)
                .setTransferId(context.environment.getRandom().nextLong());
    }

    public void start() {
        LOGGER.info("Copying the state of groupId={} from nodeId={}", request.getGroupId(), sourceId);
        long delayNanos = scaleMovePause(context.environment
                .getRandom()
                .nextLong(MIN_SATURATED_MOVE_DELAY_NANOS, 3 * MIN_SATURATED_MOVE_DELAY_NANOS));
        context.environment.getEventLoop().schedule(delayNanos, () -> requestChunk(1));
    }

    /** Call it after the attempt to install {@link #getCopiedState}. */
    public void onTick() {
        if (isComplete) {
            isComplete = false;
            retryWhenWritable();
        } else if (sourceApplied != null && ++ticksSinceRequest >= KEEPALIVE_INTERVAL_TICKS) {
            // The source keeps the transfer while this node waits for its store.
            sendRequest(CHUNK_TIMEOUT, _ -> {}, _ -> {});
        }
    }

    public void cancel() {
        isCancelled = true;
    }

    public boolean isCancelled() {
        return isCancelled || context.isGone(sourceId);
    }

    /** Returns the descriptor that switches to the copy, or null until the copy is complete. */
    public @Nullable AppliedState getCopiedState() {
        return isComplete && sourceApplied != null
                ? sourceApplied.toBuilder().setGeneration(generation).build()
                : null;
    }

    private void requestChunk(int attempt) {
        if (isCancelled) {
            return;
        }
        long startNanos = context.environment.getEventLoop().getNanoTime();
        sendRequest(
                CHUNK_TIMEOUT.multipliedBy(attempt),
                chunk -> storeChunk(chunk, startNanos),
                attempt < MAX_ATTEMPT_COUNT ? _ -> requestChunk(attempt + 1) : this::abortTransfer);
    }

    private void sendRequest(Duration timeout, Consumer<StateChunk> onChunk, Consumer<Throwable> onFailure) {
        ticksSinceRequest = 0;
        Futures.handleResult(
                context.environment,
                context.rpc.call(sourceId, RaftMethods.READ_STATE, Packet.of(request.build()), timeout),
                response -> onChunk.accept(response.message()),
                onFailure);
    }

    private void storeChunk(StateChunk chunk, long startNanos) {
        if (isCancelled) {
            return;
        }
        sourceApplied = chunk.getApplied();
        // During a stall, the store's cache is needed for the entries of the other groups.
        if (probeStore() == WriteStatus.STALLED) {
            retryWhenWritable();
            return;
        }
        boolean isFirstChunk = !request.hasPreviousIndex();
        context.runInBackground(
                () -> {
                    if (isFirstChunk) {
                        state.deleteGeneration(generation);
                    }
                    state.writeChunk(generation, chunk);
                },
                () -> continueAfter(chunk, startNanos),
                failure -> {
                    WriteStatus status = probeStore();
                    if (status == WriteStatus.DISK_FULL || status == WriteStatus.FAILED) {
                        abortTransfer(failure);
                    } else {
                        retryWhenWritable();
                    }
                });
    }

    private void retryWhenWritable() {
        context.environment.getEventLoop().schedule(STORE_RETRY_DELAY.toNanos(), () -> {
            if (!isCancelled && probeStore() == WriteStatus.STALLED) {
                retryWhenWritable();
            } else {
                requestChunk(1);
            }
        });
    }

    private WriteStatus probeStore() {
        return context.environment.getKeyValueStore().probeWrite();
    }

    /**
     * Pauses for as long as the last chunk took, so the rate falls when either node or the network is busy. There is no
     * pause while the group changes faster than the copy advances.
     */
    private void continueAfter(StateChunk chunk, long startNanos) {
        isComplete = !chunk.hasNextKey();
        if (!isComplete) {
            boolean isMostlyChanges = chunk.getSerializedSize() > 2 * StateSender.CHUNK_SIZE_BYTES
                    || chunk.getNextKey().equals(request.getStartKey());
            request.setStartKey(chunk.getNextKey())
                    .setPreviousIndex(chunk.getApplied().getIndex());
            EventLoop eventLoop = context.environment.getEventLoop();
            long pauseNanos = Math.min(eventLoop.getNanoTime() - startNanos, MAX_PAUSE.toNanos())
                    + scaleMovePause(SATURATED_MOVE_PAUSE.toNanos());
            eventLoop.schedule(isMostlyChanges ? 0 : pauseNanos, () -> requestChunk(1));
        }
    }

    private long scaleMovePause(long saturatedPauseNanos) {
        return context.membership.getMap().getGroupCopyset(request.getGroupId()).isMoveTarget(context.nodeId)
                ? (long) (context.membership.getPeerHealth().getSaturation(context.nodeId)
                        * (double) saturatedPauseNanos)
                : 0;
    }

    private void abortTransfer(Throwable failure) {
        LOGGER.warn(
                "The state transfer of groupId={} from nodeId={} failed: {}",
                request.getGroupId(),
                sourceId,
                failure.getMessage());
        cancel();
    }
}
