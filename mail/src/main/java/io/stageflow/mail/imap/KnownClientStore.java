package io.stageflow.mail.imap;

import com.google.protobuf.ByteString;
import io.stageflow.mail.registry.AccountRegistry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;

/**
 * Keeps hashes of each account's known clients in the replicated registry, so that they are known on every node and
 * after a restart. Thread-safe.
 */
public final class KnownClientStore implements LoginThrottle.KnownClients {
    private static final int MAX_CONCURRENT_UPDATE_COUNT = 256;

    private final AccountRegistry registry;
    private final Executor updateExecutor;
    private final Semaphore updatePermits = new Semaphore(MAX_CONCURRENT_UPDATE_COUNT);

    public KnownClientStore(AccountRegistry registry, Executor updateExecutor) {
        this.registry = registry;
        this.updateExecutor = updateExecutor;
    }

    /** An update that fails or exceeds the limit of concurrent ones is repeated at the client's next login. */
    @Override
    public void addClient(long accountKey, long clientKey) {
        long combinedKey = LoginLimits.combineKeys(accountKey, clientKey);
        if (!updatePermits.tryAcquire()) {
            return;
        }
        updateExecutor.execute(() -> {
            try {
                registry.createOrUpdateNote(formatNoteName(accountKey), hashes -> addHash(hashes, combinedKey));
            } catch (CompletionException _) {
                // The registry is unavailable.
            } finally {
                updatePermits.release();
            }
        });
    }

    @Override
    public boolean containsClient(long accountKey, long clientKey) {
        return containsHash(readHashes(accountKey), LoginLimits.combineKeys(accountKey, clientKey));
    }

    /** Returns no hash while the registry is unavailable. */
    private ByteString readHashes(long accountKey) {
        try {
            return registry.updateNote(formatNoteName(accountKey), hashes -> hashes);
        } catch (CompletionException _) {
            return ByteString.EMPTY;
        }
    }

    private static String formatNoteName(long accountKey) {
        return "clients:" + HexFormat.of().toHexDigits(accountKey);
    }

    /**
     * Puts the hash first, so that the client with the oldest login is evicted. One in the first half keeps its index,
     * or each login of two alternating devices would be a replicated write.
     */
    private static ByteString addHash(ByteString hashes, long combinedKey) {
        IntList hashList = decodeHashes(hashes);
        int index = hashList.indexOf(Long.hashCode(combinedKey));
        if (index >= 0 && index < LoginLimits.MAX_KNOWN_CLIENT_COUNT / 2) {
            return hashes;
        }
        hashList.rem(Long.hashCode(combinedKey));
        hashList.add(0, Long.hashCode(combinedKey));
        int count = Math.min(hashList.size(), LoginLimits.MAX_KNOWN_CLIENT_COUNT);
        ByteBuffer buffer = ByteBuffer.allocate(count * Integer.BYTES);
        buffer.asIntBuffer().put(hashList.toIntArray(), 0, count);
        return ByteString.copyFrom(buffer);
    }

    private static boolean containsHash(ByteString hashes, long combinedKey) {
        return decodeHashes(hashes).contains(Long.hashCode(combinedKey));
    }

    private static IntList decodeHashes(ByteString hashes) {
        int[] values = new int[hashes.size() / Integer.BYTES];
        ByteBuffer.wrap(hashes.toByteArray()).asIntBuffer().get(values);
        return IntArrayList.wrap(values);
    }
}
