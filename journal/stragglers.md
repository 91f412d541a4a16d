# Where `stragglers` loses its goodput (KB7, open)

## Problem

Two runs had [missed](irreplaceable-work-first.md#stragglers-fails-and-summaries-are-not-shown-to-be-the-cause): 62-73% of peak on five nodes in an invalid one, and 85-98% on 16 in a valid one.
The candidates were idle CPU, a higher cost per message, and the slow node's part of the load.

## What the verdict allows

Senders pick nodes at random, so the slow node gets 1/N of 1.2 times peak. It refuses that, and its retries replace other mail a minute later. A healthy node thus gets 1.2 times its peak with or without the fault, and must accept:

| Nodes | Beside a slow CPU | Beside a paused node |
|---|---|---|
| 5 | **100% of its peak** | 97.5% |
| 16 | 98.5% | 97.9% |

On five nodes the tolerance of two points is exactly the tenth that a starved node is expected to accept, and does not.

A saturated node refuses spam first, and by [the limit's costs](where-the-time-goes.md#the-limit) spam costs half of an average message. So 1% of CPU for anything else costs about 2% of the count.

## Runs

32-core EPYC virtual machines with three to five clusters side by side, phases of 30-45 s, builds from c5814c27 to 036f4471. `--external-fault none` adds a control: the same load without a fault.
Shares are of the first peak. **No run is valid, so none is a pass.**

| Nodes; data | Peaks | Control | Slow CPU | Short pauses | Long pause |
|---|---|---|---|---|---|
| 5 x 0.4 cores; disk | 1,252; timed out | | 85% | 98% | 88% |
| tmpfs | 1,216; timed out | | 85% | 94% | 89% |
| tmpfs, lower JIT thresholds | 1,624; 2,485 | 114% | 90% | 93% | 93% |
| Disk | 1,524; 1,840 | | 94% | 97% | 90% |
| Disk | 1,509; 2,190 | | 93% | 96% | 90% |
| Disk | 1,085; 1,798 | | 87% | 85% | 97% |
| Disk | 1,086; 1,651 | | 88% | 86% | 99% |
| 16 x 0.25; disk, lower JIT thresholds | 2,603; timed out | 110% | 99% | 107% | 111% |

The first peak is too low in these runs, so the control is the better reference. Against it, five nodes had 79%, 82% and 82%, where 80%, 78% and 78% are required, and 16 had 90%, 97% and 101%, where 92% is.
**Pauses cost the node's share. A slow CPU cost one and two points more than the verdict allows**, in one run per size.

| On the healthy nodes, from samples of their metrics and threads | |
|---|---|
| Connections of senders with a good history that they refused | Under one a second in every phase. Nearly all refusals were of spam sources |
| Accepted per node, against the control | 99%, 103% and 102% on five nodes; 95%, 101% and 104% on 16 |
| CPU per message, against the control | 3-5% more beside a slow CPU, and up to 3% less beside a paused node |
| Unused quota | 6-13% in the fault phases, and 9-14% at the peak |
| C2 compiler, of 400 ms/s | 10 in the control and 23 beside a slow CPU, on five nodes. The fault takes new branches |
| RocksDB compaction, of 400 ms/s | 13-25 in the long pause of every five-node run, and under 10 at the peaks |

The compaction alone is worth 6-12% of the count in that phase. It is probably the first one of level 0, which nodes that started together reach together; whether the pause advances it is not established.
**The 62-73% did not recur.** That run was on a disk. If bytes had been its limit, refusing spam would have freed nothing, which fits its 28% of spam. That is a guess.

## Designs that were not built

| Design | Why not |
|---|---|
| No summaries in a slight overload, which defers the whole index | It frees about a tenth of the CPU, and builds before summaries passed. But all of that would go to spam, and legitimate mail would be indexed later at three times the cost. The peak is a slight overload for half of its time, so it could fall |
| Spool summaries to disk, and invert them later | No such waste, but the gain is still spam. It needs asynchronous reads in the scheduler and in searches |
| Postpone compactions while refusing | It moves work out of the measured phase, and nothing charges for it |
| Let spam wait for the unused quota | It raises the peak as much as the goodput |

## Why the runs are invalid

| Cause | Evidence | Attempt |
|---|---|---|
| Small nodes compile for ten minutes | Compilers took 7-12% of most first peaks, and 3-6% of the second | A fifth of the tier 4 thresholds: 5% on five nodes, still 9-11% on smaller ones. Not adopted |
| A virtual machine pays for the first use of each page | The log's write thread on tmpfs took 35 ms/s in the first peak, and 12 in the second | Filling and freeing all memory first: 11 ms/s in the first peak. The peaks of a 16-node bad day then differed by 12% instead of 38%, though on larger nodes |
| Neighbours end, and the host's load changes | The CPUs waited for the host for 1% to 24% of their running time | Busy loops in place of finished clusters, but that run had the noisiest host |

A valid run of such small nodes needs a quiet machine of its own and a warm-up of five minutes or more. Judging the phases against a control beside them, instead of two peaks ten minutes apart, would need less. The verdict is unchanged.

## On separate machines

Question, written before the runs. Every run above was invalid because clusters shared a host. With one half-core node per machine and a warm-up of five minutes, are the runs valid, and do `stragglers` on 5 and 16 nodes and `bad-day` on 16 pass?

2d5f7d1f with `--node-cores 0.5 --heap-mib 1024 --warm-up 5m`, on two-core AMD EPYC virtual machines. All eight clusters ran at once, and steal was at most 1.4%. Five of the six `stragglers` runs were valid, so the method holds.

| Nodes | Peaks | Slow CPU | Short pauses | Long pause | Verdict |
|---|---|---|---|---|---|
| 5: required | | 80% | 78% | 78% | |
| 5 | 2,463; 2,610 | 82.7% | 85.5% | 87.7% | Passed |
| 5 | 2,455; 2,412 | 88.3% | 93.3% | 80.9% | Passed |
| 5 | 2,730; 2,432 | 76% | 74% | 69% | Invalid: the peak fell by 12% |
| 16: required | | 92.4% | 91.8% | 91.8% | |
| 16 | 6,775; 7,207 | 96.4% | 97.8% | 93.6% | Passed |
| 16 | 6,965; 7,171 | **90.2%** | 94.9% | 96.0% | Failed |
| 16 | 6,855; 7,200 | **86.9%** | **90.5%** | 97.7% | Failed |

A slow CPU thus costs from less than its share to seven points more, and runs differ by ten points. Accepted mail waited at most about 6 s in these phases.

`bad-day` on 16 nodes, with an overload of 5 minutes, **passed in its one valid run**: 833 legitimate messages/s per core, an oldest message of 6.1 s and an IMAP p99 of 360 ms. The other run had 773, 5.4 s and 440 ms, but its peaks differed by 11%.
The slow nodes left 66% and 75% of their attempts without a reply.

### After the allowance for idle CPU time

e55979d0, with the same commands on other machines of that kind. `surge` and `storm` ran beside them for 5 minutes on five nodes, once each, since admission had changed.

| Nodes | Peaks | Slow CPU | Short pauses | Long pause | Verdict |
|---|---|---|---|---|---|
| 5 | 2,650; 2,528 | **75.6%** | **77.8%** | 78.5% | Failed |
| 5 | 2,301; 2,659 | | | | Invalid |
| 5 | 1,865; 2,356 | | | | Invalid |
| 16 | 7,536; 7,925 | 103% | 104% | 93.1% | Passed |
| 16 | 7,289; 7,579 | 99.7% | 107% | 102% | Passed |
| 16 | 6,046; 7,634 | | | | Invalid |

| Scenario | Verdict | Figures |
|---|---|---|
| `bad-day`, 16 nodes | Passed | 848 legitimate messages/s per core; oldest message 4.8 s; IMAP p99 313 ms; 79% without a reply on the slow nodes |
| `surge` | Passed | 99% of peak, and 81% in the worst minute; delivery p99 1.6 s |
| `storm` | Passed | 105% in the worst minute; 98.2% of the mail with a good history accepted at once |

Over both builds, two of three valid runs passed on five nodes, and three of five on 16. The builds changed places between the sizes, so these runs show no effect of the allowance: the machines' speed varies by more than the verdict's two points.

The failed run also reported a delivery p99 above 30 s, and every run with a slow node has a few samples of 60 s. In that run they came from the probe: with one node per machine, the slow node's generator can ask only that node, which refuses new IMAP sessions.
The nodes' oldest message was 4.8 s, and the check found the sampled messages. The probe should ask other machines.
