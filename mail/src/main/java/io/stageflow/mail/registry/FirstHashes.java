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
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.MurmurHash2;

/**
 * The first password hash that any node has loaded for each address without an id. It shows a changed hash to a node
 * that has never had the former one. Buckets make a million users cost 4,096 writes. Methods block.
 */
public record FirstHashes(AccountRegistry registry) {
    private static final String BUCKET_PREFIX = "hashes:";
    private static final int BUCKET_COUNT = 4096;
    /** Bounds the heap of a pass over the users to about 24 MB. */
    private static final int USERS_PER_PASS = 1 << 20;

    /** Records the hashes of those {@code users} whose address has none, and returns the users with another one. */
    public Stream<DirectoryEntry> recordHashes(Supplier<Stream<DirectoryEntry>> users) {
        LongSet conflicts = LongSets.synchronize(new LongOpenHashSet());
        updateBuckets(users, (bucket, pairs) -> addPairs(bucket, pairs, conflicts));
        return conflicts.isEmpty()
                ? Stream.empty()
                : users.get().filter(user -> conflicts.contains(MurmurHash2.hash64(user.getAddress())));
    }

    /** Returns a test for those {@code users} whose hash is the first of their address. Records nothing. */
    public Predicate<DirectoryEntry> matchHashes(Supplier<Stream<DirectoryEntry>> users) {
        LongSet matches = LongSets.synchronize(new LongOpenHashSet());
        updateBuckets(users, (bucket, pairs) -> {
            Long2LongMap fingerprints = decodeBucket(bucket);
            for (int index = 0; index < pairs.size(); index += 2) {
                long addressHash = pairs.getLong(index);
                if (fingerprints.containsKey(addressHash)
                        && fingerprints.get(addressHash) == pairs.getLong(index + 1)) {
                    matches.add(addressHash);
                }
            }
            return bucket;
        });
        return user -> matches.contains(MurmurHash2.hash64(user.getAddress()));
    }

    public boolean hasHash(String address) {
        long addressHash = MurmurHash2.hash64(address);
        return decodeBucket(registry.updateNote(BUCKET_PREFIX + getBucketIndex(addressHash), UnaryOperator.identity()))
                .containsKey(addressHash);
    }

    /** {@code change} gets each bucket of {@code users}, with their pairs of address hash and fingerprint. */
    private void updateBuckets(
            Supplier<Stream<DirectoryEntry>> users, BiFunction<ByteString, LongList, ByteString> change) {
        long passCount = Math.ceilDiv(users.get().count(), USERS_PER_PASS);
        for (int passIndex = 0; passIndex < passCount; passIndex++) {
            Int2ObjectMap<LongList> pairsByBucket = new Int2ObjectOpenHashMap<>();
            int remainder = passIndex;
            users.get().forEach(user -> {
                long addressHash = MurmurHash2.hash64(user.getAddress());
                int bucketIndex = getBucketIndex(addressHash);
                if (bucketIndex % passCount == remainder) {
                    LongList pairs = pairsByBucket.computeIfAbsent(bucketIndex, _ -> new LongArrayList());
                    pairs.add(addressHash);
                    pairs.add(FileAccounts.computeFingerprint(user.getPasswordHash()));
                }
            });
            AccountRegistry.runConcurrently(
                    pairsByBucket.int2ObjectEntrySet(),
                    bucket -> registry.updateNote(
                            BUCKET_PREFIX + bucket.getIntKey(), value -> change.apply(value, bucket.getValue())));
        }
    }

    private static int getBucketIndex(long addressHash) {
        return Math.floorMod(addressHash, BUCKET_COUNT);
    }

    private static Long2LongMap decodeBucket(ByteString bucket) {
        Long2LongMap fingerprints = new Long2LongOpenHashMap();
        for (ByteBuffer stored = bucket.asReadOnlyByteBuffer(); stored.hasRemaining(); ) {
            fingerprints.put(stored.getLong(), stored.getLong());
        }
        return fingerprints;
    }

    private static ByteString addPairs(ByteString bucket, LongList pairs, LongSet conflicts) {
        Long2LongMap fingerprints = decodeBucket(bucket);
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
