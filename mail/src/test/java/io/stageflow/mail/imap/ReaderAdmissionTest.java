package io.stageflow.mail.imap;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.stageflow.control.admission.FairLifoQueue;
import io.stageflow.core.metrics.Metrics;
import io.stageflow.testsupport.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One core as a queue in simulated time. A command and a message each take 1 ms, and a session has 5 commands. */
class ReaderAdmissionTest {
    private static final int COMMANDS_PER_SESSION = 5;
    private static final int OPERATIONS_PER_COMMAND = 4;
    private static final int MEASURED_SECONDS = 10;

    /** Admission of mail refuses at this delay. */
    private static final int MAIL_DELAY_MILLIS = 30;

    private record Waiter(long deadlineMillis, CompletableFuture<Boolean> result) {}

    private final EmbeddedChannel timers = new EmbeddedChannel();
    private long nowMillis;
    private double coreLimit = 1;
    private int commandMillis = 1;
    private int messageMillis = 1;
    private final ReaderAdmission admission =
            new ReaderAdmission(100_000, () -> coreLimit, () -> nowMillis * 1_000_000, new Metrics());
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private long queuedMillis;
    private long foreignDelayMillis;
    private int messageCount;
    private int commandCount;
    private int sessionCount;
    private long loginMillis;
    private Supplier<String> sessionOwner = () -> "owner";
    private long commandWaitMillis;

    @BeforeEach
    void stopClock() {
        timers.freezeTime();
    }

    @Test
    void readersGetTheCpuThatMailLeaves() {
        runLoad(300, 1000, 0);
        assertThat(messageCount).isGreaterThan(290 * MEASURED_SECONDS);
        assertThat(commandCount).isGreaterThan(630 * MEASURED_SECONDS);
    }

    @Test
    void overloadedReadersAndMailGetHalfEach() {
        runLoad(1000, 1000, 0);
        assertThat(messageCount).isBetween(400 * MEASURED_SECONDS, 600 * MEASURED_SECONDS);
        assertThat(commandCount).isBetween(400 * MEASURED_SECONDS, 600 * MEASURED_SECONDS);
    }

    @Test
    void overloadOfMailDelaysNoSessionWithinTheShare() {
        runLoad(1000, 60, 0);
        assertThat(sessionCount).isEqualTo(60 * MEASURED_SECONDS);
        assertThat(admission.sessions.getWaitingCount()).isZero();
    }

    @Test
    void openSessionsAloneLeaveMailItsShare() {
        runLoad(400, 0, 3000);
        assertThat(messageCount).isGreaterThan(360 * MEASURED_SECONDS);
        assertThat(commandCount).isGreaterThan(500 * MEASURED_SECONDS);
    }

    @Test
    void busySessionsAllSlowDownAndNoneFails() {
        foreignDelayMillis = 500;
        for (int index = 0; index < 1000; index++) {
            repeatCommand("account" + index);
        }
        runLoad(0, 0, 0);
        assertThat(admission.commands.getWaitingCount()).isGreaterThan(900);
        assertThat(admission.commands.getRefusalCount()).isZero();
    }

    @Test
    void delayOfOtherWorkLeavesAMinimumRate() {
        foreignDelayMillis = 500;
        runLoad(0, 1000, 0);
        assertThat(sessionCount).isBetween(24 * MEASURED_SECONDS, 26 * MEASURED_SECONDS);
    }

    @Test
    void minimumRatesFollowTheCoreLimit() {
        coreLimit = 0.2;
        foreignDelayMillis = 500;
        runLoad(0, 1000, 1000);
        assertThat(sessionCount).isBetween(4 * MEASURED_SECONDS, 6 * MEASURED_SECONDS);
        assertThat(commandCount).isBetween(49 * MEASURED_SECONDS, 51 * MEASURED_SECONDS);
    }

    /** Before compilation, work takes twice the CPU. The minimum of a whole core would then take all of it. */
    @Test
    void morningPeakLeavesMailItsShareOfAColdQuarterCore() {
        coreLimit = 0.25;
        commandMillis = messageMillis = 8;
        runLoad(50, 130, 0);
        assertThat(messageCount).isGreaterThan(45 * MEASURED_SECONDS);
        assertThat(commandCount).isGreaterThan(50 * MEASURED_SECONDS);
        assertThat(queuedMillis).isLessThan(500);
    }

    /** A CPU quota delays every hand-off, so only the readers' share sets the rates. */
    @Test
    void peakIsRefusedAsSessionsAndNotAsCommands() {
        coreLimit = 0.25;
        foreignDelayMillis = 50;
        loginMillis = 700;
        runLoad(100, 130, 0);
        assertThat(sessionCount).isBetween(15 * MEASURED_SECONDS, 25 * MEASURED_SECONDS);
        assertThat(commandWaitMillis / commandCount).isLessThan(500);
        assertThat(admission.commands.getRefusalCount()).isZero();
    }

    @Test
    void slowLoginsDoNotHideAPeak() {
        coreLimit = 0.25;
        foreignDelayMillis = 50;
        loginMillis = 1500;
        runLoad(100, 130, 0);
        assertThat(commandWaitMillis / commandCount)
                .as("mean wait of a command")
                .isLessThan(500);
    }

