# CPU from the connection to the 250

## Problem

In the bad day on 300 nodes a message took 1,493 µs. Client sockets, SMTP, TLS, the message log, admission, wake-ups, the loop, the JIT compiler and the garbage collector were 45% of that.
The goal was to remove 40% of those parts. **It is missed: the changes below save an estimated 6-8% of a message, or a sixth of those parts.** None was measured by itself at full size.

## Where it goes

Profiles of 13 of the 300 nodes, and the median node's counters. It accepted 314 messages/s of 38 KB, and refused 1,120 connections/s.

| Part | Share | Count | What remains |
|---|---|---|---|
| Refusals | 6.5% | 3.8 per message, 24 µs each | `close` 2.8 points, of which the client's receive path on loopback is about 1.9; `accept4` 1.5; `send` 0.8; our decision 0.8, in cache misses |
| Switching to a thread | 5.8% | 5.7 per message | The profiler's own timer inflates this. The event loop has 2.4 points |
| `recv`, with the peers' | 2.7% | | The copy 0.8, and the acknowledgments that it sends 0.8 |
| Replies, with TLS | 2.3% | Two per message | The generator does not pipeline an envelope behind a body, so two is the least |
| Decrypting, and handshakes | 3.0% | 8 handshakes/s | |
| The SMTP session | 2.9% | | No method has over 0.3 points |
| Writing the log | 3.9% | 30 syncs/s | 17 would do: two copies of one batch per 120 ms |
| Garbage collection; compilers | 2.5%; 2.9% | 200 KB allocated per message | The body itself is allocated once: 36 KB |
| Calls through an interface's or a class's table | 3.4% | | No caller has over 0.11 points. These are cache and TLB misses |
| `epoll_ctl`, socket options and names; identity hashes | 0.04%; 0.07% | 11 new connections/s | Nothing. Both were suspects from local counts |

## Changes

