# A replay skips other partitions' mail

**Problem.** A partition knows only how far each stream had come at its last delivery. Its replay therefore made the holders read every later record of every writer.
On 12 real nodes, that took 36 s after an outage of 120 s, and had not ended in 60 s after one of 360 s. Almost none of those records concern the partition, because writers
stop accepting its mail soon after it stops.

| Option | Assessment |
|---|---|
| Hashes of the keys in each batch header | Saves the reads, but still lists the cluster's headers, and costs every record bytes for ever |
| The writer reports the partition's last sequence | One late record for the partition undoes it |
| **The writer remembers the last 32 blocks of 64 sequences with a key of each partition** | 300 KB for 1,200 partitions, one hash per key, and no stored format |

In the simulation (`ReplayTest`, nine nodes, disks at a tenth of their speed), from the declaration to the partition's first answer. 2 s of each are a fixed delay.

| Other requests during the outage | Before | After |
|---|---|---|
| 500 | 2.82 s | 2.72 s |
| 8,000 | 4.54 s | 2.94 s |

**What remains.** The memory ends with the writer's process, so the streams of a writer that restarted during the outage are read in full. After a rolling restart in a long outage, that is
all of them. A partition that has lost more than its last 32 blocks of a stream reads the range before those too. An hour's mail on real nodes was not measured.
