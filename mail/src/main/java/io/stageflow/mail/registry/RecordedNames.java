package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.core.graph.KeyedClient;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * The names whose lookup must read the registry: a replicated, append-only list of hashes, which each node holds as a
 * bit set of 8 MiB. A false positive costs one read. Thread-safe.
 */
final class RecordedNames {
    private static final int BIT_COUNT = 1 << 26;
    private static final int PAGE_SIZE_BYTES = 16 * 1024;

    private final KeyedClient client;
    private final AtomicLongArray bits = new AtomicLongArray(BIT_COUNT / Long.SIZE);
    private int lastPageIndex = 1;
    private volatile boolean isLoaded;

    RecordedNames(KeyedClient client) {
        this.client = client;
    }

    /** Does not block. Until the list has been read, it may contain any name. */
    boolean mayContainName(String name) {
        return !isLoaded || containsHash(MurmurHash2.hash32(name));
    }

    synchronized void readNewNames() {
        int pageIndex;
        do {
            pageIndex = lastPageIndex;
            applyLastPage(getLastPage().readValue());
        } while (pageIndex != lastPageIndex);
        isLoaded = true;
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