| Change | Reason | Gain by itself |
|---|---|---|
| A cycling loop hands four cycles of work to the workers | An append acknowledges about 37 requests at once. Four batches held 8, and a backlog suspends the cycles. The loop then woke for each packet, and a worker woke it after every second message | Loop iterations 116 to 69 per second; thread switches 4.39 to 3.45 per message |
| The limits of a batch grow with the append interval | Size and chunks ended half of the batches early, so the interval of 120 ms saved less than planned | At most 30 to 17 syncs/s, about 1.5%, by calculation. 19 to 16 at 170 messages/s, where few batches reach a limit |
| The accept thread polls every 80 ms while it refuses nearly everything | A longer series keeps its code in the cache | 16.1 to 14.3 µs per refusal: 0.7% |
| The log copies a record once before a direct write | It went through two buffers | 0.3% by the profile |
| [Huge pages outside the heap](#huge-pages) | TLB misses | 3.9% ± 1.3 |

The counts of the first three rows are from four nodes on one CPU in an overload, on a disk, with three alternating windows of 4 s per variant. CPU per message was 1,459 µs without any, and 1,255, 1,450 and 1,435 with one each.
Windows scattered by 20%, so those times show nothing. Acknowledgment p99 was 402 ms without any and 492 with the first. **IMAP latency was not measured**, and true cycles can raise it.

### Huge pages

The JVM asks for huge pages for its heap and code. A third of a small node's memory is elsewhere: class metadata and profiles, Netty's buffers, RocksDB, BoringSSL and zstd.
A dependent load from one line per page took 28, 47 and 100 ns over 16, 64 and 256 MiB in a Xeon virtual machine, and 7, 19 and 48 ns on huge pages.

Thirty-two nodes on 16 CPUs of an EPYC machine took 290 messages/s each, of which 80% were spam. After 280 s another process collapsed the anonymous memory of one node on each CPU (`MADV_COLLAPSE`).
Against its neighbour, and against the 50 s before, that node's CPU fell by 3.9% ± 1.3 in the next 30 s, and its event loop's by 3.2% ± 1.2. Resident memory did not change. That is one run, on a host that took 30% of the time.

The built version ran on one node of each of two pairs, on a Xeon machine with fragmented memory. It took 90 s to add 165-185 MiB of huge pages, at 0.5-2.4 ms/s, and 5 MiB of resident memory.
The loop's CPU, against its neighbour's, went from 0.98 and 0.99 to 0.97 and 0.95. The native heap is now trimmed every two minutes instead of every 30 s, because that splits huge pages; this was not measured.

| Option | Decision |
|---|---|
| `HugePages` collapses the ranges that are at least 7/8 resident, every 15 s | Chosen. It covers every allocator, and bounds the added memory |
| `glibc.malloc.hugetlb=1` with one arena | It added 110-140 MiB of huge pages, and the loop took 0-2% less on two nodes against two. It misses class metadata, and one arena is one lock |
| `MADV_HUGEPAGE`, and leaving the work to the kernel | On paper: by default it scans 16 MiB per 10 s for the whole machine |

## What did not help

| Tried | Result |
|---|---|
| Time slices of 12 ms (`sched_setattr`) | 2.03 and 1.71 thread switches per message, against 2.06 and 2.01. No visible change of CPU, and the loop would wait longer for its neighbour |
| A quarter of the thresholds for C2 | After 280 s at 350 messages/s, C1's code had 2.6-3.0% of the samples instead of 3.6-3.8%, and C2 took 52-54 ms/s instead of 20-26. Lukewarm code was the main suspect for the flat profile, and is too little |
| A young generation of half the heap | Not built. It would save about 1%, but the memory budget is half of the heap and must fit the old generation |
| Reading a body into one array of its declared size | Not built: trimming and growing take 0.3%, and the declared size is approximate |

A comparison of JVM options on the 32 nodes ran without its options, by mistake. As a null experiment it is useful: two halves of 16 equal nodes differed by 0.4-2.2%, with a standard error of 0.8%.

## What stands in the way

Each connection carries one message per append interval, so its socket, TLS state and session have left the caches before each of its four events. Encrypting one reply takes 5-9 µs there.
Longer cycles would share more code misses, but IMAP's p99 is at its limit, and they do nothing for the misses on each connection's own data. Refusals are within twice their floor of 14 µs.

## Refusals on a starved node

The twelve slow nodes among the 300 left 28% of their attempts without a reply; under 10% is required. Each had 45-49 ms of CPU per second. Typical values from their thread times:

| Threads | ms/s |
|---|---|
| The event loop and the Raft log | 22 |
| The accept thread: 740 refusals of 20 µs, of about 1,050 attempts | 15 |
| Compilers, RocksDB, index commits and index queries | 7 |
| Monitoring, garbage collection and others | 3 |

Answering 90% takes 19 ms/s, so it fits only if the third row falls by more than half. Most of that row has `SCHED_IDLE`, but a thread that gets the CPU keeps it until the kernel's tick, which is four periods of such a quota.
With all of it, the bound is 1,100 refusals/s, and it falls by 50 for each further millisecond of Raft.

The accept thread pauses for 100 ms while the event loop is behind, so I suspected that those threads run in its pauses. One node of four at 5% of a core, in alternating windows of 11 s:

| | Refusals/s | Accept thread, ms/s | Compilers, ms/s |
|---|---|---|---|
| With the pause | 706; 1,299; 1,233 | 9.8; 15.8; 14.5 | 5.4; 7.5; 10.8 |
| Without | 1,436; 1,043; 1,107 | 14.6; 13.9; 14.0 | 6.0; 5.7; 10.9 |

The first window includes the onset. Otherwise the pause changes nothing, and it stays. That node answered at about the offered rate of 1,100-1,200 a second, with refusals of 10-14 µs, so this does not reproduce the cluster's shortage.

## What the hand-over of bursts costs

Before it, a backlog of the score stage suspended the cycles, so saturated nodes in the simulation hardly cycled. Now they do, which changed three results of `ClosedLoopTest`. Twelve lengths of the warm-up each:

| Cycles of work handed over | 0 | 1 | **4** |
|---|---|---|---|
| Goodput in a surge while all mail must be indexed, of peak | 64-65% | | **82-85%** |
| Accepted at half of peak, from 4 to 19 s after a surge | 98.1-100% | 88-99% | **81-92%** |

With 4, a second at 55% of the CPU's speed in a storm also refuses no good sender any more (one run; KB52).

The second row is a regression (SR1). A message takes longer in an overload, so a connection sends slower than its mail arrives, and more mail waits behind the open connections. After the surge the nodes work through that at full CPU for about 7 s,
and refuse new connections meanwhile. A machine of the 300-node run showed the same 7 s. Without overload batching the row is 95-100%, and without cycles 100%. Its limit of 99% was marginal before: c5814c27 met it for 6 of the 12 lengths.

Four stays, because a lasting overload matters more than the seconds after it. [New mail now goes first after a surge](recovery-after-surge.md), which meets the unchanged limit.

## The bound on replies of a starved node

The later run on 300 nodes offered half as much again, and its twelve slow nodes left 41% of the attempts without a reply (KB24). Means of their thread times in the overload, out of a quota of 50 ms/s:

| Threads | ms/s |
|---|---|
| The event loop and the Raft log, which store 590 KB of entries a second | 22.5 (18-25) |
| The accept thread: 865 refusals of 17.6 µs | 15.3 (12-19) |
| Compilers and RocksDB | 4.1 |
| Monitoring, garbage collection and others | About 4 |

A healthy node got 1,680 attempts a second. The slow ones' replies and their 41% imply 1,470. Answering 90% takes 23 to 27 ms/s, and Raft leaves 27.5 of the quota, of which such a node gets about 3 less.
So 10% is at best reached by a node that runs nothing else, not even its garbage collector or its monitoring. Stopping the compilers and RocksDB for real would add 230 refusals/s, and leave 25-35%.

On 16 half-core nodes with a machine each, a healthy node got 2,300 attempts a second, and the slow ones left 66-75% without a reply. There the bound is clear: 90% take 37 ms/s, and Raft took 16-28 of the 50.

The refusal has no slack. On healthy nodes 82% of the accept thread's samples are in three system calls, and 11% in a decision that a starved node already skips. About 23% is the client's receive path, which only loopback charges to the node.
Each gain of the peak makes the share worse, because the attempts are ten times the peak and a refusal's cost is the kernel's. Nothing was changed. The load balancer's agent check removes the attempts instead.
