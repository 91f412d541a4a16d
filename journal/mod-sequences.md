# Mod-sequences, and flags without records

## Problem

Without CONDSTORE and QRESYNC, a client resynchronizes with `UID FETCH 1:* (FLAGS)`: 4 MB and 68 times Dovecot's time for 100,000 messages. Its record scans were 21% of `provider-day`.
A delivery reads nothing, so it cannot store a value from the folder's counter. And the values must not fall under one UIDVALIDITY, although a partition can lose operations unnoticed.

## Where the values live

The alternatives were rejected by argument.

| Option | Verdict |
|---|---|
| In each record | A delivery's record is never rewritten, and `CHANGEDSINCE` would scan the folder |
| `last_uid + change_number` at the event | Still needs a value per arrival and per expunge, and a sparse import would add 2^32 |
| The UID in the high bits, so that arrivals need no storage | No room remains below 2^53 for the floor of an import |
| A log of changes, by mod-sequence | Grows with the changes, or sends a client that was away for long to a full scan |
| Blocks of values, with a maximum per block | Finding the changes reads one maximum per block, so it follows the folder |
| **Blocks of 64 values, and an index of the blocks by their greatest value** | Chosen |

Each arrival, change of flags and expunge of a message takes the next value, so the index keys are unique, and `VANISHED` is exact however old the client's state is. A delivery takes its value
when it is counted, as it does its UID. The last block is part of the folder's state: a folder below 64 UIDs has no new entry, and neither has a change of the newest mail.
A change of older mail adds a read, two writes and a deletion per block.

## Why no value falls

A folder has a minimum, which every message has at least. A client below it gets all flags and all expunged UIDs.

| Event | Rule |
|---|---|
| Upgrade | Existing messages have 1. Nothing was reported before |
| Replay | The minimum rises by 2^24 per replay, lazily from the partition's count, like the gap in the UIDs |
| Import, restore | Each batch raises the minimum to its time in microseconds, plus the replays' gaps. Dovecot's values and those of the lost cluster are lower |
| Split | The child copies the entries and the replay count |
| Double loss | The UIDVALIDITY changes |

Carrying the source's value in a backup would not do: clients know values from after the backup. A batch without messages raises nothing, except a source's first, because no replay repeats it.
A client whose value is above the folder's gets everything from `SELECT`, as a last defence.

A session that was selected before the minimum rose keeps reporting its old HIGHESTMODSEQ, so its client's next resynchronization is complete. Sending it all flags instead
would happen once per second during an import. The first version missed one path: a session's own `STORE` took the new highest value from its reply, and kept the old minimum.

`ModSequenceFaultTest` passed 8 seeds with faults, a split, an unnoticed rollback and two lost disks. Both of its default seeds fail without the replay gap, and without values for expunges.
Three real nodes were upgraded from b4d3e84c in turn under commands, without a differing checksum; the capabilities appeared after the third. A restore of their backup kept each UIDVALIDITY
and raised each HIGHESTMODSEQ, also for empty folders.

## Times

Three nodes and the client on four CPUs of a shared host, on disk. The folders are copies of one message, 90% seen. The last one has 1,250,000 UIDs, of which a random fifth is expunged.
Medians (ranges) in ms, of seven warm runs that alternated between the builds; three for b4d3e84c's flags of a million. The client is Python, and 20 messages change before each resynchronization.

| Command | 2,000 | 100,000 | 1,000,000 | With 200,000 gaps |
|---|---|---|---|---|
| All flags, b4d3e84c | 13.6 (10.5-17.0) | 458 (442-590) | 4,853 (4,646-5,491) | 6,150 (5,858-11,561) |
| All flags, from the bitmaps | 1.3 (1.1-1.9) | 29 (24-36) | 254 (231-321) | 400 (372-490) |
| The same with `MODSEQ` | 1.6 | 49 | 430 | 607 |
| `CHANGEDSINCE` with `VANISHED` | 1.1 | 1.7 | 1.4 | 1.8 |
| `SELECT`, b4d3e84c | 1.3 | 1.0 | 1.0 | 571 (451-659) |
| `SELECT` | 1.2 | 1.3 | 1.3 | 571, then 28 (25-48) |
| `SELECT` with `QRESYNC` | 2.9 | 3.2 | 2.8 (1.9-8.1) | 547, then 34 (26-37) |
| `STORE` of an old message: b4d3e84c; with `MODSEQ` | 1.1; 1.4 | 1.4; 2.0 | 1.3; 2.0 | 1.7; 2.2 |

A resynchronization receives 1.4 kB at every size. The flag listing and its formatter were not measured separately.

**Wrong guess:** that `SELECT` was already independent of the folder, as the manual said. Only folders without gaps had been timed. The leader and the session each merged the expunged UIDs
block by block, which took quadratic time. Appending ascending parts alone gave the second figures, in a later run. The rest is linear in the gaps, because message numbers need all of them:
only a view that sessions share could avoid it.

**A smaller reply to `STORE`.** Each replica stores a command's reply, which had whole records. With only the flags, a `STORE` of 10,000 messages took 85 ms (62-198) instead of 109 (76-231),
and b4d3e84c 84 (63-190): 30 alternating runs on oversubscribed CPUs. So it about pays for the mod-sequences. The rest is 40 commands in turn, each of which rewrites 256 records on
three replicas. Only flags that live in the bitmaps alone would change that, which was not built.

## Real clients

- `imaptest` passes all its 101 scripted commands for extensions. With `qresync`, ten clients and checkpoints, it reported nothing in three runs of 15-29 s, two of which reconnected 2,100 times.
  Unpatched, it aborts when a `SELECT` with `QRESYNC` reports a new message, as RFC 7162 requires: `mailbox_state_handle_fetch` needs `array_idx_get_space` for its UID map.
- NeoMutt 20220429 logs "QRESYNC failed" and reads all flags after an older message was expunged. **Wrong guess:** that the responses were out of order. It does the same with Dovecot 2.3.19.
