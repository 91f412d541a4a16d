package io.stageflow.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The counters of a block device, which include the I/O of other programs. All are NaN for tmpfs. */
public record BlockDevice(double writtenBytes, double busySeconds) {
    private static final int SECTOR_SIZE_BYTES = 512;

    /** Reads the counters of the device that stores {@code directory}. */
    static BlockDevice readCounters(Path directory) throws IOException {
        long device = (Long) Files.getAttribute(directory, "unix:dev");
        // The encoding of makedev(3), and the fields of the kernel's Documentation/block/stat.rst.
        Path file = Path.of("/sys/dev/block/%d:%d/stat"
                .formatted((device >> 8) & 0xfff, (device & 0xff) | ((device >> 12) & 0xffffff00L)));
        if (!Files.exists(file)) {
            return new BlockDevice(Double.NaN, Double.NaN);
        }
        String[] fields = Files.readString(file).strip().split(" +", -1);
        return new BlockDevice(Double.parseDouble(fields[6]) * SECTOR_SIZE_BYTES, Double.parseDouble(fields[9]) / 1e3);
    }
}
