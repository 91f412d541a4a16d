# What "safe to stop" and "in service" prove

A review truncated one node's segments. `check-stop` then allowed its partner's disk to be replaced, and 447 messages were
lost: repair compared index entries, and the index is in another directory than the bytes. In a second run, one EIO in a
RocksDB flush kept a node out of service until an operator restarted it, while its status blamed other nodes.

The options below were compared by reasoning; only the chosen ones were built.

## Missing bytes

| Option | Outcome |
|---|---|
| Read every segment at a start | Hours for terabytes |
| Store each segment's size in the index | Needs a migration, and says which file is short but not which batches to copy |
| Compare each batch's end with its file's size, in the repair pass that follows every start | Chosen. No new format, and one `fstat` per segment |

Damage to a running node needed three additions. `check-stop` makes the partners compare their file sizes and read the current
Raft segment before they answer. The writer checks the size before each group commit, because a write behind a truncation restores
the size and leaves a hole. One checksum failure makes the next pass read the whole segment, because scrubbing verifies only 32
batches per step.

Damage does not withdraw the "repaired" state that slot moves use. A pass needs both peers, so one flipped bit would then have
blocked the automatic replacement of a dead member.

## A failed state store

| Option | Outcome |
|---|---|
| `paranoid_checks=false` | A failed manifest write stays fatal, and compactions no longer report corruption |
| Reopen RocksDB in the process | It has no WAL, so it reopens at an earlier state than every replica and the log index hold in memory |
| Exit at once | Needs a supervisor, and under an exhausted quota the next start fails too, although the node could still serve reads |
| Step down, wait until a test write succeeds, then `execv` the same command line | Chosen. With one injected EIO the restart began 0.8 s later (one run) |

A write stall blocked the event loop. `no_slowdown` alone would turn every slowdown into a failed apply, after which a replica
must probe both peers. So the slowdown threshold now equals the stop threshold, the node stops taking entries while stalled, and the
write-back cache holds what was under way.

## The end of a move

An idle group forgot at a restart that its last membership entry was committed, and awaited the replaced node. A WAL record with
the commit index would fix that with a format change. Flushing the store after each membership entry needs none, and such entries
are rare.

## A drained node

A former member dropped a batch only when both current members listed it. A batch that had reached only that member was never
listed, and pinned its whole segment. Deleting it would be wrong after a double loss, when it can be the last copy of accepted
mail, so the node sends it to the current members instead.
