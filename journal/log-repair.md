# Repair and restart of the message log

## Repair rate

Repair paused for nine times the duration of each 1 MiB step. On five 2-core machines at 1,400 messages/s it copied
352 MB in 129 s (2.7 MB/s). The likely cause is that a step's duration under load is mostly queueing at low priority.
Steps of 8-16 MiB were considered, but a node repairs about eight pairs at once, and their steps would overflow the write
queue that live appends share. The pause was then capped at 250 ms or the step's duration, whichever is longer.

To measure with warm nodes, one of five 2-core machines was killed under load and declared lost about a minute later.
Goodput is compared with the four survivors' before the declaration. Each row is one run.

| Pacing | Load | Copied | Goodput |
|---|---|---|---|
| That cap; one request per step instead of one per 16 records | `corpus`, saturated, 6.6 million stored | 18 MB/s; 3.4 MB/s on one target after the load ended | 3,600/s; about 2,050 for 100 s; then 3,200 |
| By load | `corpus`, 4,850/s, 1.5 million stored | 1.2 GB in 63 s | Down to 540/s, and back over 90 s. An earlier run was alike |
| By load | `inbound`, 1,600/s, 45% of the cores | 2.85 GB in 129 s, or 22 MB/s | 3.5% lower overall; 24% lower in the first 20 s |

- In the first row the log was not the main cost. The partitions' state transfers paused only as long as each chunk took,
  and on their target RocksDB compaction rose from 8% to 20% of the CPU and the JIT compiler from 6% to 19%. Later the
  retraction sweeper took 10%. The generator fell behind its schedule in that run, so the benchmark marked it invalid.
- Pacing by load: repair pauses as long as the step took, plus up to 19 times that (500 ms at most) when either node is
  saturated. A saturated move target adds 400 ms per state chunk. The first row's case has not been repeated with it, so
  its gain under saturation is not established.
- In the second row, a latency spike of 3 s at the map change made each node shed about 90 long-lived connections. The
  nodes counted 57,000 refusals and the generator about 400,000, so most of the loss is probably the messages that those
  connections had left. The same ramp followed the cluster's start, without any repair.

## A failed sync followed by a restart

The fault simulation (seed 5) delivered a record with one durable copy. After a failed sync the page cache still returns
the entry, so the next process indexed it. The first fix truncated the segment after a failed write or sync, which
left a window: a crash between the failure and the truncation had the same effect.

No action after the failure can close that window, so the start now does the work. It writes the last 4 MiB of each
segment that it replays back in place, which makes the pages dirty again, then syncs the file and its directory, and only
then indexes. An append syncs after every 4 MiB, so nothing earlier can be affected. The truncation is gone.
`FailedSyncTest` fails without the rewrite. The directory sync closes a second gap that reading the code showed: a process
killed before the first directory sync of a new segment left a file that the next process indexed and a power loss could
drop. Reading with O_DIRECT would also work, but needs a second kind of file in `Disk` and in its simulation.

## A fence at a slot move

A running node closed a transaction without a reply 30 ms after a slot move. A move gives the writer a new stream, and
sealing the old one fails its appends in flight. The writer waited 750 ms before it sealed, but only if its takeover was
not already triggered, and other holders did not wait at all once triggered. In that run partitions were stalled, which
triggers them, so this is the likely cause. Every holder now fences 1.5 s after it first sees the stream superseded, and
delivers without a fence until then. An append that takes longer still fails.

## Takeovers for a slow partition

Partners take over a live writer that cannot reach a partition, if their own probe of it succeeds. With two slow members
in one copyset of 40 machines, the probe, a query, succeeded now and then: 230,000 duplicate deliveries, and goodput fell
from 13,300 to 8,700/s. The probe is now three writes in a row, and fails if the partition is behind for the prober too.
In `TakeoverTest` the passes fell from 116 to 0.

On 16 real nodes the age of the oldest message still rose by a second per second. The first guess was that retries after a
fixed commit timeout flooded the partition. A timeout that doubles changed nothing and was not kept: those groups had no
leader, because the slow members' round trips exceeded the election timeout.
- The benchmark marked the third run invalid too: its generator fell behind while the nodes warmed up, and had caught up
  before the fault. Its sampled check found no violation. Its share of peak was not measured.

## Repair after the change to connection shedding

