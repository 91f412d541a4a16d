# Controllers against fixed values

The batch and concurrency controllers should come within 10% of the best fixed values. One `StageRunner` ran on real
threads and four cores, with a closed loop of items. For the fixed values, a copy of each controller returned a constant.
Items per second; medians of three 2 s runs for the CPU-bound stages, and 16 s runs for the one that waits.

| Stage | Controllers | Fixed batch size | Fixed concurrency | Share of the best |
|---|---|---|---|---|
| About 2 µs of CPU | 1,636,000 | 1: 93,000; 16: 1,135,000; 128: 1,520,000; 1,024: 1,694,000 | 2: 885,000; 3: 1,318,000; 8: 1,639,000 | 97% |
| About 65 µs of CPU | 58,100 | 1: 34,800; 16: 55,400; 128: 61,400; 1,024: 59,900 | 2: 30,700; 3: 44,600; 8: 57,100 | 95% |
| Waits 200 ms for a service with 100 slots | 489 | | 50: 248; 100: 500; 150: 499; 400: 498 | 98% |

The two values were varied one at a time, with the other left to its controller.

Repeated at `30d4e5f` on two cores of a shared host: medians of seven alternating 1.2 s runs, and two runs for the stage that waits.

| Stage | Controllers | Fixed batch size | Fixed concurrency | Share of the best |
|---|---|---|---|---|
| About 2 µs of CPU | 888,000 | 16: 381,000; 128: 742,000; 1,024: 886,000 | 1: 459,000; 4: 865,000 | 100% |
| About 70 µs of CPU | 27,500 | 16: 28,200; 128: 29,500; 1,024: 29,200 | 1: 14,700; 4: 27,900 | 93% |
| Waits 200 ms | 492 | | 150: 500 | 98% |

An earlier attempt at a load average of 37 gave 105%, 86% and 97%, with runs spread over 20% either way.

## Failures of an item

A failure does not count if the stage was unavailable during the attempt, and overlapping attempts of a blocking stage count
once. An outage interrupts a node's oldest item, and each one that throws `ServiceCrashException`. A node repeats such items one at a time,
and one more concurrently for each that succeeds, until the next interruption. After its second interruption, an item runs without the others.
At its third interruption, an item is taken for the cause, and takes the fallback.

A body that is lost or reclaimed counts as a failure; one whose holders
do not answer does not. A request that a takeover has finished gets no further attempt.
