# CPU per message

## Roofline

A `corpus` message (5.5 KB, 1.3 recipients), from unit costs of single-purpose benchmarks and estimates (marked).

| Step | Microseconds |
|---|---|
| SMTP transaction on an open connection | 30 |
| Compression, and decompression per recipient (estimate) | 35 |
| Sending one copy, writing two, and a share of their fsyncs (estimate) | 40 |
| Scoring | 38 |
| Mailbox record: 9 per write, on 3 replicas | 35 |
| A share of a Raft operation (estimate) | 20 |
| Parsing again for the index: 21 per recipient | 27 |
| Inverting extracted terms: 55 per recipient, on 2 members | 143 |
| Total | 368 |

The `inbound` mix has no such table yet.

## First profiles

5 nodes of one core each on a shared virtual machine. Equal runs on different hosts differed by up to 1.5x, so the
decisions below rest on shares within one profile.

| Finding | Change | Effect |
|---|---|---|
| Lucene's inverter ran twice per recipient and led the profile | [Own inversion](index-inversion.md) | See there |
| Writing bodies to the page cache took 6-7%; the log's thread 9-10% in all | zstd level 1 per record | zstd takes 3.7%, the log's thread 5.4%. Disk bytes per message byte: 2.9-3.1 before, 2.3 after |
| RocksDB compaction took 7-9% | A base level as small as level 0 | Not measured by itself |
| An append per 4 ms and a delivery flush per 40 ms at any load | Up to 16 and 60 ms near saturation | Not measured by itself. 20 and 80 ms used too much of the target delay: with one entry node, `OverloadTest` fell to 82% of capacity |
| Page faults on first touch | Transparent huge pages | 763 against 861 µs on two different hosts, which is within their spread. Not kept |

LZ4 was not tried. Without compression the disk target of 2.5x is out of reach, so there is no switch for it.

## Background threads

On one core, a Lucene merge and the JIT compiler took 41% and 31% of the CPU during a storm, and the event loop 14%.
Admission saw the loop's delay and closed: goodput was 63% of peak. Indexing was not deferred either, because deferral
began at a load of 0.9 and connections are refused from 0.6. Deferred tasks and merges now run at nice 10, and deferral
begins at 0.5. The two were changed together, and so was the generator's retry mix. Goodput in a 2-minute surge went from 90% of peak to 157%.

## The JIT compiler

The compiler needs over 45 CPU seconds per node, and more whenever the traffic changes. It took 37% of a one-core node
after a minute of load, 4-12% after three minutes, and 50% of a half-core node at the start of a tenfold surge.
A restarted node is therefore slow for minutes, and short benchmarks understate the peak.

Four 3-node clusters side by side on one saturated host, twice, in the first 135 s:

| Options | Compiler seconds | Other CPU per message in the last 45 s, µs |
|---|---|---|
| Default | 141; 133 | 1,601; 1,741 |
| Less inlining (`FreqInlineSize=100`, `InlineSmallCode=1000`, `MaxInlineLevel=7`) | 79; 79 | 2,196; 1,920 |
| The same without uncommon traps | 87; 84 | 1,965; 1,827 |
| C1 only | 13; 12 | 2,054; 1,997 |

Each saves start-up time and costs 5-37% for good. Nodes run for months, so the default stays.

## Largest remaining gaps

1. Indexing costs about 420 µs per recipient on a running node, against 160 in isolation.
2. From about 10 nodes, a Raft operation carries about one delivery. A relay in two hops would batch them.
3. Each replica reads the folder's state from RocksDB for each delivery: 5% of the CPU.
4. Each body read seeks in RocksDB: 2%.
