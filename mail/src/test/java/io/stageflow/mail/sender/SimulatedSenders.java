package io.stageflow.mail.sender;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.graph.SourceSession;
import io.stageflow.core.graph.Upload;
import io.stageflow.mail.net.IpRange;
import io.stageflow.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop senders of a {@link MailCluster}, with the connections of the benchmark's mixes. The CPU costs are measured
 * ones.
 */
final class SimulatedSenders {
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

    private static final int ACCEPT_MICROS = 14;
    private static final int COMMAND_MICROS = 25;
    private static final int HANDSHAKE_MICROS = 600;
    private static final int SPAM_MICROS = 200;
    private static final int LEGITIMATE_MICROS = 750;
    private static final double MESSAGE_GAP_SECONDS = 0.1;
    private static final double MISSED_SPAM_SHARE = 0.13;
    private static final Duration ROUND_TRIP = Duration.ofMillis(2);

    private final MailCluster cluster;
    private final Mix mix;
    private final SplittableRandom random;
    private final List<@Nullable Connection> slots = new ArrayList<>();
    private double messagesPerSecond;

    boolean isFlood;
    boolean hasOneAddress;

    // The range of the addresses that send legitimate mail.
    int firstLegitimateAddress;
    int legitimateAddressCount = 200;

    int offeredCount;
    int refusedCount;
    int acceptedCount;
    int acceptedSpamCount;

    SimulatedSenders(MailCluster cluster, Mix mix, double messagesPerSecond) {
        this.cluster = cluster;
        this.mix = mix;
        this.random = cluster.simulation.getRandom().split();
        setRate(messagesPerSecond);
        scheduleArrival();
    }

    /** Returns the messages per second that the CPUs of {@code cluster} allow, with indexing. */
    static double computePeak(MailCluster cluster, Mix mix) {
        double legitimateMicros = LEGITIMATE_MICROS + COMMAND_MICROS;
        double spamMicros = SPAM_MICROS + ACCEPT_MICROS + 3 * COMMAND_MICROS + 0.22 * HANDSHAKE_MICROS;
        double meanMicros = mix == Mix.CORPUS ? legitimateMicros : (legitimateMicros + spamMicros) / 2;
        return MailCluster.MACHINE_COUNT * 1e6 / cluster.costFactor / meanMicros;
    }

    void setRate(double newMessagesPerSecond) {
        messagesPerSecond = newMessagesPerSecond;
        slots.removeIf(connection -> connection == null || connection.isClosed);
        int slotCount = (int) (messagesPerSecond * MESSAGE_GAP_SECONDS);
        while (slots.size() > slotCount) {
            Connection connection = Objects.requireNonNull(slots.removeLast());
            connection.remainingCount = 0;
            connection.sendNextMessage();
        }
        slots.addAll(Collections.nCopies(slotCount - slots.size(), null));
    }

    /** Runs for {@code seconds}, and returns the share of the offered messages that were not refused. */
    double measureAcceptedShare(int seconds) {
        offeredCount = 0;
        refusedCount = 0;
        acceptedCount = 0;
        acceptedSpamCount = 0;
        cluster.simulation.advanceTime(Duration.ofSeconds(seconds));
        return 1 - (double) refusedCount / offeredCount;
    }

    private void scheduleArrival() {
        cluster.simulation.schedule(
                Duration.ofNanos((long) (random.nextExponential() * 1e9 / messagesPerSecond)), () -> {
                    int slot = random.nextInt(slots.size());
                    Connection connection = Objects.requireNonNullElseGet(slots.get(slot), Connection::new);
                    slots.set(slot, --connection.remainingCount > 0 ? connection : null);
                    offeredCount++;
                    connection.waitingCount++;
                    connection.sendNextMessage();
                    scheduleArrival();
                });
    }

    private final class Connection {
        private final MailCluster.Node node = cluster.machines.getNode(random.nextInt(MailCluster.MACHINE_COUNT));
        private final SourceSession<Integer> session = node.source().openSession();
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
            sendCommand(ACCEPT_MICROS, () -> {
                if (node.admission().admitConnection(address.high(), address.low())
                        instanceof SenderAdmission.Permit granted) {
                    permit = granted;
                    session.setRequestExpected(true);
                    sendCommand(
                            COMMAND_MICROS,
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
            node.waitingMessages().awaitTurn(granted, () -> admitMessage(granted));
        }

        private void admitMessage(SenderAdmission.Permit granted) {
            String key = isFlood ? "flooded" : "user" + random.nextInt(100_000);
            if (!(granted.admitMessage(session, 0) instanceof Admission.Admitted<Integer>(var upload))) {
                refuseMessage(granted.countOverloadRefusal());
            } else if (node.source().checkKey(key, granted.getPriority()) != null) {
                upload.abort();
                refuseMessage(granted.countFloodRefusal());
            } else {
                sendBody(granted, upload, key);
            }
        }

        private void sendBody(SenderAdmission.Permit granted, Upload<Integer> upload, String key) {
            int costMicros = isSpam ? SPAM_MICROS : LEGITIMATE_MICROS;
            waitingCount--;
            sendCommand((int) (MailCluster.RECEIVE_SHARE * costMicros), () -> {
                granted.recordCommit(1);
                var _ = upload.commit(List.of(key), cluster.costFactor * costMicros)
                        .thenRun(() -> {
                            acceptedCount++;
                            acceptedSpamCount += isSpam ? 1 : 0;
                            node.registry().recordVerdict(address, isSpam && random.nextDouble() > MISSED_SPAM_SHARE);
                            resume();
                        });
            });
        }

        private void sendCommand(int costMicros, Runnable action) {
            node.environment().getEventLoop().schedule(ROUND_TRIP.toNanos(), () -> {
                SimulatedProcess.consumeCpu(node.environment(), 1000L * cluster.costFactor * costMicros);
                action.run();
            });
        }

        private void refuseMessage(boolean closesConnection) {
            waitingCount--;
            refusedCount++;
            if (closesConnection) {
                close();
            } else {
                sendCommand(COMMAND_MICROS, this::resume);
            }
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
                    : isSpam
                            ? 200 + random.nextInt(random.nextInt(3) == 0 ? 500_000 : 2000)
                            : random.nextInt(firstLegitimateAddress, legitimateAddressCount);
            return new IpRange(
                    0,
                    IpRange.IPV4_MAPPED_PREFIX | (10L << 24) | ((index / 8) << 8) | (index % 8),
                    IpRange.ADDRESS_BIT_COUNT);
        }
    }
}
