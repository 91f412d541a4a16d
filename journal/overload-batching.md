# Larger batches in a lasting overload

## Problem

On 100 half-core nodes on separate machines, a message cost twice as much CPU as on one machine. Each node accepted 290 a second, with 6.7 thread switches, 1.5 writes to peers and 0.14 syncs of the log per message.
The limits left room: IMAP's p99 was 204 ms of 500, and that of acknowledgments 279 ms of 1,000.

Variants ran there on one of each machine's two nodes:

| Variant | Accepted |
|---|---|
| Cycles of 30 ms | +9% ± 4% |
| `SCHED_BATCH` | +3.5% ± 2.6%, with 16% fewer thread switches |
| Appends every 120 ms | **-26%**, at 7% less CPU: the admission window took the linger for load |

## Design

| Change | Rule | Reason |
|---|---|---|
| Cycles of up to 25 ms | Half a cycle plus the loop's own delay stays within 20 ms | Quarter-core nodes already have an IMAP p99 of 400 ms with cycles of 10 ms, because they wait for the CPU. They keep those |
| Appends every 120 ms | The window's target grows by the added 80 ms | A multiple of 40 ms keeps the appends of all nodes aligned. [Waiting messages](waiting-at-mail.md) enter just after an append, and so wait for the whole interval |
| `SCHED_BATCH` | Always, for every thread without a [raised priority](thread-priorities.md) | Nobody waits for the moment at which such a thread starts |

The first two start after 2 s of overload on a cycling node, and end 2 s after it. A burst, or a peak without refusals, keeps the short waits.

## On one machine

Eight half-core nodes, two of them slow, data on tmpfs; four alternating windows of 5 s per row. The rule for cycles was still 25 ms less the delay, which gave 15 ms.

| Cumulative | Accepted/s | Switches; log syncs per message | Acknowledgment p99, ms | IMAP median; p99, ms |
|---|---|---|---|---|
| None | 4,654 | 1.51; 0.067 | 204 | 43; 199 |
| `SCHED_BATCH` | 4,248 | 1.55; 0.069 | 206 | 46; 203 |
| Appends | 4,578 | 1.39; 0.056 | 241 | 44; 238 |
| Cycles | 4,300 | 1.41; 0.056 | 258 | 58; 199 |

**None of them gains here**, within a scatter of 10%. These nodes accept 750 messages a second, so their batches reach the limit of 1 MiB anyway, and their fsyncs are free. The changes rest on the measurement above,
and the longer append interval with its corrected target only on a calculation: about 3%. `disabled_mechanisms=overload_batching` measures the first two.
