# Repair and restart of the message log

## Repair rate

Repair paused for nine times the duration of each 1 MiB step. On five 2-core machines at 1,400 messages/s it copied
352 MB in 129 s (2.7 MB/s). The likely cause is that a step's duration under load is mostly queueing at low priority.
Steps of 8-16 MiB were considered, but a node repairs about eight pairs at once, and their steps would overflow the write
queue that live appends share. The pause is now capped at 250 ms or the step's duration, whichever is longer. The new
rate and its cost have not been measured.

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
