# A starved node does its irreplaceable work first

## Problem

In `bad-day`, two members of one copyset get a tenth of their CPU. Accepted mail waited 48 s on 16 nodes, 49 s on 300 and 202 s on 1,000.
[Nice values](cpu-starved-nodes.md) and [windows](bug-slow-copyset-starves-mail.md) had been tuned twice. A profile of b4d3e84c with 25 ms of CPU per second showed why that could not suffice:

| Work of the slow node | Share |
|---|---|
| Refusing SMTP connections | 20-30% |
| JIT compilers | 15-24% |
| Applying entries, **before their successors can be acknowledged** | 15% |
| Heartbeats and gossip that it received | 5-7% |
| Storing and acknowledging entries, which is all that a commit needs from it | **2-3%** |

Its groups with a healthy majority competed with the three that needed it, so those committed almost nothing for the whole fault.

## Design

| Part | Decision | Rejected |
|---|---|---|
| Detection | A late event loop, and less than a quarter of the CPU of the median partner. The CPU meter's thread decides, because the first iteration of the loop takes 2-3 s | The delay alone: it also marks a cold or overloaded node, and shedding removes it. The node's own history: lowering all quotas would starve all nodes |
| Backlog | Committed entries stay in the WAL, with 8 bytes of memory each. MicroRaft and the recovery probe see the committed position, so neither knows of the lag | A lag in memory: 150 KB/s per quarter core would reach the old generation, whose collection takes such a node 10 s. A state transfer afterwards: a needed follower cannot drop entries. Withholding the commit index from MicroRaft: it bounds uncommitted entries |
| Its bound | 256 segments, a third of the erasure period, or free disk space. Then two entries are applied per new one, oldest first | Two per entry of the *same* group: the quiet groups kept their segments (9 instead of at most 6 in `StarvedFollowerTest`) |
| Pace | A pause of the square of a slice's elapsed time, divided by 10 ms | A share of the wall clock: under a quota, throttled time counts as work |
| Groups that do not need it | One request per second and no query checks. The follower stays current, so it can replace the healthy one after 0.6 s | Doing that for every slow follower: a member behind a slow network fell off the leader's log (`RaftRecoveryTest`) |
| Leadership | It sends the missing entries and the trigger in one write, and steps down. A healthy leader whose followers both go silent waits 5 s, if it hears most of its partners | A transfer needs three iterations of the slow loop |
| Other nodes | Heartbeats spread the slow nodes' ids. Replaceable requests get an error while the loop is behind | A flag in responses: at 1,000 nodes, nearly every request comes from a node that has not asked before |

`FollowerBudget`, the leaders' byte credits and `AcceptBackoff` are deleted. `ThreadPriorities` stays, because a JVM offers no way to pause its compilers.
Healthy followers now also acknowledge first, but apply in the next task. Larger batches there were not tried.

## What each step gained

Twelve quarter-core nodes on three CPUs, 9,000 offered messages/s of which 85% were spam, data on tmpfs, a busy host. Each cell is one episode of 22-30 s; the first meets cold code.

| Build, cumulative | Oldest message, s | Afterwards, s |
|---|---|---|
| b4d3e84c | 29; 31, still rising at the end | |
| Detection, backlog, spared followers, cheap refusals | 16.5; 14.2 | 1-2 |
| Replaceable requests, abdication, short heartbeats, gossip | 15.9; 7.2 | 2 |

The rest is `bench bad-day` on 16 nodes, 30-70 s, one run each. Only the first measured its peak, and none is valid.

| Build, cumulative | Cores per node | Oldest, s | Unanswered on slow nodes | IMAP p99, ms |
|---|---|---|---|---|
| Abdication to the right member, one series of requests, a quota read first | 0.25 | 7.7 | 96% | 2,007 |
| Partition credits, and the event loop at nice -12 | 0.25 | 4.9; 5.2 | 97%; 88% | 954; 770 |
| Fewer ticks | 0.375 | 4.0 | 82% | 598 |
| No yield in the accept loop | 0.375 | 4.5 | 12% | 532 |

