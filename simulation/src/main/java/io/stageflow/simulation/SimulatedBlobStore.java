package io.stageflow.simulation;

import io.stageflow.cluster.archive.BlobStore;
import io.stageflow.cluster.archive.format.BlockId;
import io.stageflow.cluster.archive.format.ObjectName;
import io.stageflow.cluster.archive.format.RecordCipher;
import io.stageflow.cluster.archive.format.Slot;
import io.stageflow.cluster.log.MessageId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * An object store in virtual time. While it is faulty, it is slow, fails, loses replies, applies a write after its
 * caller has given up, and lists objects late.
 */
public final class SimulatedBlobStore implements BlobStore {
    private static final Duration LATENCY = Duration.ofMillis(2);
    private static final Duration MAX_FAULT_DELAY = Duration.ofSeconds(3);

    @SuppressWarnings("ArrayRecordComponent") // Blobs are never compared.
    private record Blob(byte[] content, long listedNanos) {}

    private final Simulation simulation;
    private final SplittableRandom random;
    private final NavigableMap<String, Blob> blobs = new TreeMap<>();
    private double faultProbability;
    private Predicate<String> isUnavailable = _ -> false;
    private Predicate<String> isUnlisted = _ -> false;
    private Consumer<String> requestListener = _ -> {};

    public SimulatedBlobStore(Simulation simulation, long seed) {
        this.simulation = simulation;
        this.random = new SplittableRandom(seed);
    }

    /** Sets the probability of each kind of fault in each request. */
    public void setFaultProbability(double faultProbability) {
        this.faultProbability = faultProbability;
    }

    /** Fails every request for a name that {@code isUnavailable} accepts. */
    public void setUnavailableNames(Predicate<String> isUnavailable) {
        this.isUnavailable = isUnavailable;
    }

    /** Leaves the names that {@code isUnlisted} accepts out of all listings. */
    public void setUnlistedNames(Predicate<String> isUnlisted) {
        this.isUnlisted = isUnlisted;
    }

    /** {@code requestListener} gets the name in each request before that takes effect, in the caller's task. */
    public void setRequestListener(Consumer<String> requestListener) {
        this.requestListener = requestListener;
    }

    /** Returns every object, listed or not. A test may damage the arrays. */
    public NavigableMap<String, byte[]> getContents() {
        NavigableMap<String, byte[]> contents = new TreeMap<>();
        blobs.forEach((name, blob) -> contents.put(name, blob.content()));
        return contents;
    }

    /** Adds an object from an operator's backup. */
    public void restoreBlob(String name, byte[] content) {
        blobs.put(name, new Blob(content, 0));
    }

    /** Loses an object. */
    public void removeBlob(String name) {
        blobs.remove(name);
    }

    /**
     * Returns every record that any index in the store can decrypt, as its owner could without the cluster. Damaged
     * objects are skipped.
     */
    public Map<MessageId, byte[]> decryptRecords() {
        Map<MessageId, byte[]> records = new LinkedHashMap<>();
        RecordCipher cipher = new RecordCipher();
        blobs.forEach((path, blob) -> {
            String directory = path.substring(0, path.lastIndexOf('/') + 1);
            if (ObjectName.parseName(path.substring(directory.length())).orElse(null)
                    instanceof ObjectName.Index name) {
                BlockId block =
                        BlockId.parsePath(path.substring(path.indexOf('/') + 1)).orElseThrow();
                for (int slotIndex = 0; slotIndex < name.slotCount(); slotIndex++) {
                    MessageId messageId = block.getMessageId(block.getStartSequence() + slotIndex);
                    if (Slot.decodeSlot(messageId, blob.content(), Slot.getOffset(slotIndex))
                                    .orElse(null)
                            instanceof Slot.Stored slot) {
                        Optional.ofNullable(blobs.get(directory + slot.pack()))
                                .flatMap(pack -> cipher.decryptRecord(messageId, slot, pack.content(), slot.offset()))
                                .ifPresent(record -> records.put(messageId, record));
                    }
                }
            }
        });
        return records;
    }

    @Override
    public void putBlob(String name, ByteBuffer content) throws IOException {
        byte[] copy = new byte[content.remaining()];
        content.duplicate().get(copy);
        applyWrite(
                name,
                () -> blobs.put(
                        name,
                        new Blob(
                                copy,
                                simulation.getNanoTime()
                                        + (drawFault() ? drawDelay().toNanos() : 0))));
    }

    @Override
    public Optional<byte[]> getBlob(String name) throws IOException {
        return getRange(name, 0, Integer.MAX_VALUE);
    }

    @Override
    public Optional<byte[]> getRange(String name, int offset, int sizeBytes) throws IOException {
        startRequest(name);
        return Optional.ofNullable(blobs.get(name))
                .map(Blob::content)
                .map(content -> Arrays.copyOfRange(content, Math.min(offset, content.length), (int)
                        Math.min((long) offset + sizeBytes, content.length)));
    }

    @Override
    public List<String> listBlobs(String directory) throws IOException {
        startRequest(directory);
        return blobs.subMap(directory, directory + Character.MAX_VALUE).entrySet().stream()
                .filter(entry ->
                        entry.getValue().listedNanos() <= simulation.getNanoTime() && !isUnlisted.test(entry.getKey()))
                .map(entry -> entry.getKey().substring(directory.length()))
                .toList();
    }

    @Override
    public void deleteBlob(String name) throws IOException {
        applyWrite(name, () -> blobs.remove(name));
    }

    private void applyWrite(String name, Runnable write) throws IOException {
        startRequest(name);
        if (drawFault()) {
            simulation.schedule(random.nextBoolean() ? Duration.ZERO : drawDelay(), write);
            throw new IOException("the simulated store has lost the reply");
        }
        write.run();
    }

    private void startRequest(String name) throws IOException {
        requestListener.accept(name);
        simulation.consumeTime((drawFault() ? drawDelay() : LATENCY).toNanos());
        if (isUnavailable.test(name) || drawFault()) {
            throw new IOException("the simulated store is unavailable");
        }
    }

    private boolean drawFault() {
        return random.nextDouble() < faultProbability;
    }

    private Duration drawDelay() {
        return Duration.ofNanos(random.nextLong(MAX_FAULT_DELAY.toNanos()));
    }
}
