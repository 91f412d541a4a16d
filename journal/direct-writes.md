# Writing bodies past the page cache

## Problem

On 100 half-core nodes (38ef07e6), the log's write thread took 6.9% of the bad day's CPU. `pwrite` was 4.2%, and 3.1 points of that allocated and cleared fresh pages,
which a virtual machine must first get from its host. The copy itself was 0.15%. `O_DIRECT` had been [rejected twice](cpu-per-message.md#legitimate-mail), because
the index read every body moments later. With [summaries](summaries.md) it reads almost none.

## Options

Thread CPU µs per append and `fdatasync`, three alternating rounds of 150, on ext4 and Linux 7.3:

| Bytes | Page cache | Whole blocks direct, the two partial ones cached | All direct, padded (chosen) |
|---|---|---|---|
| 30,000 | 77; 84; 77 | 88; 82; 78 | 52; 49; 44 |
| 70,000 | 80; 98; 89 | 89; 96; 107 | 49; 70; 49 |
| 220,000 | 173; 162; 166 | 77; 118; 118 | 53; 43; 60 |
| 900,000 | 417; 370; 346 | 187; 153; 145 | 139; 110; 104 |

The middle column would have left the files exactly as they are, and was the first plan. Its two small writes cost what it saves. The padded write also
halved the wall time at 220,000 bytes (202-244 µs against 400-465).

## Design

- A direct write repeats the start of the last block from memory, and fills it with zeros. The page cache rewrites that block too, so a torn write is no worse.
- Closing a segment truncates the zeros. After a crash they look like an incomplete write, which every release handles, so the format has no new version.
  An erasure pass takes them for obsolete bytes, and compacts that segment once.
- Only a node above 75% of its CPU writes directly. Otherwise CPU is free and readers of new mail gain from the cache: a read from the disk costs 27-38 µs instead of 4.
- A cached write also starts at the block's first byte. It thus never reads the block, and cannot write back a stale page that a reader cached during a direct write.
- A file system without `O_DIRECT`, or with blocks above 4 KiB, gets cached writes.

The simulated disk has no padding. It tears writes and leaves zeros, and `DirectAppendFileTest` checks the real file.
`bench kill-all` passed once on three saturated nodes whose segments were padded, with all 7,961 deliveries read back.

## Result

On 100 nodes, one run each, the write thread fell from 7.1% of the bad day's profile to 4.7%, and `pwrite` from 4.2% to 1.3% (38ef07e6 and 970f1ece). Reads of the log for
clients and scrubbing now reach the disk, and were 1.4% there. A paired run with only this switch failed to start, so there is none.
