package io.stageflow.cluster.log.store;

import io.stageflow.cluster.log.RecordLocation;
import io.stageflow.cluster.log.StreamId;
import io.stageflow.cluster.membership.ClusterMap;
import io.stageflow.cluster.membership.Copyset;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes on which a read error has kept this node from copying batches. Catch-up and repair find them again after
 * every start. Owned by the event loop.
 */
public final class UnreadableSources {
    /**
     * {@code nodeId} may hold batches of the pair without {@code excludedSlot} that this node lacks.
     *
     * @param streamId null if they can belong to any stream
     */
    public record Source(
            int nodeId, int excludedSlot, @Nullable StreamId streamId) {
        boolean coversStream(StreamId otherId) {
            return streamId == null || streamId.equals(otherId);
        }
    }

    private final int ownNodeId;
    private final Map<Integer, List<Source>> sourcesByCopyset = new HashMap<>();

    public UnreadableSources(int ownNodeId) {
        this.ownNodeId = ownNodeId;
    }

    public void setSources(int copysetId, Collection<Source> sources) {
        sourcesByCopyset.put(copysetId, List.copyOf(sources));
    }

    public List<Integer> listNodeIds(ClusterMap map, int copysetId) {
        return streamSources(map, copysetId)
                .map(Source::nodeId)
                .distinct()
                .sorted()
                .toList();
    }

    public boolean mayHoldRecord(ClusterMap map, RecordLocation location) {
        return streamSources(map, location.copysetId())
                .anyMatch(source -> source.excludedSlot() == location.excludedSlot()
                        && source.coversStream(location.messageId().streamId()));
    }

    boolean mayHoldRecordsOf(ClusterMap map, StreamTable.KnownStream stream) {
        return stream.copysetIds.stream()
                .flatMap(copysetId -> streamSources(map, copysetId))
                .anyMatch(source -> source.coversStream(stream.streamId));
    }

    Stream<Source> streamSources(ClusterMap map, int copysetId) {
        return sourcesByCopyset.getOrDefault(copysetId, List.of()).stream().filter(source -> {
            Copyset copyset = map.copysets().get(copysetId);
            return copyset.holdsData(ownNodeId) && copyset.holdsData(source.nodeId()) && !map.isLost(source.nodeId());
        });
    }
}
