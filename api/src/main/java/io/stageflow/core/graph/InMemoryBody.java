package io.stageflow.core.graph;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

record InMemoryBody(byte[] bytes) implements Body {
    @Override
    public long getSizeBytes() {
        return bytes.length;
    }

    @Override
    public byte[] getBytesIfInMemory() {
        return bytes;
    }

    @Override
    public CompletableFuture<byte[]> readRange(long offset, int length) {
        int start = (int) Math.min(offset, bytes.length);
        int end = (int) Math.min((long) start + length, bytes.length);
        return CompletableFuture.completedFuture(Arrays.copyOfRange(bytes, start, end));
    }

    @Override
    public InputStream openStream() {
        return new ByteArrayInputStream(bytes);
    }
}