One run on c10021e: six one-core nodes on one host, 5,500 `corpus` messages/s to five of them, and the sixth killed. Nothing
was refused in the 50 s before it was declared lost. Repair then copied 620 MB, at 27 MB/s in its first 20 s. Goodput was
27% below the offered rate in the first 10 s, 13% in the next 10 s, and about 1% afterwards. The sampled check passed. The
share of peak was not measured, and whether the copying, the state transfers or the new streams cause the drop is not known.

## The cause of that drop

The same setup, with a profile and the nodes' counters every 2 s. The guess was the copying of bodies, but that continued
for 20 s at full goodput. All the loss fell into the 4 s after the map change, in which each target applied 13,000 to
23,000 deliveries per second instead of 3,600. The leaders still had their whole Raft logs, so no state transfer started,
and the new members applied those logs on their event loops as fast as they arrived. The admission windows fell from about
600 to about 100 requests. The JIT compilers' share of the samples doubled too.

- An empty learner now copies the state if the log has more than 256 entries. That transfer is paced and runs in the
  background. Pacing the log instead would still apply every entry.
- After a transfer, the leader skips the entries that the follower has applied.
- Each writer also took over its own superseded stream at once, and so repeated about 100 deliveries that were in flight.
  It now waits until the fence.

The three changes were measured only together.

## A takeover that dies

After a takeover has died, the next one registers and runs one record at a time, because a record may have killed it. Two
kills of a whole cluster in a row have the same effect: 179 records then took 50 s on CPU-starved nodes, against 1 s for 216
after one kill. Registering groups of 32 first would be up to 32 times faster, but a fatal message would kill five processes
instead of four. Reading ahead is unsafe, since decoding a record can be what kills. Neither was built.

## A batch with one lost record

Reading the code showed that repair skipped a whole batch if one of its records had no intact copy, and then reported the
copyset as repaired. The other records kept one copy, and were lost when that holder was replaced. Repair now stores zeros
for the lost record. It does so only for finished batches: a takeover waits for a record that two nodes list.

## Repair on saturated nodes

Goodput below the offered rate, over the whole repair and over its first 10 s. Each pair is one run, on three machines.

| Change | 5,500/s | 7,800/s |
|---|---|---|
| None | 9.2%, 28% | |
| State transfer for a new member | 0.4%, 1.3% | 2.2%, 10%; 9.1%, 45% |
| Also: targets change their streams 2 to 8 s later, since sessions pause at that change | | -0.2%, 0.8%; 5.1%, 25% |
| Also: leadership returns less often during a move (be82753, with unrelated changes) | 0.1%, 3.1% | 13.4%, 36%; 4.2%, 17%; 15.1%, 33% |

The spread is larger than any gain of the last two changes, so neither is established. At 7,800/s the survivors have no
idle CPU. In the worse runs deliveries wait for about a second after the map change, the admission windows shrink to between
a half and a tenth, and thousands of messages per second are refused for several seconds. One profile shows the C2 compiler
rising from 18% to 23% of the samples and RocksDB compaction from 0 to 6%. Each node also still transfers one leadership at
that moment. Which of these causes the first delay was not isolated. Starting one move at a time is untried.

## What happens at the map change

One run of five nodes, with the JVM's deoptimization log, and counters and a profile for every second. Four things fell into
the 2 s after the new map:

- **The JIT compiler lost its code.** The four survivors logged 712 deoptimizations in 3 s, against about 1 per second before.
  The first lost node, learner and probe take branches that C2 had never seen, inside hot methods: RPC dispatch, Raft's
  message handling, pair selection. `-XX:PerMethodTrapLimit=0` should avoid that, but [costs 5%](jit-options.md) all the time.
- **Every node transferred a leadership.** The delay that was meant to spread those did not apply: the declaration of loss
  changed the map first and started the ordinary delay of 1 s, and the move's longer delay required that none was running.
  A lost member now selects the longer delay too.
- **Nine state copies started.** A saturated target now starts each after 3 to 9 s. Bodies, which have one copy, do not wait.
- **Each copy deleted an empty key range**, which empties the write-back cache and leaves a range tombstone in RocksDB.
  It now checks the range first.

The windows fell from 1,217 to 326 requests in sum. The last three causes were removed together; the first remains.
`bench repair` then ran alternately without and with those changes, on 96c1c9b at 6,000 offered messages/s:

