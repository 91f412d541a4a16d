package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyedClient;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * The names whose lookup must read the registry: a replicated, append-only list of hashes, which each node holds as a
 * bit set of 8 MiB. A false positive costs one read. Thread-safe.
 */
final class RecordedNames {
    private static final int BIT_COUNT = 1 << 26;
    private static final int PAGE_SIZE_BYTES = 16 * 1024;

    /** Nodes read the list once a second. After this time without a read, it may lack an attach or detach. */
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(5).toNanos();

    private final KeyedClient client;
    private final LongSupplier nanoClock;
    private final AtomicLongArray bits = new AtomicLongArray(BIT_COUNT / Long.SIZE);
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

    synchronized void readNewNames() {
        long startNanos = nanoClock.getAsLong();
        int pageIndex;
        do {
            pageIndex = lastPageIndex;
            applyLastPage(getLastPage().readValue());
        } while (pageIndex != lastPageIndex);
        lastReadNanos = startNanos;
    }

    synchronized void addNames(Collection<String> names) {
        while (!encodeMissingHashes(names).isEmpty()) {
            applyLastPage(getLastPage().updateValue(page -> {
                setBits(page);
                ByteString extended = page.concat(encodeMissingHashes(names));
                return extended.substring(0, Math.min(extended.size(), PAGE_SIZE_BYTES));
            }));
        }
    }

    private Register getLastPage() {
        return new Register(client, "", lastPageIndex);
    }

    private void applyLastPage(ByteString page) {
        setBits(page);
        if (page.size() == PAGE_SIZE_BYTES) {
            lastPageIndex++;
        }
    }

    private ByteString encodeMissingHashes(Collection<String> names) {
        ByteBuffer hashes = ByteBuffer.allocate(names.size() * Integer.BYTES);
        names.stream()
                .mapToInt(MurmurHash2::hash32)
                .filter(hash -> !containsHash(hash))
                .forEach(hashes::putInt);
        return ByteString.copyFrom(hashes.flip());
    }

    private void setBits(ByteString page) {
        for (IntBuffer hashes = page.asReadOnlyByteBuffer().asIntBuffer(); hashes.hasRemaining(); ) {
            int hash = hashes.get();
            bits.updateAndGet(getWordIndex(hash), word -> word | (1L << hash));
        }
    }

    private boolean containsHash(int hash) {
        return (bits.get(getWordIndex(hash)) & (1L << hash)) != 0;
    }

    private static int getWordIndex(int hash) {
        return (hash & (BIT_COUNT - 1)) / Long.SIZE;
    }
}
