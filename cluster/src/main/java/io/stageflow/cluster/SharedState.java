package io.stageflow.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stageflow.cluster.execution.proto.ApplicationStates;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Carries an application's advisory states on every fifth heartbeat to each partner. A node that lacks CPU neither
 * produces nor reads them. Owned by the event loop.
 */
public final class SharedState implements Membership.HeartbeatExtension {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Map<String, Supplier<byte[]>> producers = new TreeMap<>();
    private final Map<String, Consumer<byte[]>> consumers = new TreeMap<>();
    private final Set<Integer> updatedPartnerIds = new HashSet<>();
    private final EventLoop eventLoop;
    private final Membership membership;
    private ByteString payload = ByteString.EMPTY;

    public SharedState(EventLoop eventLoop, Membership membership) {
        this.eventLoop = eventLoop;
        this.membership = membership;
    }

    public void addState(String name, Supplier<byte[]> producer, Consumer<byte[]> consumer) {
        if (producers.isEmpty()) {
            eventLoop.scheduleRepeatedly(INTERVAL, this::updatePayload);
            membership.registerHeartbeatExtension(Membership.HeartbeatTopic.APPLICATION, this);
        }
        producers.put(name, producer);
        consumers.put(name, consumer);
    }

    @Override
    public ByteString createPayload(int partnerNodeId) {
        return !membership.getPeerHealth().isStarved(partnerNodeId) && updatedPartnerIds.add(partnerNodeId)
                ? payload
                : ByteString.EMPTY;
    }

    @Override
    public void onPayload(int partnerNodeId, ByteString receivedPayload) throws InvalidProtocolBufferException {
        if (membership.getPeerHealth().isLocalCpuSlow()) {
            return;
        }
        ApplicationStates.parseFrom(receivedPayload)
                .getStatesMap()
                .forEach((name, state) -> consumers.getOrDefault(name, _ -> {}).accept(state.toByteArray()));
    }

    private void updatePayload() {
        if (membership.getPeerHealth().isLocalCpuSlow()) {
            return;
        }
        ApplicationStates.Builder states = ApplicationStates.newBuilder();
        producers.forEach((name, producer) -> {
            byte[] state = producer.get();
            if (state.length > 0) {
                states.putStates(name, ByteString.copyFrom(state));
            }
        });
        payload = states.build().toByteString();
        updatedPartnerIds.clear();
    }
}
