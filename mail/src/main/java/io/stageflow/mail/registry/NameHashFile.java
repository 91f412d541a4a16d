package io.stageflow.mail.registry;

import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the {@link RecordedNames}, as big-endian integers. It matters only after a double loss, so an I/O
 * error fails no lookup. Not thread-safe.
 */
final class NameHashFile {
    private static final Logger LOGGER = LoggerFactory.getLogger(NameHashFile.class);

    private final Path file;
    private int storedCount;

    NameHashFile(Path file) {
        this.file = file;
    }

    IntBuffer readHashes() {
        try {
            IntBuffer hashes = ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0])
                    .asIntBuffer();
            storedCount = hashes.remaining();
            return hashes;
        } catch (IOException failure) {
            LOGGER.warn("Cannot read file={}: {}", file, failure.toString());
            return IntBuffer.allocate(0);
        }
    }

    /** Appends the elements of {@code hashes} that follow the stored ones. */
    void storeHashes(IntList hashes) {
        if (storedCount < hashes.size()) {
            ByteBuffer bytes = ByteBuffer.allocate((hashes.size() - storedCount) * Integer.BYTES);
            hashes.subList(storedCount, hashes.size()).forEach(bytes::putInt);
            try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rwd")) {
                output.seek((long) storedCount * Integer.BYTES);
                output.write(bytes.array());
                storedCount = hashes.size();
            } catch (IOException failure) {
                LOGGER.warn("Cannot write file={}: {}", file, failure.toString());
            }
        }
    }
}
