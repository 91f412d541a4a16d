package io.stageflow.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/**
 * The sectors of a simulated file, in the page cache and on the device. A sector that is not dirty is immutable, so
 * copies share it.
 */
final class FileContent {
    private static final int SECTOR_SIZE_BYTES = 512;
    private static final byte[] ZERO_SECTOR = new byte[SECTOR_SIZE_BYTES];

    private final List<byte[]> cachedSectors = new ArrayList<>();
    private final List<byte[]> durableSectors = new ArrayList<>();
    private final BitSet dirtySectors = new BitSet();
    private final BitSet unreadableSectors = new BitSet();
    private final Consumer<byte[]> writeBackListener;
    private long sizeBytes;
    private long durableSizeBytes;

    FileContent(Consumer<byte[]> writeBackListener) {
        this.writeBackListener = writeBackListener;
    }

    long getSizeBytes() {
        return sizeBytes;
    }

    void write(long offset, ByteBuffer source) {
        if (source.hasRemaining() && offset + source.remaining() > sizeBytes) {
            resize(offset + source.remaining());
        }
        for (long position = offset; source.hasRemaining(); ) {
            int sectorOffset = (int) (position % SECTOR_SIZE_BYTES);
            int length = Math.min(source.remaining(), SECTOR_SIZE_BYTES - sectorOffset);
            source.get(getDirtySector(getSectorIndex(position)), sectorOffset, length);
            if (length == SECTOR_SIZE_BYTES) {
                unreadableSectors.clear(getSectorIndex(position));
            }
            position += length;
        }
    }

    void makeSectorUnreadable(long offset) {
        unreadableSectors.set(getSectorIndex(offset));
    }

    void endReadErrors() {
        unreadableSectors.clear();
    }

    boolean isReadable(long offset, int lengthBytes) {
        int sectorIndex = unreadableSectors.nextSetBit(getSectorIndex(offset));
        return sectorIndex < 0
                || Math.max(offset, (long) sectorIndex * SECTOR_SIZE_BYTES)
                        >= Math.min(sizeBytes, offset + lengthBytes);
    }

    int read(long offset, ByteBuffer target) {
        long position = offset;
        while (target.hasRemaining() && position < sizeBytes) {
            int sectorOffset = (int) (position % SECTOR_SIZE_BYTES);
            int length = (int)
                    Math.min(Math.min(target.remaining(), SECTOR_SIZE_BYTES - sectorOffset), sizeBytes - position);
            target.put(cachedSectors.get(getSectorIndex(position)), sectorOffset, length);
            position += length;
        }
        return (int) (position - offset);
    }

    void truncate(long newSizeBytes) {
        if (newSizeBytes < sizeBytes) {
            resize(newSizeBytes);
        }
    }

    void sync() {
        writeBack(sizeBytes, () -> true);
    }

    /**
     * Models a failed fsync on Linux: some dirty sectors never reach the device, but all become clean, so a later sync
     * succeeds without them.
     */
    void failSync(SplittableRandom random) {
        writeBack(sizeBytes, random::nextBoolean);
    }

    /** Keeps none, a random subset or all of the dirty sectors, and any size between the durable and the cached one. */
    void discardUnsyncedWrites(SplittableRandom random) {
        double survivalProbability = random.nextInt(3) / 2.0;
        long survivingSizeBytes = switch (random.nextInt(3)) {
            case 0 -> durableSizeBytes;
            case 1 -> sizeBytes;
            default -> random.nextLong(Math.min(durableSizeBytes, sizeBytes), sizeBytes + 1);
        };
        writeBack(survivingSizeBytes, () -> random.nextDouble() < survivalProbability);
        dropCache();
    }

    void flipBit(long offset, int bitIndex) {
        int sectorIndex = getSectorIndex(offset);
        for (List<byte[]> sectors : List.of(cachedSectors, durableSectors)) {
            if (sectorIndex < sectors.size()) {
                byte[] sector = sectors.get(sectorIndex).clone();
                sector[(int) (offset % SECTOR_SIZE_BYTES)] ^= (byte) (1 << bitIndex);
                sectors.set(sectorIndex, sector);
            }
        }
    }

