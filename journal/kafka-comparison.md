# Comparing the example with Kafka

The target was twice the goodput of Kafka with fsync with a slow node and at 10x load, and no less without faults. Results
and method are in `docs/kafka-comparison.md`. The overload target was missed: 1.66x, 1.33x, 1.2x and 1.4x in four measurements.
The last three sections describe all but the first.

## Why overload shows no extra gain

Kafka has no admission control. A front end that accepts everything would have made every event late and given any ratio we
liked, so the Kafka front end refuses by consumer lag per partition. With that, neither system loses goodput under overload,
and the ratio stays the fault-free one. The variant without the lag limit was not measured. What remains different is the
median delay, 0.5 s against 8 to 17 s, and that the limit of 5,000 is configured. A lower limit would shorten Kafka's delay.

The fault-free advantage is the cost of fsync: turning it off in the running brokers raised Kafka's goodput by 82% and 92%.
Kafka syncs each partition's file; Stageflow shares one sync among streams and one among Raft groups.

## All runs

Events per second, in the order of execution within each cell. Set A ran Stageflow first, set B ran Kafka first. An asterisk marks the first calibration, at 10,000 and 80,000 offered.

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

## The second measurement

The guess was that refusals kept the overload ratio below 2. A profile at 110,000 offered events a second disproved it.

| Share of a node process's CPU time | |
|---|---|
| The hash, which Kafka's job runs too | 46% |
| Applying Raft entries | 10% |
| Decoding, routing and answering HTTP requests, eleven of twelve of them refused | 9% |
| JIT compiler | 6% |

Refusing before the body is parsed, with a cached response, took routing from 3.7% to 0.9%. The gain in goodput was below
the noise, and Kafka shares that front end. With the hash at half of the process, and the process at 55% to 72% of its
machine beside the network tunnel, twice Kafka's goodput would need a runtime that costs almost nothing.

All three ratios fell from the first measurement (1.7, 5 and 1.66) to 1.5, 2.4 and 1.3. On the new machines Stageflow's
fault-free goodput was 1.5 times the earlier one, and that of Kafka with fsync 1.8 times. Turning fsync off gained Kafka
only 20%, against over 80% before, so these hosts probably sync faster; that was not measured. Goodput fell from run to
run for both systems, which the alternation cancels: the three overload pairs give 1.33, 1.33 and 1.38.

## After the control layer and general graphs

Three more pairs of runs, now in `docs/kafka-comparison.md`, gave 1.8 without faults, 4.4 with a slow node and 1.2 under
overload. The overload pairs were 1.34, 1.36 and 1.20, so that target is missed again. The second measurement had these medians:

| Case | Stageflow | Kafka with fsync | Kafka without fsync |
|---|---|---|---|
| Fault-free | 13,315 | 9,142 | 11,006 |
| Slow node | 10,596 | 4,386 | 6,174 |
| Overload | 11,131 | 8,367 | 9,847 |

Both systems were slower on the new machines. The earlier build did not run on them, so its share of the difference is unknown.
In a 12 s profile of one overloaded node, the hash took 69% of the process, Raft entries 7%, HTTP 4% and the graph's edges 0.3%.
A runtime that cost nothing would gain a factor of 1.45, and reach 1.97 at best.

## Pausing reads after a refusal

The process profile hid the cost of packets: of an overloaded machine, the process had two thirds, and the kernel, the tunnel and the
hypervisor most of the rest. Each burst of a client cost a wake-up, a read and a write, only to be refused. A connection now reads nothing
for 100 ms after a refusal, so about five bursts share those.

A temporary build switched the pause on and off between runs of 32 s, on one warm cluster per system. Both systems use this front end.

| Events/s at 110,000 offered | Without the pause | With it |
|---|---|---|
| Stageflow | 6,534; 10,434; 10,441 | 12,160; 11,932; 12,535 |
| Kafka with fsync | 6,973; 8,597; 9,035 | 7,917; 10,014; 8,847 |
| Ratio of the medians | 1.2 | 1.4 |

The first run of each system was its first at that rate, and probably included compilation. The pause gains Stageflow 16%, and is kept.
Its price is that a request behind a refused one may wait 100 ms. The target of 2 stays out of reach, because the hash, which both
systems run, takes most of the CPU.

## Method of the published runs

In the first two rows of [the comparison](../docs/kafka-comparison.md) the systems alternated, each run on a new cluster; the third pair used other
machines. The overload row is from a third set of machines, with all runs of Stageflow on one cluster and then all of Kafka. After at least 120 s of warm-up load, each case lasts 32 s (40 s with a slow node), of which the first
quarter is not measured. Accounts follow Zipf(0.9) over a million, on 200 pipelined connections. Both systems use the
same HTTP front end and hash code, without TLS.

Kafka runs broker, front end and Streams in one JVM per node: 10 partitions, three replicas, two in sync, `acks=all`, a
100 ms linger, `exactly_once_v2` with 1 s commits, and an in-memory store. Its front end answers 429 for a partition that
lags by 5,000 events.
