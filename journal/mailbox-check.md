# Independent check of mod-sequences, transfers, imports, sorting and IDLE

This check is independent of the work on [mod-sequences](mod-sequences.md), [recorded transfers](recorded-transfers.md), [imports](imported-files.md) and [sorting](sort-and-thread.md).
It covers their code, histories on real processes, a comparison with Dovecot 2.3.19, and the tests that they changed.

## Promises and method

| Promise | Check |
|---|---|
| A MODSEQ never falls under one UIDVALIDITY | `lower_mod_sequence` and `reused_mod_sequence`, over listings through all nodes, from bitmaps and from records |
| A resynchronization gives exactly the server's flags and UIDs | `wrong_cache`. Four clients per mailbox follow RFC 7162 section 6, with silent and conditional `STORE`, `FETCH` by number, `IDLE`, `MOVE` and refusals. They cut 5% of their commands at a random response |
| `COPY`, `MOVE` and `RENAME` of `INBOX` apply to all messages or none | The single writers. Also a client that moves 4,096 messages back and forth, while another polls with `STATUS`, `EXAMINE` and `SEARCH` |
| `IDLE` reports a change within 30 s after a fault | 240 sessions. A mailbox gets no further mail until its sessions have reported the last, which would hide a miss |
| An import omits, duplicates and expunges nothing without saying so | Dovecot changes 60 Maildirs at random. After two imports, each is rolled back, changed and imported again |
| `SORT`, `THREAD`, `ESEARCH` and `LIST` follow their RFCs | The same random headers, folders and commands in Dovecot |

Exact equality needs a quiet folder, which would exclude the races. The rule instead compares a cache with the next listing: each message whose MODSEQ is at most the cache's
HIGHESTMODSEQ must be cached with those flags, and no UID may be cached that an earlier listing showed to be expunged.

## Defects

Each has a test that failed before its fix. All were first seen in the code, except the import's expunge.

| Defect | Cause | Fix |
|---|---|---|
| After a replay, a QRESYNC client kept the lost UIDs for good: 50,707 findings in one history, and none after the fix | A folder skips the replay's gap only before its next message. Until then the lost UIDs were above its last one, so `VANISHED` omitted them, and the client adopted the raised value | `VANISHED (EARLIER)` includes the pending gap |
| A selected session missed a replay until the folder's next message, and missed a change that reused a lost change number | It compared only the folder's counters, which a replay takes back | It also compares the partition's replay count, and then reads a snapshot and all flags |
| `FETCH` by number listed lost UIDs | The search for expunged ranges began 256 UIDs before the request | After a replay it begins at the first UID |
| A client that resynchronized during an import kept the UIDs that the import skipped last | Skipped UIDs have no value, and a batch without messages raised nothing | Skipping raises the minimum |
| Sets of modified UIDs were outside the memory budget | | A command reserves an upper bound after the mailbox's first reply, so an unavailable partition holds nothing |
| `--unknown-files import` expunged the only copy of a message, in 9 of 34 mailboxes | The restored source had assigned its UID again and expunged that file, which looks like an ordinary expunge | Once any folder proves the rollback, messages above their folder's last known file stay |

The last fix trades losses for duplicates of moved messages, which the refusal announces: no mailbox lost a message, and 23 instead of 15 had a duplicate.
Applying a replay's gap at the first read would have fixed the first two at once. It was rejected because an empty folder could then no longer adopt an import's UIDVALIDITY, nor an import keep its reserved UIDs.

**Open (KB20):** a rollback of all disks that loses a later run of an import lowers HIGHESTMODSEQ, because the replay's gap equals only 17 s of the clock.
`SELECT` with `QRESYNC` then lists everything, but `CHANGEDSINCE` does not.

## Histories

Three to seven nodes on oversubscribed CPUs, with data in memory, for 100-150 s each. About 35 messages/s, and eight mailboxes with caches. In total: 27,404 listings, 13,617 caches,
3,104 large transfers, and 9,467 notifications, of which none was missed and the slowest took 15.4 s. Only the first rollback violated a rule about mod-sequences.

| Faults | Runs | Other findings |
|---|---|---|
| Kills, pauses and isolation | 2 | None |
| Growth from three nodes to seven, with a kill during the split | 1 | None |
| Three members killed, two restarted and one declared lost | 2 | UIDs above the replay's gap, which the single writers' model expects in all partitions or none, and not in a restored export. In the second run, each mailbox fitted one of the two models, or equalled its export apart from the UIDs |
| Two members declared lost | 2 | One confirmed `MOVE` was lost as a whole (KB21). `list-lost` also named mail of the added clients, whose deliveries are not recorded |
| All nodes restarted on copies that were 15 s old; before and after the fixes | 2 | The rolled-back mail and commands |
| Backup, new cluster and restore | 1 | The mail and commands after the backup |
| Rolling upgrade from b4d3e84c, then a kill | 1 | Polls saw partial transfers until the second of the switch to stage version 4, and none later. One repeated import refused the files that a client had expunged before that. Both are documented |

Four more runs are not counted, because the script failed to start the old build or the added nodes, or sent `declare-lost` or `list-lost` too early.
Only 14 large transfers ended without an OK, so few kills met one. No history had a power loss, a full disk or a cut in one direction.

All 120 ordinary imports equalled Dovecot's state. All 60 rollbacks were refused without a change, and 475 resynchronizations, some from Dovecot's HIGHESTMODSEQ, were exact.
The 57 conformance cases for ordinary mail passed.

## Dovecot's answers

960 `SORT`, 120 `THREAD`, 600 `ESEARCH` and 960 `LIST` commands gave the same answers, apart from the order of `LIST` and from attributes that were not requested. Two inputs were then left out, and need no change:

- The address `<>` sorts as empty here, and as a placeholder in Dovecot.
- After `DELETE` of a parent, Dovecot lists it without `\Noselect`. It also counts a deleted but subscribed child for `\HasChildren`.

## Changed tests

| Test | Verdict |
|---|---|
| `FailedCommandTest` | Weaker: it was pinned to stage version 3, also for `FETCH` and for a `COPY` of one batch. Those cases run at both versions again |
| `PartialMoveTest` | Weaker: only `COPY` still met a failed request. `MOVE` and `RENAME` do again, at both versions |
| `ConcurrentFolderChangeTest` | Weaker: its renamed folder met only a leader of b4d3e84c. It now has a case for the single request |
| `AbsentSourceUidsTest`; the backup listing in `ChangedMaildirTest` | Deleted. Backups no longer list absent UIDs, and version 4 does not remove them for imported files. The slow removal (XT7) remains during an upgrade |
| `ChangedMaildirTest`, `RepeatedRestoreTest`, `UidsAfterLossTest` | The former expected failures now assert a refusal, and the result of an option. XT5 is refused, not resolved |
| The other tests of imports, restores, `FETCH`, views, admission and round trips | As strict |

The fixes changed two expectations, both still exact: `ModSequenceTest.replayModifiesEveryMessage` has the gap in `VANISHED`, and `UidValidityTest.skipsUidsAfterAReplayWithoutConfirmedLoss` the flags that follow a replay.
