package io.stageflow.simulation;

import io.stageflow.cluster.io.PeerDirectory;
import io.stageflow.cluster.io.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The network between simulated machines. Without faults it delivers each sender's frames in order, at 10 Gbit/s with a
 * one-way latency of about 100 microseconds. It refuses the senders that {@link Transport} specifies.
 */
public final class SimulatedNetwork {
    private static final long LATENCY_NANOS = 100_000;
    private static final long MAX_JITTER_NANOS = 20_000;
    private static final double NANOS_PER_BYTE = 0.8;

    /** The {@link Transport} of one machine. */
    final class Endpoint implements Transport {
        final int nodeId;
        private final BitSet blockedTargets = new BitSet();
        private final BitSet connectedPeers = new BitSet();
        private final BitSet contactedPeers = new BitSet();
        private final Map<Integer, Long> linkDelayNanos = new HashMap<>();
        private final BitSet unflushedTargets = new BitSet();
        private long lastSendNanos;
        private long nodeDelayNanos;
        private long lastDepartureNanos;
        private boolean isMachineUp = true;
        private @Nullable SimulatedProcess process;
        private @Nullable Receiver receiver;
        private PeerDirectory peers = PeerDirectory.EMPTY;

        private Endpoint(int nodeId) {
            this.nodeId = nodeId;
        }

        @Override
        public void setReceiver(Receiver receiver) {
            this.receiver = receiver;
        }

        @Override
        public void setPeers(PeerDirectory peers) {
            this.peers = peers;
        }

        @Override
        public boolean send(int targetId, Frame frame) {
            if (process == null || targetId >= endpoints.size() || !canReach(targetId)) {
                return false;
            }
            long sizeBytes = frame.header().length;
            for (byte[] attachment : frame.attachments()) {
                sizeBytes += attachment.length;
            }
            frameCount++;
            long cpuNanos = chargeWrite(process, targetId);
            sentBytes += sizeBytes;
            simulation.recordTrace(Arrays.hashCode(frame.header()) + sizeBytes + targetId);
            lastDepartureNanos =
                    Math.max(lastDepartureNanos, simulation.getNanoTime() + random.nextLong(MAX_JITTER_NANOS))
                            + (long) (sizeBytes * NANOS_PER_BYTE);
            if (!isBlocked(nodeId, targetId) && !drawEvent(lossProbability)) {
                transmitFrame(endpoints.get(targetId), frame, cpuNanos);
                if (drawEvent(duplicationProbability)) {
                    transmitFrame(endpoints.get(targetId), frame, cpuNanos);
                }
            }
            return true;
        }

        /** A process that has set no addresses reaches every node. */
        private boolean canReach(int targetId) {
            return peers.addresses().isEmpty()
                    || peers.isMember(targetId)
                    || (connectedPeers.get(targetId) && !peers.isExcluded(targetId));
        }

        /** Whether this machine has its node's address. A clone does not. */
        private boolean hasAddress() {
            return endpoints.get(nodeId).equals(this);
        }

        /** Returns the CPU time that the frame costs each side. Frames for one peer at one instant share a write. */
        private long chargeWrite(SimulatedProcess sender, int targetId) {
            if (lastSendNanos != simulation.getNanoTime()) {
                lastSendNanos = simulation.getNanoTime();
                unflushedTargets.clear();
            }
            if (unflushedTargets.get(targetId)) {
                return 0;
            }
            writeCount++;
            unflushedTargets.set(targetId);
            long cpuNanos = writeCpuNanos + (contactedPeers.get(targetId) ? 0 : connectCpuNanos);
            contactedPeers.set(targetId);
            endpoints.get(targetId).contactedPeers.set(nodeId);
            SimulatedProcess.consumeCpu(sender, cpuNanos);
            lastSendNanos = simulation.getNanoTime();
            return cpuNanos;
        }

        void attachProcess(SimulatedProcess newProcess) {
            process = newProcess;
            peers = PeerDirectory.EMPTY;
            // The last process may have been killed within a long task, whose sends lie in the future.
            lastDepartureNanos = Math.min(lastDepartureNanos, simulation.getNanoTime());
            isMachineUp = true;
            // A rebooted machine resets the connections that its peers still hold.
            closeConnections();
        }

        void detachProcess(boolean isStillUp) {
            process = null;
            receiver = null;
            isMachineUp &= isStillUp;
            if (isMachineUp) {
                closeConnections();
            }
        }

        private void closeConnections() {
            connectedPeers.stream().forEach(peerId -> sendReset(endpoints.get(peerId)));
            connectedPeers.clear();
        }

        private void transmitFrame(Endpoint target, Frame frame, long cpuNanos) {
            long delayNanos = getDelayNanos(target)
                    + (drawEvent(reorderingProbability) ? random.nextLong(maxReorderingNanos + 1) : 0);
            SimulatedProcess sendingProcess = process;
            Long creationId = peers.creationId();
            simulation.scheduleAt(lastDepartureNanos + delayNanos, () -> {
                Consumer<Receiver> refusal = target.findRefusal(this, creationId);
                if (refusal == null) {
                    target.receiveFrame(this, frame, cpuNanos);
                } else if (Objects.equals(process, sendingProcess)) {
                    target.sendNotification(this, refusal);
                }
            });
        }

