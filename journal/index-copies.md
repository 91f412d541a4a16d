# Copying the search index

## Problem

A member that lost its index, replaced another one or took part in a split read every body again. With the archive that means one request to the object store per message,
for years of mail, while the other holder has the same results on its disk.

A node has one Lucene index for all its partitions, so a segment mixes about eight of them, and the receiver needs one.

## Options

| Option | Decision |
|---|---|
| Send the segment files, and delete the other partitions at the receiver | No. Eight times the bytes, and a node would hold words of mailboxes whose expunges it never sees |
| One index per partition | No. A copy would be free, but each commit would write eight small segments, on the path that the bad day pays for |
| Export ranges of sequences in memory, as `IndexedRange` | No. Postings are ordered by term, so each range of a few MB would read its whole segment, up to 1 GiB |
| **Filter whole segments into a temporary index, and send its files** | Chosen. Each segment is read once per partition |

The exporter therefore chooses what an export covers, not the scheduler. It takes the segments with the lowest requested sequences, up to about 80 MB of results, and covers their
messages and the sequences between them that have no document. The first version of that rule would have covered each expunged message inside *another* segment's run, which leaves tens of thousands of ranges in the
receiver's coverage. Such runs are now left out whole.

The receiver verifies the files, searches them at once, and links them into its index at the next commit. So adding a copy is one short update, in order with the removals of a new loss generation.

## Traps

| Trap | Rule |
|---|---|
| The index has only hashes of mailbox names, so it cannot tell which documents a split moves | The runtime reads the child's outputs, and passes the others as a set |
| After the handover, parent and child use the same sequences for different mail, and the parent deletes the moved documents | An export for a child ends at the parent replica's last sequence, and counts only if that replica still has the keys |
| The rebuild after release 09183ccf would copy the faulty results back | A node exports nothing until its own rebuild has begun |
| A transfer can take minutes, and a lost reply must not stop repair for that long | Both requests return after 5 s, and are repeated |

After any failure the outputs are processed as before. Two planted bugs, a receiver that covers what it asked for and a child that gets no documents, failed 16 and 15 of 16 seeds.

## Measurements

One thread, 800,000 corpus messages in eight partitions, on a busy host: an export yields **25 MB per CPU second**, because it reads 200. Sending, verifying and adding take a twentieth of that.
A node's copies come from up to eight partners at once, so 100 MB/s needs four spare cores in the whole cluster.

Decoding the postings of the other partitions was the top of the profile. Skipping eight one-byte gaps at a time gave 28 MB/s, and was dropped: most postings belong to terms whose gaps are longer than a run.

On three two-core nodes of 036f4471, with six CPUs of a busy host and data on its disk, 431,000 deliveries made an index of 335 MB per node. `mailbox reindex` discarded each node's in turn, twice:

| Copy | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| MB/s, from the first byte to the last | 29 | 47 | 116 | 159 | 121 | 160 |
| CPU seconds of all nodes | 36 | 23 | 11 | 6.5 | 6.2 | 6.1 |

The first two include the JIT compiler's work. Eighteen searches with up to 2,778 hits gave the same results afterwards. An earlier run, of 290 MB, took 10 s and 52 CPU seconds to index the same mail from its bodies, which were in the page cache.
Splits and slot moves were [checked](check-machines-and-copies.md), but not timed.