| Build | Goodput cost | Copied MB/s | Acknowledgment p99.9 before the kill; on the other nodes in the 10 s after it (ms) |
|---|---|---|---|
| Without | 15.8%, 4.3%, 0.0% | 6.0, 6.7, 10.4 | 688, 216, 110; 573, 227, 96 |
| With | 0.0%, 1.7%, 0.1% | 5.9, 6.9, 9.6 | 169, 198, 137; 188, 231, 130 |

Other jobs shared the machine, and the 15.8% run was disturbed before its fault, so the gain is not established. Both builds
had an [admission window](admission-window.md) that was newer than the profiled one. Only that run refused mail. The kill adds
at most 33 ms to the acknowledgment tail, so that tail is mostly the load's, not the failover's.

The scenario's first formula compared goodput directly, and gave costs of -2.6% to 13.8%: the share of mail that is addressed
to the dead node varies between phases. The table leaves that mail out, as the scenario now does.

## The acknowledgment tail during a failover

In one run of `bench failover`, p99.9 on the other nodes was 174 to 270 ms. The safepoint log showed collections of 170 to
200 ms, some caused by class loading after a restart, and several coincided with the slowest seconds. With a larger
metaspace threshold, larger survivor spaces and the other changes of that hour, two runs gave 114 to 204 ms. Three runs on
be82753 gave 117 to 253 ms. Full collections of about 120 ms remain.

## Pacing, not CPU, limited repair

The guess was that a repaired byte cost too much CPU. In a profile of a saturated target, repair's own methods had 0.9% of the samples.
After a map change the JIT compiler (21%), state copies and RocksDB (10%) and the index keep the survivors saturated for about a
minute, and the pause of 20 step durations held each at 3.5 MB/s. A step already waits for the event loops far longer than it
computes, so one step at a time per node is pacing enough.

`bench repair --nodes 5 --pin` on one 8-core virtual machine. The builds also differ by other changes. A run needs about 25 GB, and those
marked * filled the disk; their figures end there.

| Pause at saturation, in step durations | Peak | MB/s | Goodput cost |
|---|---|---|---|
| 20 | About 3,650 | 28* | 1.4% |
| The node's number of copies | 4,031 | 49.5 | 0.7% |
| One less, which is one step per node | 4,682 | 74* | 1.3% |
| The same, with that peak assumed and colder nodes | | 42* | 4.2% |
| The same, with only 555 MB to copy | | 50 for the bodies; 15 as reported | 2.1% |

In the last run, 133 MB of partition state took 41 s and the bodies 11 s. Acknowledgment p99 rose from 75-92 ms to 178-202 ms in the two complete runs.

## Overlapping steps

Each copy read, sent and wrote in turn. Up to eight steps per node now overlap. A fixed eight made `SlotMoveTest` fail: the bodies were copied, but
new Raft members still awaited the node that the test had stopped, probably because repair had filled their slow disks' queues.
The count now starts at one and grows only while steps take under 50 ms.

An emptied node of three idle ones, from its first repaired byte, in MB/s:

| Storage | Its own rate | a9e19d2 | Overlapping |
|---|---|---|---|
| Disk, 2.8 GB | | 165 | 170; 138 under a profiler |
| Disk, 3.6 GB | `dd` with `dsync`: 1,300-1,600 for 1 GB, then 260-312 | 201 | 241 |
| tmpfs, 3.3 GB | `cp`: 1,391-2,143 | 377 | 528, 470, 417 |

The disk is throttled after a burst, so the earlier "quarter of the disk's rate" probably compared repair with that burst. On tmpfs the first
3 to 4 s copy little, while the cold JVM applies the Raft logs. The rest runs at 700 to 1,300 MB/s, against 500 to 1,280 before.

## The rules for a takeover that dies

Takeovers register with the holders, which wait up to 20 s for a running one. After one has died, the next runs one record at a time, and a record on which that
one dies too takes the fallback. A message that kills a JVM therefore kills four at most: one consumer, the writer
and two takeovers. Only the last death identifies the message; an earlier fallback would leave ordinary mail unscored
after an unrelated crash. A holder that is stopped with SIGTERM, or whose heartbeats another holder still gets, does not count as dead.
Nor does a death count against a record that waits for an unavailable stage.

## Rates on one host

An idle node with an empty disk copied 3.6 GB at 241 MB/s, on a disk that sustains 275 MB/s. On a disk with 900 MB/s, a restarted node reached 240 to 280 MB/s, a warm one [about 700 for a second](archive-eviction.md#repair), and 170 at 40% of peak.
