# Checking eviction on real processes

[Eviction](archive-eviction.md) makes the object store the only copy of old mail. Its clones, restores and double losses had run only in simulation. This check, by someone who did not write it, found two ways to lose mail,
one wrong answer and one missing alert.

All runs had `archive.after = 2s` and `erasure_period = 30s`, heaps of 384 MiB and data in tmpfs, on 16 CPUs with a load average of 40 to 100. Nothing here measures speed or a power loss. Each scenario ran once.

## Histories

`tools/history-check` recorded every client, with 2% of the messages between 50 kB and 1.2 MB, up to four recipients, APPEND, COPY, MOVE and expunges. The first, third and last run had Sieve scripts.
Each run ended with under 1 kB in every node's `log/`, and `archive verify` found no problem.

| Faults | Nodes, store | Accepted | Records only in the store | Result |
|---|---|---|---|---|
| Kills, pauses, cuts, two wiped and four rolled-back disks; the store paused and killed | 4, MinIO | 10,847 | 10,777 | Passed |
| A rolling upgrade from b4d3e84c that adds `archive.url`, then a wiped disk | 3, SeaweedFS | 7,049 | 6,995 | Passed |
| Four joins, a split, a kill, a drain and a removal, with imports and mailbox restores | 3 to 7, SeaweedFS | 5,426 | 18,641 | Passed |
| One member down for 25 s, then both others declared lost; replay | 5, MinIO | 4,983 | 4,795 | Passed. The lost messages were from the ends of the two lost writers' streams, and `list-lost` had them |
| After the fixes: all nodes killed, `archive resume`, and the faults of the first run | 4, MinIO | 9,029 | 9,005 | Passed |

The 100 simulation seeds below 550 that archive pass with the fixes. The simulation runs `archive resume` when no running node has the permit.

## Promises

These used 68 deliveries of 16 messages, with up to four chunks, three recipients, `fileinto` to two more folders, APPEND and COPY. Every read was compared with what was sent.

| Promise | Check | Result |
|---|---|---|
| No loss through a clone | File copies, and copies without `origin`, ran for 45 s while the original was stopped, and expunged everything | The second kind lost mail in simulation; **fixed**. Neither changes the store now |
| No loss through a restore | Old directories, `take-over`, and expunges by the other recipients | **Lost mail; fixed** |
| A temporary error, never a wrong answer | 14 forms of FETCH, SEARCH, SORT and THREAD after a reindex, and export, backup and `list-lost`, with the store killed and paused; the IMAP commands also with wrong credentials; all but export with missing and damaged packs | Held, and all was right again afterwards. **SORT was wrong** for a header without an excerpt, found by reading; fixed |
| Recent mail is unaffected | 24 sessions read old mail from a paused store | SMTP, FETCH, SEARCH and SORT of other mail took at most 0.2 s. Old mail failed within 20 s |
| An alert says why | The same faults | Held, except that a paused store had no alert after 33 s. **None was raised while only reads failed**; fixed |
| Damage is reported | `verify --repair`, then `--accept-loss` | The pack was named, and `list-lost` then had its one message |
| Erasure | Expunges of some and then all references | 39 records, then 28 as computed, then no pack, each within 32 s |
| Backup and restore | A backup of evicted mail, restored into a new cluster | All 68 intact |

## A clone of whole volumes

A clone whose original was stopped took the store after five minutes, and erased what it expunged. It has every stored byte of the original, so the difference must come from elsewhere.

| Option | Verdict |
|---|---|
| A longer wait, or a limit on the marker's age | Stopping a cluster, cloning it and testing an upgrade can take minutes or weeks |
| The boot id, with the device and inode of the data directory | A snapshot that is mounted in place of the original has all three, and a power loss needs the operator anyway |
| Let the clone archive, and hold only erasure | It would take the marker, and fill the original's store with its own mail |
| **A permit that exists only in memory** | Every clone begins with all nodes down. A new process gets the permit from a running one, so rolling restarts need nothing, even while the store is down |

The price is `archive resume` after an outage of all nodes. Until then `log/` grows and the archive erases nothing, under a critical alert. `resume` requires the current marker, so it is safer as a habit than `take-over`.
The wait of five minutes is gone. A snapshot that includes memory has the permit; only the marker stops it.

The first version asked its peers after 100 ms, and only once a second while the map lacked the archive. Simulated restarts were faster than that and lost the permit. It now asks at its start and with every new map.

## A restore undid an expunge, and the archive did not

Ann and Bob have one evicted message. After a snapshot, Ann expunges it. The operator restores the snapshot, perhaps for that very reason, and takes the store over. The restored row names a deleted index,
so the later one is merged, with Ann's release. When Bob expunges the message, the archive erases Ann's only copy. The earlier rule ignored later releases only for records that were still on the nodes.

Ignoring all of a later index's releases would never erase a message that a third recipient had expunged before the snapshot. An index therefore records the generation in which it first had each release, and a merge takes those up to
its row's generation. The others are in the row or on the nodes, unless they were undone. A row that a double loss rolls back now forgets the partial releases since, which AR2 covers: that errs towards keeping mail.

## Still open

- AR2: mail whose delivery a restore undid stays in the store.
- AR3: after a restore, `list-lost` omitted mail that was erased since the snapshot. [Fixed later](check-change-feed.md#the-double-loss-again).
- Not run: a clone beside a running original on processes, a slow store as opposed to a paused one, HTTPS, Amazon, NFS, the alert rules, and a double loss that includes the marker's row.

## The changed tests

| Change | Verdict |
|---|---|
| `ArchiveTest` and the first test of `ArchiveCommandTest` keep the nodes' copies | As strict: that was their premise, and `EvictionTest` has the other |
| One read counts requests without those for markers | As strict |
| `aRestoredClusterTakesOverTheStoreOnCommand` allowed any number of markers | Weaker. It requires one again |
| `RestartDuringOutage` requires no copy of an evicted record | As strict: `EVICTED_RECORD_IS_ARCHIVED` checks those every second, and other seeds evict nothing |
| `FailingSeedTest` became a test of a stalled compaction round | It tests the cause instead of a timing. Seed 302055 passes |
