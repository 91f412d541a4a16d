# Backup and restore

There was no backup. Copying the data directories looked like one, but the restored cluster assigned UIDs that clients had
seen, and `mbsync` skipped the new mail without an error.

## Physical or logical

A physical backup (RocksDB checkpoints and segments) would run at disk speed on all nodes. It needs a cut across every
partition and stream, must hold back releases meanwhile, stores each body twice, and restores only into the same map. It
also cannot return one mailbox. It was not built.

The logical backup reads through the ordinary mailbox queries and restores through the import command, so the keyed stage did
not change. Maildir as the format was rejected: one file per message, 26 keywords, no time zones. Snapshots share packs by
hard links, which needs no garbage collector. A pack with an expunged message is rewritten, so that erasure reaches backups.

Three nodes on one 8-core virtual machine, 130,638 mailboxes with 152,187 `inbound` messages (2.97 GB). One run each.

| | Seconds | With `TCP_NODELAY` on the admin server, and other changes of that hour |
|---|---|---|
| First backup, 8 jobs | 454 | 316 |
| Backup without changes | 64 | 45 |
| `verify-backup` | 7 | |
| Restore, 64 jobs | 321 | |

The cost is per mailbox: five requests, most with three linearizable queries. One command would need four hours to find that
40 million mailboxes are unchanged, so a cluster of that size needs the partitions divided among several commands. That is not built.
Removing the five snapshots took over six minutes on that file system.

## The registry

A node resolves an address with the registry epoch at which it loaded the user file. In a new cluster that is 0, so a verbatim
copy would give a reassigned address its *former* owner's mailbox after any password change. Restored removals
therefore get an epoch before all others. A mailbox whose user no longer exists is recorded as removed.

### An address that changed hands after the backup

The new cluster sees only the last version of the user file, so the successor got the former owner's mail until an operator ran
`directory detach`. Nothing distinguishes that from a password change. The backup now has a 64-bit digest of each user's salted
hash, and a restore detaches every address whose digest differs. Showing a stranger's mail cannot be undone, while an empty mailbox can.
Refusing the whole restore was rejected: among millions of users some password has always changed.

## UIDVALIDITY or a gap

Both. `mbsync` 1.4 recovers from a new UIDVALIDITY by comparing Message-IDs and keeps its state, so new mail must not take
UIDs that it knows. Messages before the backup, then 3 lost and synchronized, then 4 after the restore:

| Restore | 3 before | 30 before |
|---|---|---|
| New UIDVALIDITY and gap | Stops with `Unable to recover` | Fetches all 4 |
| The same UIDVALIDITY and gap | Fetches all 4 | Fetches all 4 |
| Copied directories | Fetches all 4 | Fetches all 4 |

Keeping the value was not the default at first, because two restores could overlap in UIDs. That made the first row the default.

| Way to keep restores apart | Verdict |
|---|---|
| A gap that grows with the snapshot's age | Fails when an old snapshot is restored first and a newer one next: the second gap is smaller |
| A first UID that depends only on the clock | 2^30 UIDs allow one per second for 34 years, and one replay skips 12 days of them |
| A record of each restore in the backup directory, whose gap later restores add | Chosen. Repeated restores of one snapshot double the gap, and the eighth falls back to a new UIDVALIDITY |

The first gap of 2^20 also equalled one replay's, and a cluster that needs a restore has probably replayed. It is now eight times that.

## Noticing a copy

No byte distinguishes a copy from the original. A gap after every restart of all three members would be general, but would
spend a million UIDs at each power cut. A file's inode number and creation time do differ in a copy. The members report that
in the recovery probe, and the leader's first operation starts the existing replay, so no delivery comes first.
`BackupTest` got UID 2 again without this. Volume snapshots keep inodes, and need `cluster declare-restore`.

## Shards

A backup that costs only what changed needs a change mark per mailbox, which is one more write per delivery, and snapshots without a directory
per mailbox. It was not built: at 15 messages per mailbox and day, nearly every mailbox changes between daily backups. `--shard K/N` divides
the work instead. It selects by a hash of the key, since a split between two commands would make partition ranges overlap or leave gaps.
At the rate above, 32 shards would visit 40 million changed mailboxes in under an hour, plus the time for their bytes. That was not measured.

## Names of snapshots, and the gap of a restore

A snapshot is named after the time, or after the second that follows the newest snapshot if that is later.

A restore with `--keep-uid-validity` keeps the UIDs of the backup. Each folder then skips the UIDs that clients may have seen since: 8,388,608, plus 16 per second of the snapshot's age,
plus the gap of each restore since the snapshot. The command records its gap in `restores/` beside the snapshots.
