package io.stageflow.cluster.archive;

import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.BlockIndex;
import io.stageflow.cluster.archive.format.DamagedObjectException;
import io.stageflow.cluster.archive.format.ObjectFrame;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.core.metrics.Metrics;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.LongAdder;

/** The objects of one cluster in a {@link BlobStore}. Every method blocks. Thread-safe. */
final class ArchiveObjects {
    static final String MARKER_DIRECTORY = "owner/";

    private final BlobStore store;
    private final String root;
    private final LongAdder requestCount = new LongAdder();
    private final LongAdder uploadedBytes = new LongAdder();

    ArchiveObjects(BlobStore store, long creationId, Metrics metrics) {
        this.store = store;
        this.root = HexFormat.of().toHexDigits(creationId) + "/";
        metrics.registerCounter("archive_requests", "Operations on the object store", requestCount::doubleValue);
        metrics.registerCounter("archive_uploaded_bytes", "Bytes of packs and indexes", uploadedBytes::doubleValue);
    }

    /** Returns the cluster's directory in the store. */
    String getRoot() {
        return root;
    }

    void putMarker(String name) throws IOException {
        countRequest()
                .putBlob(root + MARKER_DIRECTORY + name, ByteBuffer.wrap(name.getBytes(StandardCharsets.US_ASCII)));
    }

    boolean hasMarker(String name) throws IOException {
        return countRequest().getBlob(root + MARKER_DIRECTORY + name).isPresent();
    }

    List<String> listMarkers() throws IOException {
        return countRequest().listBlobs(root + MARKER_DIRECTORY);
    }

    void deleteMarker(String name) throws IOException {
        countRequest().deleteBlob(root + MARKER_DIRECTORY + name);
    }

    /** Uploads {@code object}, and returns the step that reads it back. That step does not retain {@code object}. */
    Callable<Boolean> putObject(BlockId block, ObjectName name, ByteBuffer object) throws IOException {
        int sizeBytes = object.remaining();
        int checksum = ObjectFrame.getChecksum(object);
        countRequest().putBlob(root + block.getPath() + name, object);
        uploadedBytes.add(sizeBytes);
        return () -> {
            byte[] stored = readObject(block, name);
            if (stored.length != sizeBytes
                    || ObjectFrame.getChecksum(ByteBuffer.wrap(stored)) != checksum
                    || !ObjectFrame.isIntact(stored)) {
                throw new DamagedObjectException(block, name, /* isMissing= */ false);
            }
            return true;
        };
    }

    /** Returns the unverified bytes. */
    byte[] readObject(BlockId block, ObjectName name) throws IOException {
        return countRequest()
                .getBlob(root + block.getPath() + name)
                .orElseThrow(() -> new DamagedObjectException(block, name, /* isMissing= */ true));
    }

    byte[] readRange(BlockId block, ObjectName name, int offset, int sizeBytes) throws IOException {
        return countRequest()
                .getRange(root + block.getPath() + name, offset, sizeBytes)
                .orElseThrow(() -> new DamagedObjectException(block, name, /* isMissing= */ true));
    }

    BlockIndex readIndex(BlockId block, ObjectName.Index name) throws IOException {
        return BlockIndex.decodeIndex(block, name, readObject(block, name));
    }

    /** Returns the newest generation first. */
    List<ObjectName> listObjects(BlockId block) throws IOException {
        return countRequest().listBlobs(root + block.getPath()).stream()
                .flatMap(name -> ObjectName.parseName(name).stream())
                .sorted(Comparator.comparingLong(ObjectName::generation).reversed())
                .toList();
    }

    /** Returns the blocks of a writer that have objects. */
    List<BlockId> listBlocks(int writerNodeId) throws IOException {
        String directory = writerNodeId + "/";
        return countRequest().listBlobs(root + directory).stream()
                .flatMap(name -> BlockId.parsePath(directory + name).stream())
                .distinct()
                .toList();
    }

    void deleteObject(BlockId block, ObjectName name) throws IOException {
        countRequest().deleteBlob(root + block.getPath() + name);
    }

    private BlobStore countRequest() {
        requestCount.increment();
        return store;
    }
}
