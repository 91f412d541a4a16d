package io.stageflow.cluster.log.store;

import io.stageflow.cluster.io.DamagedFiles;
import io.stageflow.cluster.io.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Records the pages that {@link DamagedFiles} fails to read. For one thread. */
final class MonitoredFile implements DiskFile {
    /** A read of a bad sector can take seconds, and these are repeated. */
    private static final int MAX_PAGE_COUNT = 16;

    record FailedRead(long offset, int sizeBytes) {
        boolean succeedsOn(DiskFile file) {
            try {
                file.read(offset, ByteBuffer.allocate(sizeBytes));
                return true;
            } catch (IOException _) {
                return false;
            }
        }
    }

    private final DiskFile file;
    private final Map<Long, FailedRead> failedReadsByPage = new LinkedHashMap<>();

    MonitoredFile(DiskFile file) {
        this.file = file;
    }

    List<FailedRead> listFailedReads() {
        return List.copyOf(failedReadsByPage.values());
    }

    @Override
    public int read(long offset, ByteBuffer target) throws IOException {
        int sizeBytes = target.remaining();
        try {
            return file.read(offset, target);
        } catch (IOException failure) {
            if (sizeBytes <= DamagedFiles.PAGE_SIZE_BYTES && failedReadsByPage.size() < MAX_PAGE_COUNT) {
                failedReadsByPage.put(offset / DamagedFiles.PAGE_SIZE_BYTES, new FailedRead(offset, sizeBytes));
            }
            throw failure;
        }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
        file.write(offset, source);
    }

    @Override
    public long getSizeBytes() throws IOException {
        return file.getSizeBytes();
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
        file.truncate(sizeBytes);
    }

    @Override
    public void sync() throws IOException {
        file.sync();
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
