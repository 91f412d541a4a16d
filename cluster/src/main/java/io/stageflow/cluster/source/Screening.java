package io.stageflow.cluster.source;

import io.stageflow.cluster.io.Futures;
import io.stageflow.cluster.log.RecordContent;
import io.stageflow.cluster.queue.ExecutionContext;
import io.stageflow.cluster.source.BodyBuffer.CompleteBody;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds a complete body and a slot of the window while a stage runs before the commit. One front-end thread calls the
 * methods, whose work runs on the event loop in the same order.
 */
final class Screening {
    private final ExecutionContext context;
    private final AdmissionWindow window;
    private final BodyMemory memory;
    private final CompletableFuture<CompleteBody> body = new CompletableFuture<>();

    /** Completes when the stage has ended, whatever the front end does with its own future. */
    private final CompletableFuture<Object> output = new CompletableFuture<>();

    private AdmissionWindow.@Nullable Slot slot;
    private boolean hasEnded;

    Screening(ExecutionContext context, AdmissionWindow window, BodyMemory memory) {
        this.context = context;
        this.window = window;
        this.memory = memory;
    }

    CompletableFuture<Object> start(BodyBuffer buffer, String stageName, Object input) {
        buffer.finishBody(finishedBody -> {
            slot = window.acquireSlot();
            Futures.handleResult(context.environment(), finishedBody, body::complete, body::completeExceptionally);
            Futures.handleResult(
                    context.environment(),
                    body.thenCompose(complete -> context.pipeline()
                            .callStage(
                                    stageName,
                                    input,
                                    new RecordContent(0, List.of(), null, complete.chunks(), complete.tail()),
                                    /* usesFallback= */ false,
                                    () -> hasEnded)),
                    output::complete,
                    output::completeExceptionally);
        });
        return output.copy();
    }

    /** Calls {@code receiver} on the event loop. It takes over the body's memory and the slot. */
    void takeBody(BiConsumer<CompletableFuture<CompleteBody>, AdmissionWindow.Slot> receiver) {
        context.environment().getEventLoop().execute(() -> {
            hasEnded = true;
            receiver.accept(body, Objects.requireNonNull(slot));
        });
    }

    /** A running attempt still loads its consumer and reads the body, so both are released after it. */
    void discardBody() {
        context.environment().getEventLoop().execute(() -> {
            hasEnded = true;
            output.whenComplete((_, _) -> {
                Objects.requireNonNull(slot).markDiscarded();
                body.thenAccept(complete -> {
                    memory.addBytes(-complete.tail().length);
                    context.log().discardChunks(complete.chunks());
                });
            });
        });
    }
}
