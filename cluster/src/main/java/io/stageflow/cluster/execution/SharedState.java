package io.stageflow.cluster.execution;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stageflow.cluster.membership.Membership;
import io.stageflow.core.scheduler.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Carries an application's advisory state on every fifth heartbeat to each partner. Owned by the event loop. */
public final class SharedState implements Membership.HeartbeatExtension {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private final Consumer<byte[]> consumer;
    private final Set<Integer> updatedPartnerIds = new HashSet<>();
    private ByteString payload = ByteString.EMPTY;

    public SharedState(EventLoop eventLoop, Supplier<byte[]> producer, Consumer<byte[]> consumer) {
        this.consumer = consumer;
        eventLoop.scheduleRepeatedly(INTERVAL, () -> {
            payload = UnsafeByteOperations.unsafeWrap(producer.get());
            updatedPartnerIds.clear();
        });
    }

    @Override
    public ByteString createPayload(int partnerNodeId) {
        return updatedPartnerIds.add(partnerNodeId) ? payload : ByteString.EMPTY;
    }

    @Override
    public void onPayload(int partnerNodeId, ByteString receivedPayload) {
        consumer.accept(receivedPayload.toByteArray());
    }
}
