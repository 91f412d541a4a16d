# Idle CPU time on nodes that refuse mail

## Problem

The time table of the overload on 300 nodes had 10.8% as "waiting or the tunnel". One-core nodes at the peak refused 6-11% of the mail with 5-9% of their CPU idle.

On the 138 machines without a slow node, the CPU of the two half-core nodes spent the overload as follows:

| Share of that CPU | Mean | 10th; 90th percentile |
|---|---|---|
| The nodes' processes (median) | 87% | 85; 89 |
| Soft interrupts, which include the machines' network tunnel | 5.2% | 5.0; 5.5 |
| Steal | 1.7% | 0.3; 3.0 |
| **Idle** | **4.5%** | 2.6; 6.1 |
| Waiting for the disk | 0.2% | 0.1; 0.3 |

So less than half of the 11% is idle. The latency target limits admission there: 83 requests were in flight at 371 a second, or 220 ms of a target of 232, while the event loop's delay was at half its limit.
Most of that time is the append interval and the way to the second copy, so little of it is a queue for the CPU. Faster machines were idler (correlation 0.68).

At the peak the mean latency was only 88 ms of a target of 134, and yet the nodes were overloaded for 47% of the time. I take that for bursts that fill the window, with gaps between them; it was not traced.

## Options

Three one-core nodes at the peak, data on tmpfs, on a busy host. The variants alternated in one run, with three windows of 15 s each. The generator's controller needs longer than that, so only the last three columns mean much.

| Variant | Accepted/s per core | Refused | Overloaded | Utilization |
|---|---|---|---|---|
| As built | 1,026; 1,298; 1,770 | 11% | 47% | 83% |
| **A target that is 100 ms longer** | 1,515; 2,086; 2,031 | 1% | 6% | 96% |
| Summarized index ranges do not wait in an overload | 1,127; 1,789; 1,448 | 19% | 66% | 90% |
| The same at nice 10 | 1,342; 1,308; 1,271 | 6% | 45% | 91% |

A constant longer target [fails three tests](multi-core-nodes.md) of cold nodes, steps and floods. `IdleCpuAllowance` adds up to 100 ms only while a node refuses with over 2% of its CPU idle, in steps of 25 ms per 2 s.
That alone still failed two tests: beside a flood 97.6% of the other mail was accepted, and in a storm on a slowing CPU 97.1% of the good mail, of 99%. The longer queue of low priority takes the room of the higher ones.
The allowance therefore ends when a node refuses more requests than it completes. All those tests pass unchanged.

## The peak

`bench peak --nodes 3 --pin --heap-mib 1024 --warm-up 40s --duration 20s --check-one-in 997`, data on tmpfs, four clusters side by side on 32 CPUs of an EPYC virtual machine. The variants exchanged their CPUs in the second run.

| Run | Messages/s without | With | Ratio | Utilization without; with | Steal |
|---|---|---|---|---|---|
| 1 | 1,276; 1,101 | 1,654; 1,676 | Void | 80%; 91% | 16-24% without, 11-12% with |
| 2 | 2,445; 3,039 | 2,942; 2,782 | 1.04 | 96%; 98% | 0% |
| 3 | 2,760; 2,756 | 2,988; 3,052 | 1.09 | 92%; 96% | 1% |

