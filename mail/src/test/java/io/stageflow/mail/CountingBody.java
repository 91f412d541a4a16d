package io.stageflow.mail;

import io.stageflow.core.graph.Body;
import io.stageflow.core.graph.BodyReclaimedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** A body that is not in memory, and that records which chunks are read. */
public final class CountingBody implements Body {
    public final List<Integer> readIndexes = new CopyOnWriteArrayList<>();
    public volatile int lostIndex = -1;
    private final Body content;

    public CountingBody(byte[] bytes) {
        content = Body.wrap(bytes);
    }

    @Override
    public long getSizeBytes() {
        return content.getSizeBytes();
    }

    @Override
    public byte @Nullable [] getBytesIfInMemory() {
        return null;
    }

    @Override
    public CompletableFuture<byte[]> readRange(long offset, int length) {
        int index = (int) (offset / CHUNK_SIZE_BYTES);
        readIndexes.add(index);
        return index == lostIndex
                ? CompletableFuture.failedFuture(new BodyReclaimedException("no copy exists"))
                : content.readRange(offset, length);
    }
}
