# Repair and restart of the message log

## Repair rate

Repair paused for nine times the duration of each 1 MiB step. On five 2-core machines at 1,400 messages/s it copied
352 MB in 129 s (2.7 MB/s). The likely cause is that a step's duration under load is mostly queueing at low priority.
Steps of 8-16 MiB were considered, but a node repairs about eight pairs at once, and their steps would overflow the write
queue that live appends share. The pause is now capped at 250 ms or the step's duration, whichever is longer. The new
rate and its cost have not been measured.

## A failed sync followed by a restart

The fault simulation (seed 5) delivered a record with one durable copy. After a failed sync the page cache still returns
the entry, so the next process indexed it. The segment is now truncated after a failed write or sync. A crash between the
failure and the truncation still has that effect, for a record that was not acknowledged on that pair.