**The gain is about 7%, which is less than the range of the clusters without it.** Utilization rose by 3 points. The compilers still took 11-27% of the CPU. In runs 2 and 3, the p99 of acknowledgments went from 317-421 to 239-481 ms, and that of IMAP from 187-231 to 161-231.
[Six-core nodes](multi-core-nodes.md#the-allowance-for-idle-cpu-time-on-six-cores) gain nothing measurable, and acknowledge later. `disabled_mechanisms=idle_cpu_allowance` turns it off.

## A heavy overload

Four half-core nodes on two CPUs at 18,000 attempts/s, on a disk, beside those clusters. Each cell is the mean of two windows of 8 s, in runs 1, 2 and 3. The nodes were still compiling, and run 2 doubled its rate meanwhile.

| Variant | Accepted/s per core | Utilization | IMAP commands over 200 ms |
|---|---|---|---|
| As built | 268; 729; 680 | 96; 94; 92% | 16; 7; 5% |
| A target that is 100 ms longer | 274; 1,054; 763 | 94; 99; 95% | 28; 11; 12% |
| Idle time does not shorten the cycles | 283; 577; 605 | 93; 90; 88% | 18; 8; 9% |
| Both | 306; 1,043; 800 | 94; 99; 93% | 26; 11; 13% |
| Neighbours append 60 ms apart | 278; 620; 583 | 97; 95; 91% | 12; 7; 8% |

Only the longer target gains, and it doubles the slow IMAP commands: a node that uses its whole quota is throttled more often. On 300 nodes IMAP's p99 was then 420 of 500 ms.
I expected that the aligned appends make both nodes of a CPU idle at the same time. Shifting them changed nothing.

A second measurement had eight such clusters, four at a time, with 90 s of warm-up, 15,000 attempts/s and no steal. Each variant had three windows of 9 s per cluster, of which the last 6 s count.

| Target | Accepted/s per core: mean (range) | Utilization | IMAP commands: mean; over 200 ms | Acknowledgment p99 |
|---|---|---|---|---|
| As built | 777 (723-875) | 91% | 67 ms; 3.5% | 449 ms |
| 50 ms longer | 854 (812-928): +10% | 92% | 78 ms; 5.1% | 505 ms |
| 100 ms longer | 892 (803-990): +15% | 94% | 86 ms; 7.8% | 574 ms |

Seven of the eight clusters gained with either. The gain exceeds that of the utilization, presumably through larger batches. **It may be overstated**: a connection lasts longer than a window, so none of them is a steady state.

A later run on 300 nodes had an IMAP p99 of 324 ms and 5.8% of idle time, so 48ae5ff0 gave a heavy overload 50 ms. The measurement above is of a constant extension, not of this rule.

| Rule | `ClosedLoopTest` |
|---|---|
| `IdleCpuAllowance` stays whenever high priorities are refused | A storm on a slowing CPU accepts 83% of the good mail, because the allowance outlasts the slow second |
| 50 ms while appends are rare and the cutoff's base is above 1 | The same test has 97.9% |
| After 3 s of such a base, at once or over 6 s, until 3 s after it | The square wave fails, and with the gradual rise for two of six lengths of its warm-up. A surge found the large window of the previous one empty, and its burst of connections made the cutoff overshoot |
| **The same, and none once the base is below 1** | Passes. The square wave passes for ten of ten lengths, and for nine without the allowance |

In that run the base was below 1 in 0.4% of the samples, by an estimate from the gauges, so the allowance should apply for most of an overload.

**On 300 nodes it gained nothing, and e55979d0 took it out again.** Goodput was 103,564/s with it, and 105,316 before and 101,093 afterwards without it, on the same machines. IMAP's p99 rose from 352 to 446 ms,
and that of acknowledgments from 463 to 541. The windows of 9 s had presumably measured a queue that was filling.

## One-core nodes on separate machines

`bench peak --nodes 3 --node-cores 1 --heap-mib 1024 --warm-up 3m --duration 45s` on two-core virtual machines and their disks. Three clusters ran both builds in turn under one generator. All six runs passed.

| First build | b4d3e84c: per core; µs per message | e55979d0 | Ratio |
|---|---|---|---|
| e55979d0 | 762; 1,190 | 963; 898 | 1.26 |
| b4d3e84c | 937; 938 | 1,095; 771 | 1.17 |
| e55979d0 | 752; 1,192 | 916; 950 | 1.22 |

The target of 1.6 is missed. A message would have to cost a quarter less, and [no part of the profile](jvm-options-screening.md) is that large.
