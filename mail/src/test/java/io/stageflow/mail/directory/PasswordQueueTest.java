package io.stageflow.mail.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PasswordQueueTest {
    private final ArrayDeque<Runnable> threadTasks = new ArrayDeque<>();
    private final List<String> checkedNames = new ArrayList<>();
    private long nowNanos;
    private final PasswordQueue queue = new PasswordQueue(threadTasks::add, 1, () -> nowNanos);

    @Test
    void runsNoCancelledCheck() {
        submitCheck("a", "first", 1).cancel(false);
        CompletableFuture<Boolean> second = submitCheck("a", "second", 1);
        assertThat(queue.getWaitingCount()).isOne();

        threadTasks.remove().run();

        assertThat(second).isCompletedWithValue(true);
        assertThat(checkedNames).containsExactly("second");
    }

    @Test
    void fullClassRefusesAtOnceAndRecoversWhenItsClientsLeave() {
        List<CompletableFuture<Boolean>> checks = IntStream.range(0, PasswordQueue.CLASS_CAPACITY)
                .mapToObj(_ -> submitCheck("a", "storm", 1))
                .toList();
        assertThat(submitCheck("a", "refused", 1).exceptionNow()).isInstanceOf(RejectedExecutionException.class);

        checks.forEach(check -> check.cancel(false));
        submitCheck("a", "later", 1);
        threadTasks.remove().run();

        assertThat(checkedNames).containsExactly("later");
    }

    @Test
    void cheapChecksWaitForOneExpensiveCheck() {
        IntStream.range(0, 100).forEach(_ -> submitCheck("bcrypt", "expensive", 80));
        IntStream.range(0, 20).forEach(_ -> submitCheck("sha", "cheap", 2));

        threadTasks.remove().run();

        assertThat(checkedNames.lastIndexOf("cheap")).isEqualTo(20);
        assertThat(checkedNames).hasSize(120);
    }

    @Test
    void failedCheckLeavesItsThreadUsable() {
        CompletableFuture<Boolean> failed = queue.submitCheck("a", () -> {
            throw new IllegalStateException();
        });
        threadTasks.remove().run();
        submitCheck("a", "later", 1);
        threadTasks.remove().run();

        assertThat(failed).isCompletedExceptionally();
        assertThat(checkedNames).containsExactly("later");
    }

    @Test
    void costClassHasTheParametersAndNoSalt() {
        assertThat(Stream.of(
                                "$2y$10$saltdigest",
                                "$6$salt$digest",
                                "$6$rounds=9000$salt$digest",
                                "$argon2id$v=19$m=4096,t=3,p=1$salt$digest",
                                "*")
                        .map(PasswordHashes::getCostClass))
                .containsExactly("$2y$10", "$6", "$6$rounds=9000", "$argon2id$v=19$m=4096,t=3,p=1", "");
    }

    private CompletableFuture<Boolean> submitCheck(String costClass, String name, long durationMillis) {
        return queue.submitCheck(costClass, () -> {
            nowNanos += durationMillis * 1_000_000;
            return checkedNames.add(name);
        });
    }
}
