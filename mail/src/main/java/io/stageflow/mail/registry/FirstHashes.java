package io.stageflow.mail.registry;

import com.google.protobuf.ByteString;
import io.stageflow.mail.proto.DirectoryEntry;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * The first password hash that any node has loaded for each address without an id. It shows a changed hash to a node
 * that has never had the former one. Buckets make a million users cost 4,096 writes. Methods block.
 */
public record FirstHashes(AccountRegistry registry) {
    private static final int BUCKET_COUNT = 4096;
    /** Bounds the heap of a pass over the users to about 24 MB. */
    private static final int USERS_PER_PASS = 1 << 20;

    /** Records the hashes of those {@code users} whose address has none, and returns the users with another one. */
    public Stream<DirectoryEntry> recordHashes(Supplier<Stream<DirectoryEntry>> users) {
        long passCount = Math.ceilDiv(users.get().count(), USERS_PER_PASS);
        LongSet conflicts = LongSets.synchronize(new LongOpenHashSet());
        for (int passIndex = 0; passIndex < passCount; passIndex++) {
            Int2ObjectMap<LongList> pairsByBucket = new Int2ObjectOpenHashMap<>();
            int remainder = passIndex;
            users.get().forEach(user -> {
                long addressHash = MurmurHash2.hash64(user.getAddress());
                int bucketIndex = Math.floorMod(addressHash, BUCKET_COUNT);
                if (bucketIndex % passCount == remainder) {
                    LongList pairs = pairsByBucket.computeIfAbsent(bucketIndex, _ -> new LongArrayList());
                    pairs.add(addressHash);
                    pairs.add(FileAccounts.computeFingerprint(user.getPasswordHash()));
                }
            });
            AccountRegistry.runConcurrently(
                    pairsByBucket.int2ObjectEntrySet(),
                    bucket -> registry.updateNote(
                            "hashes:" + bucket.getIntKey(), value -> addPairs(value, bucket.getValue(), conflicts)));
        }
        return conflicts.isEmpty()
                ? Stream.empty()
                : users.get().filter(user -> conflicts.contains(MurmurHash2.hash64(user.getAddress())));
    }

    private static ByteString addPairs(ByteString bucket, LongList pairs, LongSet conflicts) {
        Long2LongMap fingerprints = new Long2LongOpenHashMap();
        for (ByteBuffer stored = bucket.asReadOnlyByteBuffer(); stored.hasRemaining(); ) {
            fingerprints.put(stored.getLong(), stored.getLong());
        }
        ByteBuffer added = ByteBuffer.allocate(pairs.size() * Long.BYTES);
        for (int index = 0; index < pairs.size(); index += 2) {
            long addressHash = pairs.getLong(index);
            long fingerprint = pairs.getLong(index + 1);
            if (!fingerprints.containsKey(addressHash)) {
                added.putLong(addressHash).putLong(fingerprint);
            } else if (fingerprints.get(addressHash) != fingerprint) {
                conflicts.add(addressHash);
            }
        }
        return bucket.concat(ByteString.copyFrom(added.flip()));
    }
}