The host's speed changed by a factor of two between and within these runs, with up to 16% steal time, so goodput says nothing: the first run had 44% of its peak,
and the last had 1,250 messages/s per used core against 810 in the one before. A surge without slow nodes had an IMAP p99 of 457 ms on quarter cores.
With twelve nodes of 0.4 cores at 28,000 offered messages/s, the last build had 3.9, 7.6 and 3.5 s.

## The onset

A trace showed iterations of 2-3 s, then 1.5 s, then 1 s, and an election needs four. In a first episode, 30% of the loop's time loaded classes, linked lambdas and deoptimized.

- A leader abdicated to the *other* starved member, which had neither reported that nor become suspected. That group waited 13 s. The target is now the member with the most recent heartbeats,
  both get the entries, and a starved member ignores the trigger while a healthy one could win.
- Each answer to a retransmission started another series of requests, so a slow follower got every entry twice. It now gets one retransmission per 2 s.
- A starved voter that had granted a pre-vote held off the entries of that very candidate, which had won meanwhile. That cost 3 s in one trace.
- With the event loop at nice -12, the CPU meter got a sixteenth of the node, and one detection took 3.3 s. It now has the loop's priority.
- Not built: campaigning without a pre-vote, since the vote is read in the same iteration as after an abdication; loading classes at the start, which would save a tenth of the loop's time.

## A quota is enforced at the kernel's tick

A test program had 1 ms per 40 ms, with `CONFIG_HZ=250`. One thread slept 20 ms and worked 0.3 ms, beside one that never slept.

| The other thread | Its share while both run | Delay of a wake-up: mean; maximum, ms |
|---|---|---|
| None | | 1; 19 |
| `SCHED_IDLE` | 3% | 73; 258 |
| Nice 19 | 3% | 71; 140 |
| Nice 19 with a slice of 0.1 ms | 3% | 128; 218 |

Whenever the event loop sleeps, a compiler runs until the next tick, and the process pays for those 4 ms with four periods. No priority prevents that, and it bounds the latency of a commit or query that needs such a node.
`SCHED_IDLE` is no better than nice 19 here; it was kept because it leaves no nice value to restore.

The accept loop first called `sched_yield` after every eight sockets, so as not to overrun the quota. That gave the CPU to the compiler: the loop got 1.4 ms/s, and the idle threads 11.
Reading the thread's CPU clock also makes the kernel check the quota, and the loop then got 9 ms/s.

## What stands in the way

- **Replies.** A refusal costs 14 µs with warm caches. Ten times a peak of 820 messages/s per core brings 4,500 connections/s per core, which is 6.3% of that core, and the node has 10%. Its timers, heartbeats and
  entries take 12-15 ms/s at any size. By that count a starved quarter-core node cannot answer everyone, and one of half a core barely can. Closing the listener would cost nothing, but a reset is no reply.
- **IMAP.** A linearizable read needs one answer of a starved follower, and a command two wake-ups. Only a clock lease would avoid that (I8).
- `/status` costs 3 ms, so one poll per second takes an eighth of such a node. It was not cached, because that would hide the age of the node's own mail.

## False alarms

| Observation | Change |
|---|---|
| A stall of the host starved a healthy node for 3 s | A measured shortage must last 0.55 s. A quota counts at once |
| On a host without idle time, a node that was paused for 200 ms of every 400 became starved: there, what a node can get is measured as what it used | The event loop must wait in a run queue, or for the hypervisor, for half of the time |
| By reading: on such a host, a node that had shed its work always seemed to need all that it got | Only the used share of a quota, a late loop or a backlog prolong starvation |
| By reading: a replica that awaits a partner after a restart applied nothing, so a backlog of one entry kept every later segment | A short backlog stays cached, and a long one is applied without a member |

## Other scenarios

