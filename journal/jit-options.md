# JIT compiler options

## Problem

Minutes after its start, a one-core node in a surge still spent 7-12% of its CPU in the C2 compiler, in bursts of up to
24%. Overload takes branches that ordinary load does not, and each one recompiles a large inlined method.

## Options

Six one-core nodes of one cluster, two per option, took 1,200 messages/s with one surge of 30 s. Mean CPU seconds per node
over the first 265 s of one run:

| Options | Compiler | Everything else |
|---|---|---|
| Defaults | 59 | 158 |
| `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` | 57 | 165 |
| `-XX:FreqInlineSize=100 -XX:InlineSmallCode=1000` | 32 | 173 |

Compiling untaken branches saved no compilation and made the code 5% slower. Less inlining halves the compiler's work,
but the code seemed 10% slower. [A later comparison](#less-inlining) did not confirm that. The lowest priority for the compiler thread was
rejected on paper: a saturated node would then stay in slow code. It has [nice 4](threads-and-batches.md#acknowledgment-latency-at-half-of-peak).

A compilation log of one `inbound` run shows no loop of deoptimizations. From 120 to 220 s after its start, a node had 43
of them and 494 compilations by C2, falling from 7 to 4 per second: methods that run once per batch reach their threshold late.

## Less inlining

On half-core nodes with a warm-up of 70 s, the compilers took 24% of a surge. The comparison above had mixed options in one
cluster, where work moves to the node with spare CPU. These runs use [separate clusters side by side](cpu-per-message.md#clusters-side-by-side), once each.

| Run | Options | Compiler seconds per node, from 30 s | Other CPU per message in the last four 30 s periods, µs |
|---|---|---|---|
| 75% spam, 360 s | Defaults | 64 | 1,435; 1,311; 1,516; 1,313 |
| | `FreqInlineSize=100`, `InlineSmallCode=1000` (chosen) | 33 | 1,393; 1,340; 1,533; 1,339 |
| `inbound`, 300 s | As chosen | 27 | 1,290; 1,415; 1,579; 1,509 |
| | `FreqInlineSize=50`, `InlineSmallCode=500`, `MaxInlineLevel=9` | 18 | 1,389; 1,415; 1,682; 1,544 |
| | As chosen, without uncommon traps | 29 | 1,419; 1,439; 1,753; 1,564 |

Without traps, scoring is 30% slower. With a directive that reserved C2 for parsing, scoring and the index, the event loop used a
third more CPU per message, on a saturated host. After five minutes with the chosen options, 4% of the samples are in C1's or interpreted code.
In minute 4 of a `bad-day` on 40 machines, the compilers took 3.2%; that run's warm-up also exempted them from the quota.

## A restarted node

A restarted node should reach 80% of its warm rate within 30 s. No option met that reliably on one core. C2 needs 35-55 CPU
seconds and gets a fifth to a quarter of a saturated core. Methods wait for it in tier 3, where C1's code also collects profiles and is slow.

The first runs started three one-core nodes together, at 7,000 offered messages/s and with an earlier admission controller.
Goodput per second of the cluster; each row is one run on different machines:

| Options | 0-10 s | 10-25 s | 25-40 s | 40-70 s | 70-125 s | 125-175 s |
|---|---|---|---|---|---|---|
| Defaults | 180 | 268 | 872 | 934 | 835 | 1,627 |
| The same | 108 | 77 | 538 | 922 | 954 | 1,084 |
| C1 only (`TieredStopAtLevel=1`) | 393 | 2,221 | 2,198 | 1,677 | 1,912 | 1,050 |
| The same | 323 | 1,067 | 2,094 | 2,260 | 1,753 | 1,275 |
| `Tier3DelayOn=1`, `Tier3DelayOff=0`, `Tier4LoadFeedback=1000` | 240 | 627 | 972 | 1,077 | 1,048 | 875 |
| The same with `Tier3DelayOn=0`, `Tier2InvokeNotifyFreqLog=14` | 221 | 177 | 944 | 1,311 | 1,855 | 1,568 |
| The same with 17 | 185 | 420 | 1,180 | 1,206 | 1,016 | 1,347 |
| Tier 4 thresholds about 7 times as high | 219 | 583 | 1,078 | 1,470 | 1,694 | 2,104 |

From 10 to 30 s, C2 had 19-25% of the CPU and C1 6-12%.

The later runs restarted one node, pinned to one core, beside two warm nodes that shared four cores. It alone was offered 4,000
messages/s (`bench load --spam-share 0.92`). Legitimate mail is admitted first and is larger, so goodput exaggerates differences in speed.
Cells give the goodput 25-35 s / 65-75 s after the process started, from one run unless they have a count.

| Options | Machine A | B | C | D |
|---|---|---|---|---|
| Warm: on one core after 80 s on five | 2,310 (2 runs) | 2,770 (3) | 2,250 (2) | |
| Defaults, alternating with the next row | 775 / 1,059 (3) | 837 / 1,803 (2) | | |
| Delayed profiling | 1,197 / 1,413 (2) | 1,588 / 2,567 (3) | | |
| Defaults, first trial | 366 / 650 | 850 / 1,719 | 739 / 797 | 636 / 429 |
| Delayed profiling, first trial | 1,218 / 1,235 | 1,613 / 1,653 | | |
| C1 only | 1,154 / 1,687 | 1,862 / 1,892 | 1,846 / 2,557 | |
| Tier 4 thresholds 7 times as high | | | 712 / 1,408 | 904 / 8 |
| Less inlining | | | 365 / 2,134 | |
| `TypeProfileLevel=0` | | | 1,262 / 912 | |
| Compilers at nice 0 | | 591 / 666 | | |
| AOT cache with method profiles | 649 / 840 | 877 / 621 | 895 / 867 | |
| AOT cache, compilers at nice 0 (B) or 10 (D) | | 510 / 1,087 | | 193 / 188 |
| AOT cache, all `C1Profile` options off | 583 / 864 | 1,328 / 1,175 | | |
| AOT cache, C1 only | 1,315 / 1,345 | | | |
| AOT cache, delayed profiling | 1,075 / 1,463 | | | |
| The same, compilers at nice 8 | 427 / 1,476 | | 484 / 1,512 | |

Delayed profiling is `Tier3DelayOn=0`, `Tier3DelayOff=0`, `Tier2InvokeNotifyFreqLog=16` and `Tier2BackedgeNotifyFreqLog=19`.
While C2 has a queue, new methods go to tier 2, which only counts calls and loops. They can leave it once per 65,536 calls.
At 30 s the node has 52-57% of its warm rate instead of 30-34%. Single runs overlap: 585-2,516/s against 538-1,086/s.

The AOT cache (99 MB, trained by 110 s of the same load) was expected to win. It holds no compiled code, so C2 has the same work.
A nice value applies to both compilers, so a higher one also prolongs interpretation. Compiler directives were not tried.

### What delayed profiling costs

Six one-core nodes of one cluster, three per option, started together and took 3,600 messages/s. Mean CPU seconds per node
and minute in one run, with the defaults / with delayed profiling:

| Minute | Process | Compilers | Event loop |
|---|---|---|---|
| 1 | 57.9 / 57.1 | 17.3 / 15.7 | 27.7 / 26.5 |
| 2 | 59.5 / 57.2 | 16.7 / 10.2 | 28.4 / 30.5 |
| 3 | 58.9 / 55.0 | 16.5 / 6.8 | 27.0 / 31.0 |
| 4 | 54.9 / 53.1 | 11.1 / 2.1 | 28.0 / 32.6 |
| 5 | 49.9 / 51.8 | 5.2 / 2.1 | 28.6 / 32.4 |
| 6 | 51.4 / 51.8 | 3.9 / 1.8 | 30.1 / 32.7 |
| 7 | 46.8 / 47.1 | 3.0 / 2.6 | 27.7 / 29.6 |
| 8 | 45.8 / 49.1 | 1.9 / 2.7 | 28.2 / 30.7 |

The event loop used up to 16% more CPU, probably because methods that run once per batch reach C2 later. `bench peak` on three one-core
nodes gave 678/s per core without the options and 662 with them, in one run each on the same machines. Multi-core nodes were not compared.

Nodes run for months, so the options stay off, as a comment in `bin/node.options`. They should become the default if a run of an
hour shows that the gap closes.

### Restarts with less inlining

The method of the later runs, with 5,000 `corpus` messages/s offered. The warm rate was 3,395/s. Each option ran twice, in turn, on one machine.

| Goodput per second after the process started | 10-15 s | 15-25 s | 25-35 s | 35-45 s |
|---|---|---|---|---|
| Defaults | 8; 0 | 545; 150 | 347; 323 | 949; 745 |
| AOT cache | 93; 58 | 718; 518 | 1,525; 1,223 | 1,690; 2,061 |
| Delayed profiling | 58; 212 | 265; 858 | 1,089; 1,774 | 1,580; 2,402 |
| Both | 501; 443 | 1,300; 1,203 | 2,122; 1,899 | 2,725; 2,793 |

At 30 s that is 10%, 36-45%, 32-52% and 56-63% of the warm rate, so the target is missed. With both, 80% comes at 40 s.
Unlike before, the cache helps. It was recorded by a node in its first 45 s under this load. It fits one build and JDK, so it is
[an operator's option](../docs/operations.md#restart-a-node). Side by side, delayed profiling still cost 6-11% more CPU in minutes 2 to 5, and stays off.

Another series alternated the JDK's inlining limits with the new ones, at a warm rate of 2,634/s. At 30 s the JDK's gave 842 and 442/s, and
the new ones 799 and 1,227/s. A single earlier pair gave 1,070 and 666/s, of 3,123. The defaults thus range from 10% to 47%, and
the effect of less inlining on a restart is within that spread.

No compiler option can meet the target alone, because the node is not ready for 13 s. A profile of its first 30 s:

| Work | Share | Change |
|---|---|---|
| Compilers | 34% | |
| Replay of the Raft log | 17% | None. Smaller segments would flush RocksDB more often for ever |
| Loading the certificate: Bouncy Castle and BoringSSL | 6% | None |
| Building the model of every subcommand | 5% | Only the one that runs is built: `node drain --help` takes 1.6-1.7 CPU seconds instead of 2.8-3.3 |
| Class loading and linking, partly within the above | 13% | The AOT cache |