        /** Returns the notification for a sender that this node refuses, or null if it admits the sender. */
        private @Nullable Consumer<Receiver> findRefusal(Endpoint sender, @Nullable Long creationId) {
            if (process == null) {
                return null;
            }
            if (peers.isSameCluster(creationId)) {
                if (peers.isExcluded(sender.nodeId)) {
                    return Receiver::onExclusion;
                }
                if (sender.hasAddress() || !peers.isMember(sender.nodeId)) {
                    return null;
                }
                if (endpoints.get(sender.nodeId).process != null) {
                    String reason = peers.describeDuplicate(sender.nodeId);
                    return senderReceiver -> senderReceiver.onDuplicateProcess(reason);
                }
            }
            return senderReceiver -> senderReceiver.onDisconnect(nodeId);
        }

        private void receiveFrame(Endpoint sender, Frame frame, long cpuNanos) {
            if (process != null) {
                connectedPeers.set(sender.nodeId);
                sender.connectedPeers.set(nodeId);
                SimulatedProcess receivingProcess = process;
                notifyReceiver(currentReceiver -> {
                    SimulatedProcess.consumeCpu(receivingProcess, cpuNanos);
                    currentReceiver.onFrame(sender.nodeId, frame);
                });
            } else if (isMachineUp) {
                sendReset(sender);
            }
        }

        private void sendReset(Endpoint peer) {
            sendNotification(peer, peerReceiver -> peerReceiver.onDisconnect(nodeId));
        }

        private void sendNotification(Endpoint peer, Consumer<Receiver> notification) {
            if (!isBlocked(nodeId, peer.nodeId)) {
                simulation.scheduleAt(
                        simulation.getNanoTime() + getDelayNanos(peer), () -> peer.notifyReceiver(notification));
            }
        }

        private void notifyReceiver(Consumer<Receiver> notification) {
            Receiver currentReceiver = receiver;
            if (process != null && currentReceiver != null) {
                process.deliverTask(() -> notification.accept(currentReceiver));
            }
        }

        private long getDelayNanos(Endpoint target) {
            return LATENCY_NANOS
                    + nodeDelayNanos
                    + target.nodeDelayNanos
                    + linkDelayNanos.getOrDefault(target.nodeId, 0L);
        }
    }

    private final Simulation simulation;
    private final SplittableRandom random;
    private final List<Endpoint> endpoints = new ArrayList<>();
    private double lossProbability;
    private double duplicationProbability;
    private double reorderingProbability;
    private long maxReorderingNanos;
    private long writeCpuNanos;
    private long connectCpuNanos;
    private long frameCount;
    private long writeCount;
    private long sentBytes;

    SimulatedNetwork(Simulation simulation) {
        this.simulation = simulation;
        this.random = simulation.getRandom().split();
    }

    /** Silently drops what {@code senderId} sends to {@code targetId}. The other direction is not affected. */
    public void setLinkBlocked(int senderId, int targetId, boolean isBlocked) {
        endpoints.get(senderId).blockedTargets.set(targetId, isBlocked);
    }

    /** Blocks or unblocks all links of {@code nodeId}, in both directions. */
    public void setNodeIsolated(int nodeId, boolean isIsolated) {
        for (Endpoint peer : endpoints) {
            setLinkBlocked(nodeId, peer.nodeId, isIsolated);
            setLinkBlocked(peer.nodeId, nodeId, isIsolated);
        }
    }

    public void setLinkDelay(int senderId, int targetId, Duration delay) {
        endpoints.get(senderId).linkDelayNanos.put(targetId, delay.toNanos());
    }

    /** Adds {@code delay} to everything that {@code nodeId} sends or receives. */
    public void setNodeDelay(int nodeId, Duration delay) {
        endpoints.get(nodeId).nodeDelayNanos = delay.toNanos();
    }

    /**
     * Charges both event loops {@code writeCpu} per socket write, and {@code connectCpu} for the first between two
     * nodes.
     */
    public void setCpuCosts(Duration writeCpu, Duration connectCpu) {
        writeCpuNanos = writeCpu.toNanos();
        connectCpuNanos = connectCpu.toNanos();
    }

    public void setLossProbability(double probability) {
        lossProbability = probability;
    }

    public void setDuplicationProbability(double probability) {
        duplicationProbability = probability;
    }

    /** Delays each frame, with {@code probability}, by up to {@code maxDelay}. */
    public void setReordering(double probability, Duration maxDelay) {
        reorderingProbability = probability;
        maxReorderingNanos = maxDelay.toNanos();
    }

    /** Ends all partitions, delays, loss, duplication and reordering. */
    public void clearFaults() {
        lossProbability = 0;
        duplicationProbability = 0;
        reorderingProbability = 0;
        for (Endpoint endpoint : endpoints) {
            endpoint.blockedTargets.clear();
            endpoint.linkDelayNanos.clear();
            endpoint.nodeDelayNanos = 0;
        }
    }

    public long getFrameCount() {
        return frameCount;
    }

    /** Returns the number of socket writes: frames for one peer at one instant share a write. */
    public long getWriteCount() {
        return writeCount;
    }

    public long getSentBytes() {
        return sentBytes;
    }

    Endpoint addEndpoint() {
        endpoints.add(new Endpoint(endpoints.size()));
        return endpoints.getLast();
    }

    /** Returns an endpoint that sends as {@code nodeId}, but does not have that node's address. */
    Endpoint createCloneEndpoint(int nodeId) {
        return new Endpoint(nodeId);
    }

    private boolean isBlocked(int senderId, int targetId) {
        return endpoints.get(senderId).blockedTargets.get(targetId);
    }

    private boolean drawEvent(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }
}
