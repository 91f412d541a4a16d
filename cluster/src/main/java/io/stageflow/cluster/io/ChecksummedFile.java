package io.stageflow.cluster.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A small file that is replaced atomically: the CRC32C of the payload (4 bytes), then the payload. Every method blocks.
 */
public record ChecksummedFile(Disk disk, String directory, String name) {
    /** Returns the payload, or null if the file is missing or damaged. */
    public @Nullable ByteBuffer readPayload() throws IOException {
        ByteBuffer bytes = readRawBytes();
        return bytes.remaining() > Integer.BYTES && bytes.getInt() == computeChecksum(bytes.slice()) ? bytes : null;
    }

    /** Returns the unverified content, for the migration of an earlier format. Empty if the file is missing. */
    public ByteBuffer readRawBytes() throws IOException {
        if (!disk.listFiles(directory).contains(name)) {
            return ByteBuffer.allocate(0);
        }
        try (DiskFile file = disk.openFile(getPath())) {
            return DamagedFiles.readBytes(file, 0, Math.toIntExact(file.getSizeBytes()));
        }
    }

    /** Replaces the file, and returns when the new one is durable. */
    public void writePayload(byte[] payload) throws IOException {
        String temporaryPath = getPath() + ".new";
        try (DiskFile file = disk.openFile(temporaryPath)) {
            file.truncate(0);
            file.write(
                    0,
                    ByteBuffer.allocate(Integer.BYTES + payload.length)
                            .putInt(computeChecksum(ByteBuffer.wrap(payload)))
                            .put(payload)
                            .flip());
            file.sync();
        }
        disk.renameFile(temporaryPath, getPath());
        disk.syncDirectory(directory);
    }

    private String getPath() {
        return directory.isEmpty() ? name : directory + "/" + name;
    }

    private static int computeChecksum(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }
}
