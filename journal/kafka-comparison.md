# Comparing the example with Kafka

The target was twice the goodput of Kafka with fsync with a slow node and at 10x load, and no less without faults. Results
and method are in `docs/kafka-comparison.md`. The overload target was missed: 1.66x.

## Why overload shows no extra gain

Kafka has no admission control. A front end that accepts everything would have made every event late and given any ratio we
liked, so the Kafka front end refuses by consumer lag per partition. With that, neither system loses goodput under overload,
and the ratio stays the fault-free one. The variant without the lag limit was not measured. What remains different is the
median delay, 0.5 s against 8 to 17 s, and that the limit of 5,000 is configured. A lower limit would shorten Kafka's delay.

The fault-free advantage is the cost of fsync: turning it off in the running brokers raised Kafka's goodput by 82% and 92%.
Kafka syncs each partition's file; Stageflow shares one sync among streams and one among Raft groups.

## All runs

Events per second, in the order of execution within each cell. Set A ran Stageflow first, set B ran Kafka first. The
documentation shows the last run of each cell. An asterisk marks the first calibration, at 10,000 and 80,000 offered.

| Case | Stageflow A | Stageflow B | Kafka fsync A | Kafka fsync B | No fsync A | No fsync B |
|---|---|---|---|---|---|---|
| First 60 s, 30,000 offered | 1,648 | 4,481 | 1,882 | 701 | | |
| Fault-free | 8,097\*, 8,664 | 8,674 | 3,316, 5,302 | 3,659\*, 4,182, 4,753 | 9,626 | 9,132 |
| Overload | 10,586\*, 9,489 | 9,282 | 5,550, 5,678 | 4,926\*, 5,679, 5,593 | 10,846 | 9,537 |
| Slow node | 6,484 | 7,384 | 952 | 224 | 3,505 | 4,048 |

There are two final runs per cell instead of three, because the machines were available for 20 minutes.

## Wrong guesses and open questions

- 60 s of warm-up was expected to suffice. After 70 s of load the JIT compiler still used 16% to 22% of a core in both
  systems. Kafka's fault-free goodput was still rising in its last runs, and the runs without fsync came later still, so the
  fault-free ratio may be somewhat lower on fully warm JVMs.
- Stageflow under overload from a cold start delivered only 19% and 52% of its warm rate in the first minute. The first run
  had `partition_behind` refusals, which stopped later. The cause was not isolated.
- Both systems accept more under overload than at 13,750 offered. For Stageflow, the guess is that the client's bursts leave
  the window partly empty; a sampled node was 14% idle.
- With a slow node, Stageflow kept 75% and 85% of its fault-free goodput; the remaining capacity is 82%.
