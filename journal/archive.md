# The archive

Every body stays on two nodes for ever. At Carabao's rate that fills the disks within months, and a lost node of 20 TB has one copy for
days. The plan is a second tier in an object store, in five steps: the store and the formats, the catalog and the archiver, reads, erasure,
and last the deletion of the nodes' copies. This entry covers the first four. They free no disk, on purpose: the last step can lose mail, and
should follow fault tests of the others.

## Read results first

The log returned a read's status as a byte array of 0 to 3 bytes, which each caller compared with four constants. `ReadResult` names the
cases and keeps that form on the wire. The archive answers with the same type, so `ArchiveTier` is the only place that knows of two tiers.
Repair, takeover and handover never see the archive.

## Where the catalog lives

| Option | Verdict |
|---|---|
| No catalog: the newest listed index wins | Two writers can merge indexes without a conditional write, which Garage ignores. But nothing fences a paused uploader against the deletion of its orphan, and a missing index looks like a block that was never archived |
| The map's Raft group | One group would take 13 million rows a year and every expunge. Its recovery restores only the map |
| A keyed stage, the first plan | Added always, it changes every graph, also without an archive. Added with `archive.url`, a node without the setting refuses to start once its partition has recorded the stage, and so does a joining one |
| **An operation of the partition** | `CatalogTable` has a value with compare-and-set and a set of releases, both opaque. Its rows use the stage table under an empty name, so splits needed no change. It answers during a replay, which may need the archive's chunks |

Since the state machine knows no field of a row, the archive's logic can change without a stage version.

## Differences from the first design

**A block has several packs.** One object per 16,384 sequences is 180 MB of ordinary mail, but 4 GiB of chunks, and a quiet node would never
fill it. Packs are cut at an eighth of the memory budget or 64 MiB, and a later update adds packs to the block. No multipart upload and no spool file are needed.

**The index has slots of fixed size.** A mailbox has about one message per block, so a cache of whole indexes (1.8 MB each) would nearly
always miss. A read fetches 256 slots, 16 KiB, and then the record. Each slot has its own checksum.

**The writer's node erases, not the row's leader.** Archiving, erasure, compaction and repair are one idempotent `BlockUpdate`. It reads the row,
merges the later indexes that the store lists, applies releases, uploads what is missing and commits. The merge replaces a recovery mode: an index above
the row's generation is either an upload that crashed or a commit that the catalog lost, and both are handled alike.

**Records have no time**, and adding one would cost every message. The catalog notes each stream's checkpoint eight times per `archive.after`.
Existing mail therefore counts as new when the archive is turned on.

**Releases go to the row now.** While nodes keep their copies, their headers seem to suffice. They do not in the one case for which the archive is read: if both
holders are lost, no header records the expunge, and the archive would keep the message for ever. A holder with a header but no intact
record never confirms a release, so the release goes on even after a failure. The row is created before the holders are listed, so each release is in one of the two.
This costs one Raft operation per block in each batch of releases. Erasure passes still read the headers, for discarded chunks and for nodes without the setting.

**Damage is repaired only on command.** A node with a mistyped bucket or an empty mount point sees every object missing. Automatic repair would move
the archive there block by block. A marker object, which the catalog names, stops such a node.

## Mistakes

- A block whose object always failed kept the erasure pass from ending, and so the next from starting. Found by reading; failed blocks now wait at the end and never delay the next pass.
- A node that lost `archive.url` still answered listings, so no other node erased its blocks. The inventory now says who has an archive.
- A read without the catalog trusted a listing that lacked the record, and called it lost. That is now a temporary error.
- Seed 424 failed: `archive verify` reported for ever two records that a header listed and no node could read. It now reports only readable ones.
- Seed 3734 failed: a closed stream was marked complete after its last listed record, and a later record that a key referred to was never archived. A listing of a closed stream is not final.
  Such a stream now ends at the end of a block, each erasure pass uploads what is missing below that end, and a record beyond it reopens the stream.
- A discard concerns one location, and a chunk looks like an orphan once its record's pair is lost. A chunk is therefore erased by discards only if they reached every location that
  was live at its upload, and its writer has lost no pair.

## Cost

Three nodes with heaps of 1 GiB, MinIO over HTTP and the generator shared four CPUs of a busy host. All data was in tmpfs, so the figures say nothing about disks.
`bench load` sent the inbound mix (21 kB) for 100 s. With `archive.after = 130s` the nodes archived it afterwards, so their CPU time above the idle rate is the archive's.

| Run | Messages | CPU per message, with compilation | The same, in the later part | Requests per 1,000 messages |
|---|---|---|---|---|
| Packs cut at each mark | 188,190 | 101 µs | 64 µs | 1.4 |
| An unfinished block waits | 141,939 | 96 µs | 61 µs | 1.0; 0.73 while all blocks were full |
| The same again | 178,373 | 103 µs | 66 µs | 0.71 |

A block now waits up to a quarter of `archive.after` for its remaining records. What exceeds the 0.55 of a full block (three packs, an index and a listing) is each stream's first and last block, and the marker, which this short age checks every 16 s.

**The target of 5% is missed.** The first run's nodes spent 750 µs per message at 2,000 messages/s, so the archive adds 8%. The peak itself was not compared with and without it:
a run long enough for warm JVMs did not fit in the space. Of the 61 µs, about 35 are in the archive's thread, and the rest is reading the log, the event loop and garbage collection.
That thread's steps alone, for records of 11 kB:

| Step | µs per record |
|---|---|
| Allocating the pack | 1 |
| AES-GCM with a new key | 3.5; 47 in the first pack, before compilation |
| Upload, signed in chunks (the SDK's default) | 17.5, and it allocates the pack's size again |
| **Upload, signed once** | 13.3 |
| Reading back, with the checksum | 5 |

Encryption was expected to dominate, and is the smallest part. The upload hashes the payload with SHA-256; HTTPS was not measured.
Next would be one reused buffer for the pack and its read-back, and reading whole batches from the log instead of single records.

## A running cluster

Four nodes and MinIO, at 150 messages/s with `archive.after = 5s`: two nodes were killed and restarted, and MinIO was paused for 45 s and then killed. The history check
passed with 19,838 deliveries, and every node was ready at the end of the pause. Then every segment of every node was deleted. A backup read all 19,838 messages from the archive, with 1.01 requests per read,
and `list-lost` listed none. Deleting three mailboxes erased 174 records within a minute. The nodes' own repair is loud in that state: it logs each record that it cannot restore, and does not use the archive.

Three nodes with heaps of 512 MiB were offered 8,000 messages/s for 70 s and accepted 138,199, with `archive.after = 10s`. The archive fell about 20 s behind per node, caught up afterwards and
passed `archive verify`; the history check passed too. At that age packs are small and indexes are rewritten often: 3.2 requests per 1,000 messages. The nodes uploaded 16 kB per record
instead of 11 to 13. The cause was not examined; an update that fails, for example because a read times out, uploads its packs again.

[Eviction](archive-eviction.md) followed, and has the calculation for 40 PB.
