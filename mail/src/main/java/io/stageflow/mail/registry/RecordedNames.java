package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyedClient;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.MurmurHash2;
import org.jspecify.annotations.Nullable;

/**
 * The names whose lookup must read the registry: a replicated, append-only list of hashes, which each node holds as a
 * bit set of 8 MiB. A false positive costs one read. Nodes restore the hashes that a double loss has removed from the
 * list. Thread-safe.
 */
final class RecordedNames {
    private static final int BIT_COUNT = 1 << 26;
    private static final int PAGE_SIZE_BYTES = 16 * 1024;

    /** Nodes read the list once a second. After this time without a read, it may lack an attach or detach. */
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(5).toNanos();

    private final KeyedClient client;
    private final LongSupplier nanoClock;
    private final AtomicLongArray bits = new AtomicLongArray(BIT_COUNT / Long.SIZE);
    /** The hashes that have set the bits, in the order of {@link #localCopy}. */
    private final IntList knownHashes = new IntArrayList();

    private @Nullable NameHashFile localCopy;
    private long checkedLossGeneration = -1;
    private int lastPageIndex = 1;
    private volatile long lastReadNanos;

    RecordedNames(KeyedClient client, LongSupplier nanoClock) {
        this.client = client;
        this.nanoClock = nanoClock;
        this.lastReadNanos = nanoClock.getAsLong() - MAX_AGE_NANOS;
    }

    /** Does not block. Unless the list was read recently, it may contain any name. */
    boolean mayContainName(String name) {
        return nanoClock.getAsLong() - lastReadNanos >= MAX_AGE_NANOS || containsHash(MurmurHash2.hash32(name));
    }

    /** Unlike {@link #mayContainName}, does not depend on the time of the last read. */
    boolean containsName(String name) {
        return containsHash(MurmurHash2.hash32(name));
    }

    /** Must precede the first read. */
    synchronized void openLocalCopy(Path file) {
        localCopy = new NameHashFile(file);
        for (IntBuffer hashes = localCopy.readHashes(); hashes.hasRemaining(); ) {
            addHash(hashes.get());
        }
    }

    synchronized void readNewNames() {
        long startNanos = nanoClock.getAsLong();
        long lossGeneration = getLastPage().readLossGeneration();
        IntSet lostHashes = new IntOpenHashSet();
        if (lossGeneration != checkedLossGeneration) {
            lostHashes.addAll(knownHashes);
            lastPageIndex = 1;
        }
        int pageIndex;
        do {
            pageIndex = lastPageIndex;
            ByteString page = getLastPage().readValue();
            applyLastPage(page);
            streamHashes(page).forEach(lostHashes::remove);
        } while (pageIndex != lastPageIndex);
        appendHashes(lostHashes);
        checkedLossGeneration = lossGeneration;
        lastReadNanos = startNanos;
    }

    synchronized void addNames(Collection<String> names) {
        appendHashes(IntOpenHashSet.toSet(
                names.stream().mapToInt(MurmurHash2::hash32).filter(hash -> !containsHash(hash))));
    }

    /** Removes each hash from {@code missingHashes} once the list has it. */
    private void appendHashes(IntSet missingHashes) {
        while (!missingHashes.isEmpty()) {
            ByteString newPage = getLastPage().updateValue(page -> {
                streamHashes(page).forEach(missingHashes::remove);
                ByteBuffer added = ByteBuffer.allocate(PAGE_SIZE_BYTES - page.size());
                missingHashes
                        .intStream()
                        .limit(added.capacity() / Integer.BYTES)
                        .forEach(added::putInt);
                return page.concat(ByteString.copyFrom(added.flip()));
            });
            applyLastPage(newPage);
            streamHashes(newPage).forEach(missingHashes::remove);
        }
        if (localCopy != null) {
            localCopy.storeHashes(knownHashes);
        }
    }

    private Register getLastPage() {
        return new Register(client, "", lastPageIndex);
    }

    private void applyLastPage(ByteString page) {
        streamHashes(page).filter(hash -> !containsHash(hash)).forEach(this::addHash);
        if (page.size() == PAGE_SIZE_BYTES) {
            lastPageIndex++;
        }
    }

    private static IntStream streamHashes(ByteString page) {
        IntBuffer hashes = page.asReadOnlyByteBuffer().asIntBuffer();
        return IntStream.range(0, hashes.remaining()).map(hashes::get);
    }

    private void addHash(int hash) {
        knownHashes.add(hash);
        bits.updateAndGet(getWordIndex(hash), word -> word | (1L << hash));
    }

    private boolean containsHash(int hash) {
        return (bits.get(getWordIndex(hash)) & (1L << hash)) != 0;
    }

    private static int getWordIndex(int hash) {
        return (hash & (BIT_COUNT - 1)) / Long.SIZE;
    }
}