One run each, on tmpfs and the same host. None is valid.

| Scenario | Result |
|---|---|
| `zone-outage`, nine half-core nodes, 1,500 messages/s, one survivor at 10% for 45 s; before and after the last two changes of the onset | 82.2% and 82.4% accepted. The generator sends a sixth to the starved node, so that is 98.6% and 98.9% of the rest. Unanswered there: 0% and 1.4%. IMAP p99 391 and 281 ms. The oldest message reached 10.9 and 9.0 s at the onset, and stayed below 1 s afterwards. Which mail that was is not known |
| The same, hit by a stall of the host 3 s before the fault | 60%, and 15 s. The stall had made the partner slow, so the leader did not abdicate; it now does |
| `stragglers`, five nodes of 0.4 cores, 30 s per phase | 1,942, 1,709 and 1,637 messages/s, between peaks of 2,415 and 2,946: 80%, 71% and 68% of the first. **That is a miss.** The fault-free seconds before the last phase were as slow, so the host is a part of it. In the first 15 s of the slow CPU, the index was still not fully deferred ([KB7](bug-backlog-drains-during-refusals.md)) |
| A busy neighbor instead of a quota, with 30 times the node's CPU shares | Starved after 5 s, with the meter still at nice 0. No message was older than 0.4 s in samples 3 s apart. It served again 4 s after the neighbor ended |

## Pauses

A node that was paused for 2 s of every 3 never had its cause in two consecutive ticks. Two pauses of a second within 10 s now make it slow, as does a delay above 20 ms on a lightly loaded node.
Of three real nodes at 40 messages/s, the paused one was slow and led nothing at every sample from the third second, for both patterns, and no other node was ever marked.

## The index of a hot partition

On 300 nodes, the busiest partition's index was 146 s behind at the peak, and later reported items of 750 s that the verdict had not seen. Two mechanisms were found by reading, and reproduced in
`DeferredRunnerTest`. **Neither is confirmed as the cause at that size.**

| Mechanism | Before | Change |
|---|---|---|
| A leader deferred all its ranges while it refused mail, and the leader of a hot partition refuses before the others | The age was 55 s after 55 s | Its partners process them, if three in four of those have CPU. The age stays below 5 s |
| One refused update or late poll removed a member's coverage. Results that only it had, as after two slow members, became a backlog of their full age. With two such members, the age was reported as 0 | 60 s after a refusal of 1 s | Coverage counts until two polls in a row fail |

## A process that is mostly paused

A node that is paused for 450 ms of every 500 was slow, but never starved: its CPU is idle during the pauses, so it seemed to have all of it. While its event loop is late, the CPU meter now sleeps in steps of 10 ms
for 200 ms. What exceeds those sleeps and its wait for a CPU was a pause, and scales the available CPU. One long pause is over before that probe starts, and a node that runs for a third of the time stays merely slow.

| Case, one run each | Result |
|---|---|
| Cold simulation, 50 nodes, oldest request per 10 s | 10.5; 12.8; 2.9 s before, and 10.5; 10.8; 3.3 s now. **That misses 10 s.** 300 nodes were not repeated |
| Nine real nodes of 0.44 cores in an overload, two members of a copyset paused for 450 ms of 500 | Both starved after about 3 s, and served again 2 s after the end. The oldest message was 5.1 s at the onset, and 1-2 s afterwards. IMAP p99 was 848 ms. No control run |
| The same at half of peak, one node paused for 2 s of every 3 | 95.7% accepted, where its own share is 89%. The oldest message was 2.9 s, IMAP p99 56 ms |

## Rows that are still missed

Nine nodes of 0.44 cores with data on tmpfs, single episodes of 15-20 s. "With a balancer" means that the generator avoided the starved node, as the agent check tells a balancer to. `bench` does not do that.

