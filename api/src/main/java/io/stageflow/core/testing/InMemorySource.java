package io.stageflow.core.testing;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.Graph;
import io.stageflow.core.graph.OverloadReason;
import io.stageflow.core.graph.RequestOutcome;
import io.stageflow.core.graph.Source;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.TrackingOptions;
import io.stageflow.core.graph.UnavailableException;
import io.stageflow.core.graph.Upload;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A source of an {@link InMemoryRuntime}. A test sets its load and refusals, and delays or fails its writes and
 * commits.
 */
public final class InMemorySource<I> implements Source<I> {
    private record HeldCommit<I>(
            InMemoryRuntime.Request<I> request,
            @Nullable TrackingOptions options,
            CompletableFuture<RequestOutcome> future) {}

    private final InMemoryRuntime<?> runtime;
    private final Graph.SourceVertex<I> vertex;
    private final List<InMemoryRuntime.Request<I>> requests = new ArrayList<>();
    private final Map<String, OverloadReason> keyRefusals = new ConcurrentHashMap<>();
    private final AtomicInteger openUploadCount = new AtomicInteger();
    private final Queue<HeldCommit<I>> heldCommits = new ArrayDeque<>();
    private boolean isHoldingCommits;
    private volatile double load;
    private volatile boolean isCpuBusy;
    private volatile boolean isCpuStarved;
    private volatile CompletableFuture<Void> writeResult = CompletableFuture.completedFuture(null);

    InMemorySource(InMemoryRuntime<?> runtime, Graph.SourceVertex<I> vertex) {
        this.runtime = runtime;
        this.vertex = vertex;
    }

    /** Uploads and commits one request, as a front end does. The source must admit it and not hold commits. */
    public void submitRequest(List<String> keys, I input, byte[] body) {
        uploadBody(body).commit(keys, input).join();
    }

    /** Uploads a body and leaves the commit to the caller. The source must admit the request. */
    public Upload<I> uploadBody(byte[] body) {
        Admission<I> admission = openSession().admitRequest(body.length, 1);
        if (!(admission instanceof Admission.Admitted<I>(Upload<I> upload))) {
            throw new IllegalStateException("The source refused the request: admission=" + admission);
        }
        upload.writeBody(ByteBuffer.wrap(body)).join();
        return upload;
    }

    /** Returns this source's applied requests in commit order. */
    public List<InMemoryRuntime.Request<I>> listRequests() {
        synchronized (runtime) {
            return List.copyOf(requests);
        }
    }

    public void setLoad(double load) {
        this.load = load;
    }

    public void setCpuBusy(boolean isCpuBusy) {
        this.isCpuBusy = isCpuBusy;
    }

    @Override
    public boolean isCpuBusy() {
        return isCpuBusy;
    }

    public void setCpuStarved(boolean isCpuStarved) {
        this.isCpuStarved = isCpuStarved;
    }

    @Override
    public boolean isCpuStarved() {
        return isCpuStarved;
    }

    /** Sets the result of {@link #checkKey} for {@code key}. */
    public void setKeyRefusal(String key, @Nullable OverloadReason reason) {
        keyRefusals.compute(key, (_, _) -> reason);
    }

    /** Sets the future that every {@link Upload#writeBody} returns; an incomplete one signals backpressure. */
    public void setWriteResult(CompletableFuture<Void> writeResult) {
        this.writeResult = writeResult;
    }

    /** Returns the number of admitted uploads that have not been committed or aborted. */
    public int getOpenUploadCount() {
        return openUploadCount.get();
    }

    /** Leaves later commits unacknowledged and unapplied until {@link #releaseCommits} or {@link #failCommits}. */
    public void holdCommits() {
        synchronized (runtime) {
            isHoldingCommits = true;
        }
    }

    public int getHeldCommitCount() {
        synchronized (runtime) {
            return heldCommits.size();
        }
    }

    /** Applies and acknowledges the held commits in order, and stops holding. */
    public void releaseCommits() {
        endHold(commit -> {
            RequestOutcome outcome = runtime.applyRequest(vertex, commit.request(), commit.options());
            requests.add(commit.request());
            commit.future().complete(outcome);
        });
    }

    /** Fails the held commits, and stops holding. */
    public void failCommits() {
        failCommits(new UnavailableException("the test failed this commit"));
    }

    public void failCommits(UnavailableException failure) {
        endHold(commit -> commit.future().completeExceptionally(failure));
    }

    private void endHold(Consumer<HeldCommit<I>> action) {
        synchronized (runtime) {
            while (!heldCommits.isEmpty()) {
                action.accept(heldCommits.remove());
            }
            isHoldingCommits = false;
        }
    }

    @Override
    public double getLoad() {
        return load;
    }

    @Override
    public int getWindowSize() {
        return Integer.MAX_VALUE;
    }

    @Override
    public @Nullable OverloadReason checkKey(String key) {
        return keyRefusals.get(key);
    }

    @Override
    public SourceSession<I> openSession() {
        return (_, maxLoad) -> {
            if (load >= Math.min(maxLoad, SourceSession.MAX_LOAD)) {
                return new Admission.Refused<>(OverloadReason.WINDOW_FULL);
            }
            openUploadCount.incrementAndGet();
            return new Admission.Admitted<>(new InMemoryUpload());
        };
    }

    private final class InMemoryUpload implements Upload<I> {
        private @Nullable ByteArrayOutputStream body = new ByteArrayOutputStream();

        @Override
        public CompletableFuture<Void> writeBody(ByteBuffer bytes) {
            byte[] copy = new byte[bytes.remaining()];
            bytes.get(copy);
            Objects.requireNonNull(body, "the upload has ended").writeBytes(copy);
            return writeResult;
        }

        @Override
        public <S, O> CompletableFuture<O> screenRequest(String stageName, S input) {
            byte[] bytes = Objects.requireNonNull(body, "the upload has ended").toByteArray();
            return runtime.runNamedStage(stageName, input, Body.wrap(bytes));
        }

        @Override
        public CompletableFuture<String> commit(List<String> keys, I input, Runnable onApplied) {
            return commitRequest(keys, input, null).thenApply(outcome -> {
                onApplied.run();
                return outcome.requestId();
            });
        }

        @Override
        public CompletableFuture<RequestOutcome> commitTracked(String key, I input, TrackingOptions options) {
            return commitRequest(List.of(key), input, options);
        }

        private CompletableFuture<RequestOutcome> commitRequest(
                List<String> keys, I input, @Nullable TrackingOptions options) {
            var request = new InMemoryRuntime.Request<>(keys.stream().distinct().toList(), input, endUpload());
            CompletableFuture<RequestOutcome> future = new CompletableFuture<>();
            synchronized (runtime) {
                heldCommits.add(new HeldCommit<>(request, options, future));
                if (!isHoldingCommits) {
                    releaseCommits();
                }
            }
            return future;
        }

        @Override
        public void abort() {
            if (body != null) {
                endUpload();
            }
        }

        private byte[] endUpload() {
            byte[] bytes = Objects.requireNonNull(body, "the upload has ended").toByteArray();
            body = null;
            openUploadCount.decrementAndGet();
            return bytes;
        }
    }
}
