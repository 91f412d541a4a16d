# Overload scenarios after the redesign

One run per row on noisy 8-core hosts, with three one-core nodes and the `inbound` mix unless stated. Runs read back one
mailbox in 40 and found no violation. The disks limited their length. The delivery p99 includes the IMAP probe, so it often
exceeds the highest sampled age of an undelivered message.

| Scenario | Commit | Peak/s | Share of peak | Delivery p99; oldest, s | Acknowledgment p99, ms | Other |
|---|---|---|---|---|---|---|
| `surge`, 2 min | `50611bc` | 2,493 | 92%; in bytes 157% | 1.6; 1.6 | 299 | **66% in the last 30 s**, at the index cap. Every attempt answered |
| `surge`, 3 min, 0.66 cores | After `843e4d7` | 993 | 106%; worst minute 96% | 1.8; 1.2 | 321 | The peak is too low: 9% of its CPU was compilation |
| `surge`, `corpus`, 150 s | `843e4d7` | 5,880 | 98%; **worst minute 73%** | 1.7; 1.5 | 274 | Every attempt answered |
| The same | `f49e393` | 5,079 | 124%; worst minute 101% | 1.8; 1.0 | 288 | The peak is too low: 8% of its CPU was compilation. Stopped before the read-back ended |
| Square wave, four steps of 15 s | `cf64fe8` | 1,592 | 109-168% | 1.4-1.9; 0.9 | 249-329 | Up in 1 s, down in 2 s. 27-60% of seconds within 10% of the mean |
| 100x, `corpus`, 1 min | `843e4d7` | 6,130 | 119% | 2.1; 1.9 | 688 | Steady after 5 s; 0.7% unanswered |
| 100x, 0.2 cores, 1 min | After `e6e3c37` | 170 | 91% | 18.6; 8.5 | 3,375 | Cold nodes, before the target delay was fixed; 52% unanswered |
| `storm`, 1 min, three runs | `843e4d7`, `50611bc` | 2,230-2,806 | 96-117% | 1.3-1.6; 1.4 | 219-280 | 94%, 97% and 94% of legitimate attempts accepted |
| `flood` at 3x | `cf64fe8` | 2,490 | 64% | 1.2; 0.6 | 249 | 94% of other attempts accepted |
| `flood` at 4x | `50611bc` | 3,410 | 52% | 1.7; 1.4 | 333 | 70% accepted |
| `stragglers --spam-share 0`, 8 x 0.4 cores | `50611bc` | 1,902 | CPU 84%, short pauses 71%, long pause 80% | 2.9-3.4; 3.9 | 315-544 | Own share 88-89%; fault-free phases had only 88-94% |
| `stragglers`, 8 x 0.5 cores | `4deb8a4` | 2,511 | 61%, 85%, 82%; in bytes 86%, 104%, 100% | 2.2-3.1; 4.8 | 261-362 | Own share 88-89% |
| One node at 10% CPU, load 80%, 10 x 0.5 cores | `b079c94` | 2,490 | 65%; fault-free 72% | 1.8; 2.8 | 259 on other nodes | 261 ms fault-free |

In another `stragglers` run with 0.4-core nodes, compilation took 34% of a healthy node during the slow-CPU phase. Such
nodes do not finish warming up within a run.

## A peer paused for 10 minutes

One of five nodes was stopped under 2,000 `corpus` messages/s, without CPU limits (`cf64fe8`). The others' anonymous memory
rose from 370 MiB to 710 MiB in six minutes and stayed there, with a heap limit of 512 MiB. There was no control run without
the pause. Delivery p99 stayed at 0.4 s, and goodput was back at the offered rate about 2 s after the node resumed.

## Draining the index

After a `corpus` surge of 170 s, a backlog of 755,000 deliveries was gone within 75 s, with half of peak offered. The run
later filled its disk and has no read-back. Goodput during the drain was only 44-78% of the offered rate. The sampled node
refused 40 connections in that phase, and the generator counts each one's messages as refused for up to 100 s. When those
refusals happened was not recorded. It was the generator, which opened new connections at the instant of the step. Since `1736b15`,
a backlog of 1,020,000 deliveries drained in 120 s with goodput at the offered rate.

## Where the CPU goes at the index cap

Shares of one node's CPU in 22 s profiles at `0d5a617`, in percent. Both surges had 73% of peak at the cap.

| Part | `inbound` peak | At the cap | `corpus` peak | At the cap |
|---|---|---|---|---|
| Accepting and refusing connections | 3.4 | 12.7 | 0.1 | 0.7 |
| TLS handshakes | 2.8 | 1.2 | 0 | 0 |
| SMTP sessions and decryption | 15.4 | 9.7 | 12.1 | 14.7 |
| Scoring | 9.2 | 9.4 | 8.0 | 3.8 |
| Log writes | 9.7 | 9.7 | 6.1 | 4.4 |
| Log reads | 2.6 | 3.2 | 3.9 | 2.7 |
| Index: analysis | 6.6 | 11.0 | 13.9 | 7.3 |
| Index: merges | 6.4 | 4.9 | 4.6 | 8.6 |
| Raft and deliveries | 8.4 | 6.4 | 12.2 | 11.8 |
| RocksDB compaction | 0.3 | 1.4 | 7.8 | 11.3 |
| JIT compiler | 10.7 | 4.9 | 5.3 | 12.5 |
| Garbage collection | 0.8 | 0.9 | 1.0 | 0.7 |
| The delivery probe's IMAP | 0 | 0.7 | 0 | 1.3 |
| Other, mostly compression and transport | 23.7 | 23.9 | 25.0 | 20.2 |

