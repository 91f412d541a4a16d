# A damaged only copy was never erased (ZR1)

## Problem

Seed 501,571 of a [forced build](check-rounds-and-idle.md#models-and-seeds) kept an unacknowledged request beyond the erasure period. One node had stored the record, its writer had died, and a bit had flipped in it.
Only a record's content names its keys, so the sweep for unreferenced copies could ask no partition to release it. Once the stream was closed, the partner's repair stored zeros in its place.

`CorruptSingleCopyTest` reproduces this: the intact partner reported 46 corrupt batches in two minutes. With the record's own bytes gone, its two chunks still stayed,
because a record that cannot be read may list any earlier chunk.

## Options

| Option | Verdict |
|---|---|
| Ask every partition whether it has applied the sequence, then release the record | Impossible. A writer closes the gaps in a partition's applied sequences, so they include records of other partitions |
| Release it without asking | A key can refer to a record outside the checkpoint. After a second fault, its body would count as expunged instead of lost |
| Overwrite it with zeros, and let scrubbing accept zeros | A failing disk can return zeros |
| **Discard it** | Chosen. A read of a discarded record reports a loss, as it did before, and compaction removes its bytes |

Repair discards a record only if its stream is closed, no checkpoint covers it, both members have answered without a read error, and no other node has an intact copy. The sweep's read starts that repair within the erasure period.
The search for orphan chunks then ignores the record, unless its stream has lost a pair. No format or message changes.

The price: if both copies of a message that was in flight at a crash are damaged, their bytes no longer stay for a manual recovery.

The seed failed on its build, and passed with only `LogMaintenance` and `OrphanChunks` replaced.

## What remains

A finished record's spare copy still becomes zeros if both nodes of its intact pair are unreachable at the repair. That is by reading. It is erased with the message.
