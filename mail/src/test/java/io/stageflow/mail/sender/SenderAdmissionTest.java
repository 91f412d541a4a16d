package io.stageflow.mail.sender;

import static org.assertj.core.api.Assertions.assertThat;

import io.stageflow.core.graph.Admission;
import io.stageflow.core.testing.InMemorySource;
import io.stageflow.mail.net.IpRange;
import io.stageflow.mail.proto.Envelope;
import io.stageflow.mail.smtp.SmtpFixture;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SenderAdmissionTest {
    private static final String GOOD = "192.0.2.1";
    private static final String SPAM = "198.51.100.1";
    private static final String RELAY = "2001:db8::1";

    private final InMemorySource<Envelope> source = SmtpFixture.createRuntime().getSource();
    private final SenderRegistry registry =
            new SenderRegistry(List.of(IpRange.parseRange(RELAY)), InstantSource.fixed(Instant.EPOCH));
    private long nowNanos;
    private long eventLoopDelayNanos;
    private final SenderAdmission admission = new SenderAdmission(
            registry, new LoadEstimator(source, () -> eventLoopDelayNanos), 1000, false, () -> nowNanos);
    private int unknownCount;

    SenderAdmissionTest() {
        registry.recordVerdict(IpRange.parseRange(GOOD), false);
        registry.recordVerdict(IpRange.parseRange(SPAM), true);
        registry.recordVerdict(IpRange.parseRange(SPAM), true);
    }

    @Test
    void refusesSpamFirstAndNobodyWhileThereIsCapacity() {
        assertThat(listAdmitted(0.5)).containsExactly(SPAM, "10.0.0.1", GOOD, RELAY);
        assertThat(listAdmitted(0.8)).containsExactly("10.0.0.1", GOOD, RELAY);
        assertThat(listAdmitted(1)).containsExactly(GOOD, RELAY);
        assertThat(listAdmitted(1.5)).containsExactly(RELAY);
        assertThat(listAdmitted(Double.POSITIVE_INFINITY)).isEmpty();
        assertThat(registry.listSenders(1))
                .containsExactly(new SenderRegistry.Report(SPAM, SenderClass.SPAM, 0, 2, 0, 4));
    }

    @Test
    void absorbsAShortBurstForTheClassesAboveTheSustainedLoad() {
        holdLoad(0.75);
        assertThat(listAdmitted(1.9)).containsExactly(GOOD, RELAY);
        holdLoad(2);
        assertThat(listAdmitted(1.9)).isEmpty();
    }

    @Test
    void admitsGoodSendersWhileLowerClassesCauseTheLoad() {
        source.setWindowSize(10);
        SenderAdmission.Permit spam = openConnection(SPAM).orElseThrow();
        IntStream.range(0, 100).forEach(_ -> assertThat(sendMessage(spam)).isTrue());
        holdLoad(2);
        assertThat(listAdmitted(2)).containsExactly(GOOD, RELAY);
    }

    @Test
    void guaranteesUnknownSendersAShare() {
        SenderAdmission.Permit good = openConnection(GOOD).orElseThrow();
        source.setLoad(1.25);
        long admittedCount = 0;
        for (int index = 0; index < 1005; index++) {
            assertThat(sendMessage(good)).isTrue();
            admittedCount += countAdmitted(10, this::createUnknownAddress);
        }
        assertThat(admittedCount).isEqualTo(100);
    }

    @Test
    void refusesASenderAboveItsShareBeforeItsPeers() {
        SenderAdmission.Permit heavy = openConnection("10.9.0.1").orElseThrow();
        assertThat(sendMessage(heavy)).isTrue();
        assertThat(countAdmitted(50, () -> "10.9.0.1") + countAdmitted(50, () -> RELAY))
                .isEqualTo(100);
        source.setLoad(0.84);
        assertThat(openConnection("10.9.0.1")).isEmpty();
        assertThat(sendMessage(heavy)).isFalse();
        assertThat(sendMessage(openConnection("10.9.0.2").orElseThrow())).isTrue();
        source.setLoad(1.79);
        assertThat(openConnection(RELAY)).isPresent();
    }

    @Test
    void keepsConnectionsForOtherAndForGoodSenders() {
        assertThat(countAdmitted(1000, () -> "10.9.0.1")).isEqualTo(500);
        assertThat(countAdmitted(1000, this::createUnknownAddress)).isEqualTo(350);
        assertThat(openConnection(GOOD).orElseThrow().getStallTimeoutSeconds()).isEqualTo(3);
        assertThat(countAdmitted(1000, () -> RELAY)).isEqualTo(149);
    }

    @Test
    void anticipatesABurstButNotIdleClients() {
        source.setWindowSize(100);
        assertThat(countAdmitted(500, this::createUnknownAddress)).isEqualTo(85);
        nowNanos += 1_000_000_000L;
        assertThat(countAdmitted(500, this::createUnknownAddress)).isEqualTo(85);
    }

    @Test
    void refusesStallingSendersWhileBodyMemoryIsScarce() {
        SenderAdmission.Permit stalled = openConnection("10.0.0.1").orElseThrow();
        stalled.reportStall();
        stalled.reportStall();
        stalled.reportMemoryPressure();
        assertThat(listAdmitted(0)).containsExactly(GOOD, RELAY);
        assertThat(openConnection("10.0.0.2")).isPresent();
        nowNanos += 3_000_000_000L;
        assertThat(listAdmitted(0)).hasSize(4);
    }

    @Test
    void ignoresAShortEventLoopDelayOnAnIdleNode() {
        eventLoopDelayNanos = 300_000_000;
        assertThat(listAdmitted(0)).hasSize(4);
        eventLoopDelayNanos = 2_000_000_000;
        assertThat(listAdmitted(0)).containsExactly(GOOD, RELAY);
    }

    @Test
    void countsTheEventLoopDelayAsLoad() {
        IntStream.range(0, 16)
                .forEach(_ -> assertThat(openConnection(createUnknownAddress())).isPresent());
        nowNanos += 3_000_000_000L;
        eventLoopDelayNanos = 100_000_000;
        holdLoad(0);
        assertThat(listAdmitted(0)).containsExactly(GOOD, RELAY);
    }

    @Test
    void refusesTheFirstMessageUnderSustainedLoadButNotInABurst() {
        for (double load : new double[] {1.85, 2.5, 3.55}) {
            holdLoad(0);
            SenderAdmission.Permit duringBurst =
                    openConnection(createUnknownAddress()).orElseThrow();
            SenderAdmission.Permit duringOverload =
                    openConnection(createUnknownAddress()).orElseThrow();
            source.setLoad(load);
            assertThat(sendMessage(duringBurst)).isTrue();
            holdLoad(load);
            assertThat(sendMessage(duringOverload)).isFalse();
        }
    }

    @Test
    void refusesConnectionsWhileThoseOfTheSameClassOfferASurplus() {
        source.setWindowSize(100);
        SenderAdmission.Permit good = openConnection(GOOD).orElseThrow();
        source.setLoad(4);
        IntStream.range(0, 20).forEach(_ -> assertThat(sendMessage(good)).isFalse());
        assertThat(listAdmitted(1)).containsExactly(RELAY);
        nowNanos += 200_000_000;
        assertThat(listAdmitted(1)).containsExactly(GOOD, RELAY);
    }

    @Test
    void countsFurtherMessagesAgainstTheShareOfUnknownSenders() {
        SenderAdmission.Permit good = openConnection(GOOD).orElseThrow();
        SenderAdmission.Permit unknown = openConnection(createUnknownAddress()).orElseThrow();
        IntStream.range(0, 100)
                .forEach(_ ->
                        assertThat(sendMessage(good) && sendMessage(unknown)).isTrue());
        assertThat(listAdmitted(1)).containsExactly(GOOD, RELAY);
    }

    @Test
    void admitsGoodSendersThroughAStallInAStormButNotInTheirOwnSurge() {
        source.setWindowSize(100);
        SenderAdmission.Permit good = openConnection(GOOD).orElseThrow();
        SenderAdmission.Permit spam = openConnection(SPAM).orElseThrow();
        for (; nowNanos < 22_000_000_000L; nowNanos += 2_000_000) {
            source.setLoad(nowNanos < 20_000_000_000L ? 0.65 : 3);
            sendMessage(spam);
            assertThat(sendMessage(good)).isTrue();
        }
        assertThat(IntStream.range(0, 1000).filter(_ -> sendMessage(good)).count())
                .isLessThan(150);
    }

    @Test
    void expectsMoreLoadFromABurstOfLongConnections() {
        source.setWindowSize(100);
        SenderAdmission.Permit spam = openConnection(SPAM).orElseThrow();
        IntStream.range(0, 1000).forEach(_ -> sendMessage(spam));
        assertThat(countAdmitted(500, this::createUnknownAddress)).isEqualTo(28);
    }

    @Test
    void refusesOnlyItsOwnConnectionsForTheSurplusOfASenderAboveItsShare() {
        source.setWindowSize(100);
        SenderAdmission.Permit heavy = openConnection("10.9.0.1").orElseThrow();
        assertThat(countAdmitted(10, () -> "10.9.0.1")).isEqualTo(10);
        source.setLoad(4);
        IntStream.range(0, 20).forEach(_ -> assertThat(sendMessage(heavy)).isFalse());
        source.setLoad(0);
        assertThat(openConnection("10.9.0.1")).isEmpty();
        assertThat(openConnection("10.9.0.2")).isPresent();
    }

    @Test
    void ignoresTheHistoryOfASenderWithMostOfTheConnections() {
        assertThat(countAdmitted(20, () -> GOOD)).isEqualTo(20);
        assertThat(listAdmitted(0.8)).containsExactly("10.0.0.1", RELAY);
        assertThat(countAdmitted(30, this::createUnknownAddress)).isEqualTo(30);
        assertThat(listAdmitted(0.8)).containsExactly("10.0.0.1", GOOD, RELAY);
    }

    private void holdLoad(double load) {
        for (int step = 0; step < 100; step++) {
            nowNanos += 100_000_000;
            listAdmitted(load);
        }
    }

    private String createUnknownAddress() {
        return "2001:db8:1:%x::1".formatted(++unknownCount);
    }

    private long countAdmitted(int attemptCount, Supplier<String> addresses) {
        return Stream.generate(addresses)
                .limit(attemptCount)
                .map(this::openConnection)
                .filter(Optional::isPresent)
                .count();
    }

    private List<String> listAdmitted(double load) {
        source.setLoad(load);
        List<String> admitted = new ArrayList<>();
        for (String address : List.of(SPAM, "10.0.0.1", GOOD, RELAY)) {
            openConnection(address).ifPresent(permit -> {
                admitted.add(address);
                permit.releaseConnection();
            });
        }
        return admitted;
    }

    private boolean sendMessage(SenderAdmission.Permit permit) {
        boolean isAdmitted = permit.admitMessage(source.openSession(), 0) instanceof Admission.Admitted;
        if (isAdmitted) {
            permit.recordCommit();
        }
        return isAdmitted;
    }

    private Optional<SenderAdmission.Permit> openConnection(String address) {
        IpRange range = IpRange.parseRange(address);
        return admission.admitConnection(range.high(), range.low()) instanceof SenderAdmission.Permit permit
                ? Optional.of(permit)
                : Optional.empty();
    }
}
