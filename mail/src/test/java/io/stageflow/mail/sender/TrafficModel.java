package io.stageflow.mail.sender;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.net.IpRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop senders of a {@link NodeModel}, with the connections of the benchmark's mixes and their measured CPU costs.
 */
final class TrafficModel {
    enum Mix {
        INBOUND(0.974),
        LEGITIMATE(0),
        SPAM(1),
        CORPUS(0);

        private final double spamConnectionShare;

        Mix(double spamConnectionShare) {
            this.spamConnectionShare = spamConnectionShare;
        }
    }

    private static final int ACCEPT_MICROS = 18;
    private static final int COMMAND_MICROS = 25;
    private static final int HANDSHAKE_MICROS = 600;
    private static final double MESSAGE_GAP_SECONDS = 0.1;
    private static final int MAX_FLOOD_IN_FLIGHT_COUNT = 12;

    private final NodeModel node;
    private final SenderRegistry registry;
    private final SenderAdmission admission;
    private final Mix mix;
    private final SplittableRandom random;
    private final List<@Nullable Connection> slots = new ArrayList<>();
    private double messagesPerSecond;
    private double nextArrivalMillis;
    private int floodInFlightCount;

    boolean isFlood;
    boolean hasOneAddress;
    int roundTripMillis = 2;
    int offeredCount;
    int refusedCount;

    TrafficModel(NodeModel node, SenderRegistry registry, SenderAdmission admission, Mix mix, SplittableRandom random) {
        this.node = node;
        this.registry = registry;
        this.admission = admission;
        this.mix = mix;
        this.random = random;
    }

    void setRate(double newMessagesPerSecond) {
        messagesPerSecond = newMessagesPerSecond;
        nextArrivalMillis = node.nowMillis;
        slots.removeIf(connection -> connection == null || connection.isClosed);
        int slotCount = (int) (messagesPerSecond * MESSAGE_GAP_SECONDS);
        while (slots.size() > slotCount) {
            Connection connection = Objects.requireNonNull(slots.removeLast());
            connection.remainingCount = 0;
            connection.sendNextMessage();
        }
        slots.addAll(Collections.nCopies(slotCount - slots.size(), null));
    }

    void addDueArrivals() {
        while (!slots.isEmpty() && nextArrivalMillis < node.nowMillis) {
            nextArrivalMillis += random.nextExponential() * 1000 / messagesPerSecond;
            int slot = random.nextInt(slots.size());
            Connection connection = Objects.requireNonNullElseGet(slots.get(slot), Connection::new);
            slots.set(slot, --connection.remainingCount > 0 ? connection : null);
            offeredCount++;
            connection.waitingCount++;
            connection.sendNextMessage();
        }
    }

    private final class Connection {
        private final boolean isSpam = random.nextDouble() < mix.spamConnectionShare;
        private final IpRange address = drawAddress();
        private SenderAdmission.@Nullable Permit permit;
        private int remainingCount =
                isSpam ? 1 : mix == Mix.CORPUS ? random.nextInt(200, 1000) : (int) Math.pow(201, random.nextDouble());
        private int waitingCount;
        private boolean isBusy = true;
        private boolean isClosed;

        Connection() {
            boolean usesTls = mix != Mix.CORPUS && random.nextDouble() < (isSpam ? 0.2 : 0.9);
            node.runOnEventLoop(ACCEPT_MICROS, () -> {
                if (admission.admitConnection(address.high(), address.low())
                        instanceof SenderAdmission.Permit granted) {
                    permit = granted;
                    sendCommand(
                            2 * COMMAND_MICROS,
                            usesTls
                                    ? () -> sendCommand(
                                            0, () -> sendCommand(HANDSHAKE_MICROS, () -> sendCommand(0, this::resume)))
                                    : this::resume);
                } else {
                    close();
                }
            });
        }

        void sendNextMessage() {
            if (isClosed) {
                refusedCount += waitingCount;
                waitingCount = 0;
            } else if (!isBusy && (waitingCount > 0 || remainingCount == 0)) {
                isBusy = true;
                sendCommand(
                        COMMAND_MICROS,
                        waitingCount > 0 ? () -> requestMessage(Objects.requireNonNull(permit)) : this::close);
            }
        }

        private void requestMessage(SenderAdmission.Permit granted) {
            if (!(granted.admitMessage(node.openSession(), 0) instanceof Admission.Admitted<Integer>(var upload))) {
                if (granted.countOverloadRefusal()) {
                    close();
                } else {
                    refuseMessage();
                }
            } else if (isFlood && floodInFlightCount >= MAX_FLOOD_IN_FLIGHT_COUNT) {
                upload.abort();
                if (granted.countFloodRefusal()) {
                    close();
                } else {
                    sendCommand(COMMAND_MICROS, this::refuseMessage);
                }
            } else {
                sendBody(granted, upload);
            }
        }

        private void sendBody(SenderAdmission.Permit granted, Upload<Integer> upload) {
            int costMicros = isSpam || mix == Mix.CORPUS
                    ? 200
                    : random.nextInt(30) == 0 ? (int) (5000 * random.nextExponential()) : 520;
            waitingCount--;
            floodInFlightCount++;
            sendCommand(costMicros / 4, () -> {
                granted.recordCommit();
                var _ = upload.commit(List.of(), 3 * costMicros / 4, () -> {
                            floodInFlightCount--;
                            registry.recordVerdict(address, isSpam);
                        })
                        .thenRun(this::resume);
            });
        }

        private void sendCommand(int costMicros, Runnable action) {
            node.scheduleAction(roundTripMillis, () -> node.runOnEventLoop(costMicros, action));
        }

        private void refuseMessage() {
            waitingCount--;
            refusedCount++;
            resume();
        }

        private void resume() {
            isBusy = false;
            sendNextMessage();
        }

        private void close() {
            if (permit != null) {
                permit.releaseConnection();
            }
            isClosed = true;
            sendNextMessage();
        }

        /** Eight senders share each /24 network, and a third of the spam comes from rare sources. */
        private IpRange drawAddress() {
            long index = hasOneAddress
                    ? 0
                    : isSpam ? 2000 + random.nextInt(random.nextInt(3) == 0 ? 500_000 : 10_000) : random.nextInt(2000);
            return new IpRange(
                    0,
                    IpRange.IPV4_MAPPED_PREFIX | (10L << 24) | ((index / 8) << 8) | (index % 8),
                    IpRange.ADDRESS_BIT_COUNT);
        }
    }
}
