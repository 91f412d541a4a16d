package io.stageflow.cluster.log.read;

import io.stageflow.cluster.log.RecordCodec;
import io.stageflow.core.graph.Body;
import java.io.InputStream;
import java.util.concurrent.CompletableFuture;

/**
 * A body of one record. The first thread that reads it decompresses it, which keeps that work off the event loop.
 * Thread-safe.
 */
public final class StoredBody implements Body {
    private final int sizeBytes;
    private byte[] bytes;
    private boolean isDecoded;

    public StoredBody(byte[] record, int sizeBytes) {
        this.bytes = record;
        this.sizeBytes = sizeBytes;
    }

    @Override
    public long getSizeBytes() {
        return sizeBytes;
    }

    @Override
    public byte[] getBytesIfInMemory() {
        return getPrefixIfInMemory(sizeBytes);
    }

    @Override
    public synchronized byte[] getPrefixIfInMemory(int minLength) {
        byte[] prefix = isDecoded ? bytes : RecordCodec.decodeTail(bytes, minLength);
        if (prefix.length == sizeBytes) {
            bytes = prefix;
            isDecoded = true;
        }
        return prefix;
    }

    @Override
    public CompletableFuture<Body> readChunk(int index) {
        return index == 0 ? CompletableFuture.completedFuture(this) : Body.super.readChunk(index);
    }

    @Override
    public CompletableFuture<byte[]> readRange(long offset, int length) {
        return Body.wrap(getBytesIfInMemory()).readRange(offset, length);
    }

    @Override
    public InputStream openStream() {
        return Body.wrap(getBytesIfInMemory()).openStream();
    }
}
