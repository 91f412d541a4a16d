package io.stageflow.simulation.scenario;

import io.stageflow.core.graph.BodyReference;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** One request or command of the workload, and what the checker has observed of it. */
final class Operation {
    /** Followed by the operation id, it ends every body, so that the checker finds bodies in synced sectors. */
    static final long BODY_MARKER = 0x9D3C_51E7_A4B2_68F1L;

    static final int MIN_BODY_SIZE_BYTES = Long.BYTES + Integer.BYTES;

    enum Kind {
        /** Runs through the graph. */
        REQUEST,
        /** A request on which the stateless stage always throws. */
        FAILING_REQUEST,
        /** A command that releases the body of {@code target}. */
        RELEASE,
        /** A command that refers to a body that was stored without running the graph. */
        ATTACH
    }

    enum State {
        CREATED,
        SUBMITTED,
        ACKNOWLEDGED,
        /** The client got no answer, so the operation may be applied or not. */
        INDETERMINATE
    }

    final int id;
    final Kind kind;
    final List<String> keys;
    final byte[] body;
    final BitSet durableNodeIds = new BitSet();

    /** Has an entry for each key that has applied the operation. */
    final Map<String, BodyReference> referencesByKey = new TreeMap<>();

    /** The keys for which the keyed stage has thrown, including those that a retry has applied since. */
    final Set<String> failedKeys = new TreeSet<>();

    /** The keys whose output the deferred stage has processed with the body. */
    final Set<String> processedKeys = new TreeSet<>();

    /** The keys whose output took the fallback because one node had died in three attempts at it (TG6). */
    final Set<String> interruptedKeys = new TreeSet<>();

    /** The number of processes that had started when a key first applied the operation. */
    int earlierProcessCount;

    final Set<String> releasingKeys = new TreeSet<>();
    State state = State.CREATED;
    int nodeId;

    /** The previous commit of the same session. */
    @Nullable
    Operation predecessor;

    @Nullable
    Operation target;

    Operation(int id, Kind kind, List<String> keys, int bodySizeBytes) {
        this.id = id;
        this.kind = kind;
        this.keys = keys;
        this.body = new byte[bodySizeBytes];
        new SplittableRandom(id).nextBytes(body);
        ByteBuffer.wrap(body)
                .position(bodySizeBytes - MIN_BODY_SIZE_BYTES)
                .putLong(BODY_MARKER)
                .putInt(id);
    }

    boolean isApplied() {
        return referencesByKey.size() == keys.size();
    }

    /** A body that a failed command would have attached is never released. */
    boolean isUnreferenced() {
        return releasingKeys.size() == referencesByKey.size() && (kind != Kind.ATTACH || isApplied());
    }

    /** Only a sweep reclaims a body to which different keys refer at different locations. */
    boolean isReclaimable() {
        return releasingKeys.size() == keys.size()
                && referencesByKey.values().stream().distinct().count() == 1;
    }

    @Override
    public String toString() {
        return "%s(id=%d nodeId=%d state=%s keys=%s appliedKeys=%s durableNodeIds=%s sizeBytes=%d)"
                .formatted(kind, id, nodeId, state, keys, referencesByKey.keySet(), durableNodeIds, body.length);
    }
}