| Case | Without a balancer | With one | What stands in the way |
|---|---|---|---|
| A zone down and one survivor at 10%: accepted share | 82.5%; delivery at most 3.2 s | 96.2%; 2.7 s | A sixth of the senders connect to the starved node. The others accepted everything. IMAP p99 was 837 and 611 ms |
| A flood of one mailbox and a slow node: other legitimate mail accepted | 90.7%; oldest message 2.0 s | 97.4%; 2.4 s | A ninth goes to the starved node. The rest is probably senders without a history, who share their class with the flood's (T27) |

**Unanswered attempts on starved nodes** ranged from 3% to 51% between runs, with the speed of the host and the age of the JVM. In ms/s, of a quota of 44, with 26-48% unanswered:

| Event loop | Accept thread | Compilers, at `SCHED_IDLE` | Others |
|---|---|---|---|
| 12-17 | 10-15 | 6-12 | About 8 |

Answering everyone would have taken the accept thread about 20 ms/s, so it needs the compilers' share too. They get it although they have the lowest priority; why is not established.
Polling every 10 ms instead of 100 left 35-44% unanswered, and also never yielding to a late loop 37-48%, against 26-44%. Neither was kept. The second had a lower IMAP p99, 358-459 ms against 459-555.

### `stragglers` fails, and summaries are not shown to be the cause

The first explanation was this. Healthy nodes get 1.2 times their peak. They used to absorb that by postponing the index. With [summaries](summaries.md) most of that work is done at once, so they refuse instead. They refuse spam first, which costs less than
half of an average message, so the count of messages falls by more than the CPU that was missing. Shares of the first peak, one run each. Only the last is valid, with peaks of 3,517 and 3,823, and it failed:

| Build | Nodes | Slow CPU | Short pauses | Long pause | Required | Spam among the accepted |
|---|---|---|---|---|---|---|
| Before summaries | 5 x 0.4 cores | 85% | 89% | 95% | 80%; 78% | 43%; 42%; 47% |
| | 6 x 0.33 | 84% | 90% | 96% | 83%; 81% | 44%; 39%; 47% |
| 977875be, on another machine and a disk | 5 x 0.4 | 73% | 73% | 62% | 80%; 78% | 43%; 34%; 28% |
| A few commits later, on the first machine | 16 x 0.25 | 90% | 98% | 85% | 92% | 42%; 40%; 36% |

The builds differ in much else, and an ablation did not confirm it. Two clusters of 97c636c5 ran side by side, each 5 x 0.4 cores on tmpfs, once. Both were invalid, with a second peak 13% above the first:

| | First peak | Slow CPU | Short pauses | Long pause |
|---|---|---|---|---|
| With summaries | 1,844 | 1,690 (92%) | 1,602 (87%) | 1,581 (86%) |
| `disabled_mechanisms=summaries` | 1,720 | 1,603 (93%) | 1,497 (87%) | 1,456 (85%) |

So the 62-73% on another machine and a real disk remain unexplained.

Three nodes of 0.33 cores ran `surge` and `storm` for 40 s each, side by side. 977875be passed both in a valid run; the run of 38ef07e6 was invalid. In the storm, goodput fell from 1,116 to 876 a second, and the mail with a
good history that was accepted at once from 100% to 98.3%.

### The bad day on 16 quarter-core nodes

| Build; machine | Peaks | Goodput in the overload | Unanswered on healthy nodes | IMAP p99, ms | Oldest, s |
|---|---|---|---|---|---|
| With summaries and the new priorities; Xeon | 2,936 | 2,907 | 0.04% | 561 | 5.6 |
| Also the whole heap and overload batching; Xeon | 4,091 | 3,239 | 0 | 354 | 4.1 |
| 977875be; EPYC | 2,563; 3,422 | 1,915 | 0 | 499.7 | 5.2 |
| c5814c27; Xeon, tmpfs; 922 legitimate messages/s per core | 2,777; 4,218 | 3,812 | 0 | 465 | 5.0 |
| The same again; 927 | 2,626; 3,350 | 3,925 | 0.03% | 528 | 5.1 |

