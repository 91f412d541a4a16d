package io.stageflow.control.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FairShareLimiterTest {
    private final FairShareLimiter<String> limiter = new FairShareLimiter<>(100, 2, 50);

    @Test
    void busyOwnersLeaveTheBaseShareOfOthers() {
        assertThat(Stream.of("a", "b", "c").map(this::acquireAll)).containsExactly(50L, 29L, 2L);
        assertThat(limiter.getWaitingCount()).isZero();
    }

    @Test
    void servesWaitingOwnersRoundRobin() {
        FairShareLimiter<String> mutex = new FairShareLimiter<>(1, 0, 1);
        var first = mutex.acquire("first", 1).join();
        List<String> order = new ArrayList<>();
        for (String owner : List.of("a", "a", "a", "b", "b", "c")) {
            mutex.acquire(owner, 1).thenAccept(lease -> {
                order.add(owner);
                lease.close();
            });
        }
        first.close();
        assertThat(order).containsExactly("a", "b", "c", "a", "b", "a");
    }

    @Test
    void smallRequestPassesBurstThatWaitsForOtherBursts() {
        var held = limiter.acquire("a", 50).join();
        var burst = limiter.acquire("b", 40);
        assertThat(limiter.acquire("c", 2)).isCompleted();
        assertThat(burst).isNotDone();
        held.shrinkTo(35);
        assertThat(burst).isCompleted();
    }

    @Test
    void smallRequestsDoNotStarveBurst() {
        var leases = Stream.iterate(0, index -> index + 1)
                .limit(50)
                .map(index -> limiter.acquire("small" + index, 2).join())
                .toList();
        var burst = limiter.acquire("large", 10);
        var later = limiter.acquire("later", 2);
        leases.subList(0, 5).forEach(lease -> lease.close());
        assertThat(burst).isCompleted();
        assertThat(later).isNotDone();
    }

    @Test
    void ownerAtItsMaximumDelaysNoOtherOwner() {
        var oversized = limiter.acquire("a", 1000).join();
        var cancelled = limiter.acquire("a", 1);
        assertThat(limiter.isExhausted()).isFalse();
        assertThat(limiter.acquire("b", 20)).isCompleted();
        cancelled.cancel(false);
        oversized.close();
        oversized.close();
        assertThat(limiter.getUsedAmount()).isEqualTo(20);
    }

    @Test
    void grantsEveryRandomRequestWithinTheCapacity() {
        Random random = new Random(1);
        List<CompletableFuture<?>> requests = new ArrayList<>();
        List<FairShareLimiter<String>.Lease> leases = new ArrayList<>();
        while (requests.size() < 5000 || !leases.isEmpty()) {
            if (requests.size() < 5000 && random.nextBoolean()) {
                requests.add(limiter.acquire("owner" + random.nextInt(8), 1L << random.nextInt(7))
                        .thenAccept(leases::add));
                var lease = limiter.tryAcquire("owner" + random.nextInt(8), 1L << random.nextInt(7));
                if (lease != null) {
                    leases.add(lease);
                }
            } else if (!leases.isEmpty()) {
                leases.remove(random.nextInt(leases.size())).close();
            }
            assertThat(limiter.getUsedAmount()).isBetween(0L, 100L);
        }
        assertThat(requests).allMatch(CompletableFuture::isDone);
        assertThat(limiter.getUsedAmount()).isZero();
    }

    private long acquireAll(String owner) {
        return Stream.generate(() -> limiter.tryAcquire(owner, 1))
                .takeWhile(Objects::nonNull)
                .count();
    }
}
