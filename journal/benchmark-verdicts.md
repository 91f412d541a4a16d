# A benchmark that can fail

## Problem

`bench` passed runs at 78% of peak, because it checked only the history and the delivery p99. Its senders were 2,000 good
addresses that retried after a second, nobody read mail, and runs on separate machines had no measured peak at all.

## Separate machines

Each machine needs its own generator, because only loopback gives a process many source addresses. The peak search is a
feedback loop over the whole cluster's index backlog.

| Option | Outcome |
|---|---|
| Fixed load steps, merged afterwards | What the large runs did. The peak is only as fine as the steps, and the overload rate must be guessed |
| Each generator steers by its own node's backlog | Rejected on paper. That backlog follows the cluster's rate, not the node's intake, so the generators diverge |
| One generator with PROXY headers | Rejected on paper. Refusals then cost a read more, and 300 nodes need more than one machine's load |
| Chosen: all generators run the same scenario, and combine each measurement before they use it | `GeneratorGroup`. Scenarios and verdicts exist once |

## Retries

A retry is its own connection from the same address. Adding retries to the schedule would raise the offered rate, and
letting them fill any connection would shift the mix toward whoever is refused. Each kind of sender therefore keeps a
balance of messages. Retries go to a random node, which is the harder case for a server that remembers refusals.

## Postponed mailbox writes

No metric counts them, and the first release has to be measured too. The benchmark forces them from outside, with a
subscription change. The first control was a second change of the same mailbox, which gave 227 µs per message on the
release. That was a wrong guess: the second change finds the mailbox cached, so the difference also charged the reads that
any first command has. The control is now the same change in mailboxes without mail.

## Four deliveries that the probe did not see

In a storm on 300 machines with the first release, 4 of 21,770 sampled deliveries were unseen for 40 s or more, three of them
until the timeout of 60 s. Twelve nodes were stopped for 90 ms of every 100, and one was killed. **The cause is not established.**
The four were not read back, and that probe did not record whether a poll failed or found the message absent.

| Attempt to reproduce it: that release on 10 machines, one run each | Result |
|---|---|
| `carabao-day`: one node at 10% of its CPU, one killed | No probe timed out. The run was stopped during its read-back |
| The original generator and faults, with a shorter warm-up: two stopped nodes, one killed | 602 samples in the storm, 24 of them on the stopped nodes. The slowest took 2.3 s. The read-back of one mailbox in 997 passed |

| Hypothesis | Evidence |
|---|---|
| The mailboxes were large, and the probe fetched every header (the first guess) | Ruled out by calculation. The probe skips the busiest eighth of the 40 million mailboxes. The next one expects 2.8 of the run's 80.7 million messages |
| Each generator polled only through its own node, which was down | Possible for one or two. The killed node was away for 27 s here (15 s, and 12 s to start), but at one sample per second few are pending at a kill. Here none was |
| Its own node was too slow to answer | Possible, and not reproduced. Every hedged poll went to that same node, and a starved node's [greeting took up to 13 s](cpu-starved-nodes.md#reads-through-a-slow-node) |
| The mailbox's partition had two faulty members, and its queries timed out | Possible, and not tested |
| Delivery itself was late | Unlikely: the four writers reported nothing undelivered for more than 8.2 s |
| The messages were lost | Not excluded for the three. At that rate, about 14 of the 98,956 deliveries that were read back would have been missing, and none was |

A probe that times out now prints the result of its last poll, and its mailbox is always read back, so a loss would fail the run.

## Peaks that agree, and the price of the backlog

Most runs on half-core nodes were invalid, with a second peak 11-26% above the first. The JIT compiler was exempt from the CPU limit only
on whole cores.

| Five half-core nodes, one run each | Compiler's share in the two peaks | Second peak against the first |
|---|---|---|
| Each quota grows by its compiler's use during the search; 120 s of warm-up | 7.8%; 4.4% | +16% |
| The same with [less inlining](jit-options.md) and 270 s of warm-up | 4.1%; 1.0% | -2% |

The exemption alone was expected to suffice, and did not: methods that run once per batch reach the compiler's thresholds only after minutes.
The two changes of the second row were not separated. The controller also lowered its rate after every second with few arrivals; it now
compares accepted with offered mail.

The index backlog was charged at the cost per byte of the short drain after the first peak, which includes lingering and idle CPU. In one
run that came to 474 core-seconds, although the whole recovery used 300. The charge is now the recovery's CPU time, less what its new mail
would cost at peak. That is still an upper bound, and it applies to every build.

A large run costs too much to repeat, so several scenarios can share one warm-up and one pair of peaks. The generators form a tree, and go
on without one that has stopped.

Readers used to search for one of four words, which would flatter a cache of answers. They now draw from 12,000, without the 60 most common.
