package io.stageflow.cluster.log;

import com.google.protobuf.ByteString;
import io.stageflow.cluster.log.proto.BodyShare;
import io.stageflow.cluster.log.proto.RecordReleases;
import io.stageflow.core.graph.BodyReference;
import io.stageflow.core.graph.Codec;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Divides one key's reference to a body among the items that its request became (I5). A share follows the
 * {@link RecordLocation} in a reference, where readers ignore it. The key has released the body once all its shares
 * have.
 */
public final class BodyShares {
    private BodyShares() {}

    public static ByteString appendShare(ByteString reference, String key, int index, int count) {
        return reference.concat(BodyShare.newBuilder()
                .setKey(key)
                .setIndex(index)
                .setCount(count)
                .build()
                .toByteString());
    }

    /** Returns the release of the share in {@code reference}, or of all of {@code key}'s reference if it has none. */
    public static RecordReleases createRelease(BodyReference reference, String key) {
        byte[] encoded = reference.encoded();
        int locationSize = RecordLocation.decode(encoded).toReference().encoded().length;
        if (locationSize == encoded.length) {
            return RecordReleases.newBuilder().addKeys(key).build();
        }
        BodyShare share =
                Codec.decodeTrusted(BodyShare::parseFrom, Arrays.copyOfRange(encoded, locationSize, encoded.length));
        return RecordReleases.newBuilder().addShares(share).build();
    }

    /**
     * Adds the keys whose {@code shares} are complete to {@code releasedKeys}. Returns the other keys' shares, sorted.
     */
    public static List<BodyShare> mergeShares(List<BodyShare> shares, Set<String> releasedKeys) {
        Map<String, Set<BodyShare>> sharesByKey =
                shares.stream().collect(Collectors.groupingBy(BodyShare::getKey, Collectors.toSet()));
        sharesByKey.forEach((key, released) -> {
            if (released.stream().allMatch(share -> share.getCount() == released.size())) {
                releasedKeys.add(key);
            }
        });
        return shares.stream()
                .filter(share -> !releasedKeys.contains(share.getKey()))
                .distinct()
                .sorted(Comparator.comparing(BodyShare::getKey)
                        .thenComparingInt(BodyShare::getCount)
                        .thenComparingInt(BodyShare::getIndex))
                .toList();
    }
}