    /** The queue of passwords tells other users from such a storm, and that of sessions cannot. */
    @Test
    void loginsThatWaitForAHashAreAdmittedWithinTheShare() {
        coreLimit = 0.5;
        foreignDelayMillis = 50;
        loginMillis = 60_000;
        runLoad(150, 80, 25);
        assertThat(sessionCount).isEqualTo(80 * MEASURED_SECONDS);
    }

    @Test
    void loginsThatWaitForAHashAreRefusedBeyondTheShare() {
        coreLimit = 0.5;
        foreignDelayMillis = 50;
        loginMillis = 60_000;
        runLoad(150, 1000, 25);
        assertThat(sessionCount).isBetween(80 * MEASURED_SECONDS, 200 * MEASURED_SECONDS);
    }

    /** Each of the storm's addresses connects ten times, and those of other users once. */
    @Test
    @ExpectedFailure(issue = "LS2", message = "admitted sessions of other users")
    void stormOfSlowHashesFromManyAddressesRefusesNoOtherUser() {
        coreLimit = 0.5;
        foreignDelayMillis = 50;
        loginMillis = 60_000;
        sessionOwner = () -> "storm" + nowMillis % 2500;
        List<Integer> admittedUsers = new ArrayList<>();
        for (int index = 0; index < 50; index++) {
            int user = index;
            runAfter(
                    10_000 + 97L * user,
                    () -> admitRequest(admission.sessions, "user" + user, () -> admittedUsers.add(user)));
        }
        runLoad(150, 200, 25);
        assertThat(admittedUsers).as("admitted sessions of other users").hasSize(50);
    }

    @Test
    void oneAddressLeavesHalfOfTheRateToOthers() {
        for (int index = 0; index < 10_000; index++) {
            var _ = admission.sessions.admitRequest("flood", timers.eventLoop());
        }
        List<CompletableFuture<Boolean>> others = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            others.add(admission.sessions.admitRequest("other" + index, timers.eventLoop()));
        }
        while (!others.stream().allMatch(CompletableFuture::isDone)) {
            advanceClock();
        }
        assertThat(admission.sessions.getWaitingCount()).isGreaterThan(9800);
    }

    /** Applies the rates per second, and counts after a start of 15 s. */
    private void runLoad(int messageRate, int sessionRate, int commandRate) {
        while (nowMillis < (15 + MEASURED_SECONDS) * 1000) {
            if (nowMillis == 15_000) {
                messageCount = commandCount = sessionCount = 0;
                commandWaitMillis = 0;
            }
            advanceClock();
            if (countArrivals(messageRate) > 0 && queuedMillis < MAIL_DELAY_MILLIS) {
                queuedMillis += messageMillis;
                messageCount++;
                admission.load.recordMessage();
            }
            for (long count = countArrivals(sessionRate); count > 0; count--) {
                admitRequest(admission.sessions, sessionOwner.get(), () -> {
                    sessionCount++;
                    startLogin();
                });
            }
            for (long count = countArrivals(commandRate); count > 0; count--) {
                admitRequest(admission.commands, this::runCommand);
            }
        }
    }

    private void startLogin() {
        long waitMillis = Math.min(loginMillis, FairLifoQueue.BURST_WAIT.toMillis());
        runAfter(waitMillis, () -> admission.recordSession(/* hasLoggedIn= */ waitMillis == loginMillis));
        runAfter(loginMillis, this::admitSessionCommands);
    }

    private void runAfter(long delayMillis, Runnable work) {
        if (delayMillis == 0) {
            work.run();
        } else {
            var _ = timers.eventLoop().schedule(work, delayMillis, TimeUnit.MILLISECONDS);
        }
    }

    private void admitSessionCommands() {
        for (int index = 0; index < COMMANDS_PER_SESSION; index++) {
            admitRequest(admission.commands, this::runCommand);
        }
    }

    private void repeatCommand(String owner) {
        admitRequest(admission.commands, owner, () -> {
            runCommand();
            var _ = timers.eventLoop().schedule(() -> repeatCommand(owner), 1, TimeUnit.MILLISECONDS);
        });
    }

    private long countArrivals(int ratePerSecond) {
        return nowMillis * ratePerSecond / 1000 - (nowMillis - 1) * ratePerSecond / 1000;
    }

    private void admitRequest(PacedQueue queue, Runnable work) {
        admitRequest(queue, "owner", work);
    }

    private void admitRequest(PacedQueue queue, String owner, Runnable work) {
        CompletableFuture<Boolean> result = queue.admitRequest(owner, timers.eventLoop());
        waiters.add(new Waiter(nowMillis + ReaderAdmission.TIMEOUT.toMillis(), result));
        var _ = result.thenAccept(isAdmitted -> {
            if (isAdmitted) {
                work.run();
            }
        });
    }

    private void runCommand() {
        admission.commands.recordStart();
        for (int index = 0; index < OPERATIONS_PER_COMMAND; index++) {
            admission.load.recordOperation();
        }
        admission.load.recordHandOff((queuedMillis + foreignDelayMillis) * 1_000_000);
        queuedMillis += commandMillis;
        commandCount++;
    }

    private void advanceClock() {
        nowMillis++;
        commandWaitMillis += admission.commands.getWaitingCount();
        queuedMillis = Math.max(0, queuedMillis - 1);
        timers.advanceTimeBy(1, TimeUnit.MILLISECONDS);
        timers.runScheduledPendingTasks();
        while (!waiters.isEmpty() && waiters.element().deadlineMillis() <= nowMillis) {
            waiters.remove().result().complete(false);
        }
    }
}
