# Memory, threads and idle CPU of a small node

## Problem

Among 1,000 nodes with 96 MiB heaps, the mean PSS was 339 MiB at the peak and 393 after all runs, and two nodes exceeded 700.
Nodes had 42 to 45 threads, and used 2.8% of a core when idle. The targets are 300 MiB, 40 threads and 1%.

## Memory

The largest node had by far the largest index backlog, and grew fastest while it drained one: by 126 MiB for about 150,000
documents, which is the size of their index. Index files were mapped, and the checksum pass over each new file touched all its
pages. So this was page cache that counted as resident, not a violation of I1. Verification now leaves no page mapped, and a
test checks that. The attribution rests on those samples and on a local node's `smaps`; the large run was not repeated.

Nine nodes in one cluster, three per row, one run of 150 s:

| JVM options | Highest PSS of each node, MiB |
|---|---|
| Default | 298, 297, 304 |
| Without transparent huge pages | 293, 297, 307 |
| Also a code cache of 40 MiB, and trimming the native heap every 5 s | 267, 267, 267 |

The same run on 96c1c9b, on a faster machine, did not confirm the last row:

| JVM options | Highest PSS of each node, MiB |
|---|---|
| Default | 333, 319, 312 |
| Trimming every 5 s | 299, 338, 294 |
| All three options | 307, 351, 333 |

Memory grew throughout, with jumps of up to 50 MiB within 10 s that are probably the arenas of the C2 compiler; one node
reached 357 just after the load. With `-XX:TieredStopAtLevel=1`, none of 190 processes in four runs exceeded 244 MiB, sampled
about every 20 s. Those shared their libraries among 40 to 50 processes instead of 9.

Huge pages were a wrong guess. Beside the heap, the JVM commits 54 MiB for code and 68 for classes and symbols. A class data
archive would share most of the latter between the processes of a host. It was not built, because production has one per host.

## Threads

The pools for log reads and index queries had four threads each whatever the core count. They have two on one core now, and
nine small nodes had up to 35 threads. One of 300 machines still reached 41; its threads were not listed. The 190
processes above, sampled about every 2 s through faults and overload, had at most 35. `--finalization=disabled` would save one,
but Netty frees native memory in finalizers.

## Idle CPU

The guess was that heartbeats dominate. But the event loop used 1.7% with two partners and, on another machine, 1.9% to 2.0%
in a cluster of nine. Both woke up about 50 times a second, at 300 to 400 µs each, and no method had more than a sixth of
the profile. Periodic tasks now align with the wall clock, so that the heartbeats of all partners arrive together; the gain
of that alone was not measured. The scrubber of the message log adds 0.5% while the log is cached.

A later profile was as flat: the admission tick 12%, socket reads 10%, the Raft tick 7%, scrubbing 11%. The event loop used
1.3%, 1.7% and 2.1% on three machines, and scrubbing 0.6%.

Reaching 1% needs an idle mode that slows the admission tick (50 ms), the Raft tick (100 ms) and the heartbeats (200 ms). It
was not built: it delays failure detection, and saves CPU only when nothing needs it.