Handshakes, cold reads and garbage collection were wrong guesses. `inbound` lost to [its mix](sender-admission.md) and to the
kernel's refusal cost. `corpus` lost to [refusals at MAIL](smtp-refusal.md), [small ranges and idle time](deferred-scheduling.md).

## Runs on the way to the current figures

Three one-core nodes, one run each. Performance (`docs/performance.md` at 1be3fb0) has the final runs.

| Scenario | Commit | Peak/s | Before the cap | At the cap | Acknowledgment p99, ms | Other |
|---|---|---|---|---|---|---|
| `surge`, strict class order | Before `94c5728` | 2,647 | 98% | 60% | 258 | |
| `surge` | `56c7de7` | 2,455 | 129% | 95% | 290 | Filled its disk |
| `surge`, 32-core host | `ff01bde` | 4,455 | 86% | **78%** | 291 | Led to `1fde416` |
| `surge`, `corpus`, the same host | `ff01bde` | 9,996 | 100% | 80% | 183 | |
| `storm`, cap after 85 s | Before `94c5728` | 2,431 | 103% | **55%** | 218 | 93% of legitimate attempts accepted |
| `storm` | `6d89884` | 2,423 | 141% | | 210 | 99.7% |
| `flood` at 3x | Before `eb1994d` | 2,431 | | | 360 | 97.6% of other attempts; 99.5% of the legitimate ones |

Shares fell as the peak rose. Refusal costs about 20 µs whatever acceptance costs, so a storm's refusals grew to a quarter of
the CPU, and the final storms accepted 92-98%. A `flood` suffers in the same way, because a flooded mailbox is known only at RCPT.
With `corpus`, about 1,000 connections per node stayed open and got a 452 per message. Not tried: closing a connection whose
recipients are all flooded, and refusing its sender at connect for a while.

## After the changes from the model

Three alternating runs of four clusters side by side on 32 cores, with assumed peaks of 4,000/s (`corpus`: 8,900/s) and 45-55 s of
warm-up. The virtual CPUs waited 840-1,170 s for the host per 2,700 s of CPU time. The nodes thus had far less than the assumed peak, and only the
comparison means anything. The generator lagged in one storm and in at least four square waves. A timeout cut off most read-backs; the others found no violation.

| Case | `1c59045` | `6a6d1de` |
|---|---|---|
| `flood` at 12,000/s, 35 s: other attempts accepted | 55; 51; 55% | 59; 62; 63% |
| The same, legitimate attempts | 93; 89; 94% | 96; 92; 96% |
| `storm` at 40,000/s, 40 s: goodput | 1,096; 1,081; 1,303 | 817; 1,134; 1,018 |
| The same, legitimate attempts accepted | 45; 45; 54% | 33; 46; 41% |
| `corpus` square wave: goodput of the first step | 4,997; 5,115; 5,393 | 5,122; 5,034; 5,006 |
| The second step | 6,103; 6,011; 6,055 | **5,125; 5,204; 5,369** |
| Seconds of a step within 10% of its mean | 33-47% | 20-67% |
| First 40 s of a `bad-day`, 10 half-core nodes: goodput | 1,706; 1,586; 1,707 | **1,178; 1,413; 1,278** |

The commits differ in much besides admission. Both losses came with less CPU use, which suggests that the smaller allowance at the start of a surge
admits too few connections when the window is small at that moment. It came with `996f507` and was removed after these runs.

Without it, two clusters ran side by side on 8 cores, three times: `bench bad-day --nodes 4 --cgroup DIR --node-cores 0.5 --peak 900
--warm-up 30s --duration 40s --samples-per-second 5`. The JVMs were still compiling and the peak is assumed, so again only the
comparison counts. All six passed on 1 mailbox in 499.

| Figure | `1c59045` | `35bcffe` |
|---|---|---|
| Goodput/s | 213; 230; 211 | 306; 325; 333 |
| Delivery p99, s | 2.1; 4.5; 1.3 | 1.6; 3.5; 4.1 |
| Acknowledgment p99 on healthy nodes, ms | 291; 1,188; 383 | 506; 1,802; 514 |
| Slowest acknowledgment, with the slow node, s | 21; 9; 10 | 28; 30; 9 |

The build with the allowance did not run in this setup, so this does not prove that the allowance was the cause.

In a profile of three nodes, the delivery probe's 25 samples per second took about 7% of a node. The peak is measured without it, so
earlier shares of peak on three nodes are somewhat too low. These runs used 5 samples per second.