    /** Replaces a range in the cache and on the device, without making any other write durable. */
    void overwrite(long startOffset, long endOffset, IntSupplier byteSource) {
        for (List<byte[]> sectors : List.of(cachedSectors, durableSectors)) {
            for (long offset = startOffset; offset < endOffset && getSectorIndex(offset) < sectors.size(); offset++) {
                int sectorIndex = getSectorIndex(offset);
                if (offset == startOffset || offset % SECTOR_SIZE_BYTES == 0) {
                    sectors.set(sectorIndex, sectors.get(sectorIndex).clone());
                }
                sectors.get(sectorIndex)[(int) (offset % SECTOR_SIZE_BYTES)] = (byte) byteSource.getAsInt();
            }
        }
    }

    void truncateDurably(long newSizeBytes) {
        truncate(newSizeBytes);
        durableSizeBytes = Math.min(durableSizeBytes, newSizeBytes);
        resizeSectors(durableSectors, durableSizeBytes);
    }

    FileContent copyDurableContent() {
        FileContent copy = new FileContent(writeBackListener);
        copy.durableSectors.addAll(durableSectors);
        copy.durableSizeBytes = durableSizeBytes;
        copy.unreadableSectors.or(unreadableSectors);
        copy.dropCache();
        return copy;
    }

    private void dropCache() {
        cachedSectors.clear();
        cachedSectors.addAll(durableSectors);
        sizeBytes = durableSizeBytes;
    }

    /** Growing a file exposes only zeros, whatever the sectors held before a truncation. */
    private void resize(long newSizeBytes) {
        int tailOffset = (int) (sizeBytes % SECTOR_SIZE_BYTES);
        if (newSizeBytes > sizeBytes && tailOffset > 0) {
            Arrays.fill(getDirtySector(getSectorIndex(sizeBytes)), tailOffset, SECTOR_SIZE_BYTES, (byte) 0);
        }
        int oldSectorCount = cachedSectors.size();
        resizeSectors(cachedSectors, newSizeBytes);
        for (int index = oldSectorCount; index < Math.min(cachedSectors.size(), durableSectors.size()); index++) {
            getDirtySector(index);
        }
        dirtySectors.clear(cachedSectors.size(), Integer.MAX_VALUE);
        sizeBytes = newSizeBytes;
    }

    private void writeBack(long newDurableSizeBytes, BooleanSupplier isSectorWritten) {
        durableSizeBytes = newDurableSizeBytes;
        resizeSectors(durableSectors, durableSizeBytes);
        ByteBuffer writtenSectors = ByteBuffer.allocate(dirtySectors.cardinality() * SECTOR_SIZE_BYTES);
        for (int index = dirtySectors.nextSetBit(0);
                index >= 0 && index < durableSectors.size();
                index = dirtySectors.nextSetBit(index + 1)) {
            if (isSectorWritten.getAsBoolean()) {
                durableSectors.set(index, cachedSectors.get(index));
                writtenSectors.put(cachedSectors.get(index));
            }
        }
        writeBackListener.accept(writtenSectors.array());
        dirtySectors.clear();
    }

    private byte[] getDirtySector(int index) {
        if (!dirtySectors.get(index)) {
            dirtySectors.set(index);
            cachedSectors.set(index, cachedSectors.get(index).clone());
        }
        return cachedSectors.get(index);
    }

    private static void resizeSectors(List<byte[]> sectors, long sizeBytes) {
        int sectorCount = getSectorIndex(sizeBytes + SECTOR_SIZE_BYTES - 1);
        while (sectors.size() < sectorCount) {
            sectors.add(ZERO_SECTOR);
        }
        sectors.subList(sectorCount, sectors.size()).clear();
    }

    private static int getSectorIndex(long offset) {
        return Math.toIntExact(offset / SECTOR_SIZE_BYTES);
    }
}