**No run is valid**: the first two were ended before their second peak. In the third, the compilers took 12% of the first peak and 5% of the second. Its goodput was 64% of the mean peak, where a valid run needs 71%.
In the last two they took 8-11% and 3-4%, and the host took 5-7% of the first peak and nothing of the second.

### A halt at the onset

One node halted with "No value present" 0.4 s after it became starved. Its stack was lost. By reading, `RangeScheduler` selected a range's processor twice and required the second selection to find one, although
a partner can become suspected in between. The first selection is now the fallback. No test reproduces it.

## The missed rows, measured again

[`stragglers`](stragglers.md) has its own entry.

### The storm's loss is the index, and it is all spam

Three nodes of 0.33 cores, side by side on an EPYC machine, storms of 60 s, one run each. All are invalid, with second peaks 22-57% above the first.

| Pair | Build | Goodput | Spam among it | Indexed per message | Good history accepted at once |
|---|---|---|---|---|---|
| 1 | 38ef07e6 | 1,087 | 77% | 0 | 100% |
| 1 | c5814c27 | 781 | 66% | 1.27 | 100% |
| 2 | With `disabled_mechanisms=summaries` | 1,535 | 83% | 0 | 100% |
| 2 | Without that | 1,139 | 73% | 1.27 | 100% |

Summaries alone reproduce the ratio: 0.74 against 0.72. The older build postponed the whole index of a storm, and filled that CPU with spam. The new one keeps mail searchable, and still exceeds its first peak by 30% or more, so nothing was changed.
The 98.3% did not recur. An ablation of the other mechanisms was void: it freed space by punching holes into old segments, and the nodes spent up to a third of their CPU on reading the log.

### The bad day on 16 nodes

EPYC, data on tmpfs, overloads of 60-90 s, other clusters beside it. **Still no run is valid**, for [the same reasons](stragglers.md#why-the-runs-are-invalid).

| Cores; heap, MiB | Peaks | Goodput | Legitimate per core | IMAP p99, ms | Unanswered on healthy nodes | Failures |
|---|---|---|---|---|---|---|
| 0.25; 768 | 2,669; 3,906 | 2,280 | 558 | 528 | 0 | IMAP |
| 0.4; 768 | 5,235; 5,931 | 5,052 | 659 | 393 | 0.06% | Unanswered |
| 0.4; 1,024 | 3,508; 4,739 | 3,050 | 427 | 365 | 0 | None |

On one machine the generator opens at most 937 connections to each of 16 nodes, which the second run's load fills in half a second. Earlier, [that limit](thread-priorities.md#the-first-full-collection) turned a pause of the collector into
unanswered attempts; the cause was not logged this time. With two nodes per generator, the limit is 7,500.

### A flood and a zone, each with a starved node

Nine nodes of 0.33 cores on tmpfs, single windows of 20-35 s, on a host whose speed changed by half between windows.

| Case | Legitimate mail accepted at once: without a balancer | With one | Slowest sampled delivery, s |
|---|---|---|---|
| 1,000 messages/s, and 5,000 to one mailbox | 83.4% | 99.5% | 2.7 |
| 1,400, and 10,000 to one mailbox | 90.2% | 100% | 2.3 |
| 1,400 with a zone down | 69.8% | 87.9% | 8.5; 5.5 |

**The flood's row holds only behind a balancer.** Without one, no design can meet it or the zone's: a node with a tenth of its CPU gets a ninth or a sixth of the senders. If it spent all of that on mail, about 91% and 86% would be accepted.
A sending server that gets 421 as the greeting tries the domain's next address, which the generator does not. Spam sources still lose to the flood (T27): 87% of all other mail was accepted in the second row, with a balancer.

The last row was above half of peak, since the survivors accepted only 69% of all mail before the fault. It shows that a starved survivor then limits its partitions: 50 to 290 recipients a second were refused for that.
