# Check of the upgrade, bulk commands, index copies and machines

A model that wrote none of this code ran it as processes, on one overloaded host, with data on tmpfs. The runs therefore check answers, not speed or fsync.
`tools/history-check` recorded and checked the clients of every run. Two more clients had an exact model:

- The only writer of a mailbox of 1,500-3,000 messages sent random `STORE`, `COPY` and `EXPUNGE`. After each it compared the flags from bitmaps and from records, `UNSEEN` and three searches.
  After a failed command, each message had to have its old or its new state.
- A reader compared searches of 48 mailboxes with the words that had been sent.

## Promises and results

No run lost mail or gave a wrong answer. Each row is one run, unless it has a count.

| Promise | Run | Result |
|---|---|---|
| A rolling upgrade from b4d3e84c works, and can go back until the format rises | Three nodes; one went back once; kills of an old node, of a new one, and as the format rose; then an empty disk | Three runs, the last at b611fc3a: 39,401 accepted, 586 large `STORE`s, 1,593 searches |
| The same by zone | Six nodes with 82,000 indexed deliveries; `reindex` in the mixed cluster; a kill | Nothing was copied before format 12. Afterwards the old build's segments were. Three nodes repeated it at b611fc3a |
| A bulk `STORE` equals single ones, also for QRESYNC | 20 kills, pauses and network cuts; a third of the caching clients' changes were large | 573 large `STORE`s by the model's writers; 1,424 caches agreed |
| Outdated records are never visible | After bulk changes: backup and restore of a mailbox, export, an incremental import, a reused keyword bit, `RENAME` of `INBOX`, `MOVE`, retention | Equal flags. The import changed only messages that no client had changed |
| A download is exact, omits expunged messages, and a slow one delays nobody | 40 clients of 800 messages stalled for 25 s, while half of the messages were expunged | Another download took 20 ms. Five connections closed within a literal, and one with c5814c27; an expunge there is a documented cause |
| Searches are complete during a copy | 49,000 deliveries; a deleted index, a damaged one, `reindex`; kill or SIGSTOP of the source and of the receiver, which also led partitions | 3,033 searches with hits |
| The same beyond one export per partition | 815,000 deliveries, a seventh expunged; a kill of the source | 949,000 outputs copied |
| The same in a split | From three nodes to seven, then a drain; twice, once with a kill | 163,000 and 281,000 outputs copied |
| The same with a full disk | The receiver's, then the source's, during a copy | No exit. Bodies were read instead |
| Words leave within `erasure_period` | A period of 120 s, and expunges during a copy or split; three runs | No file in `index/` had the word after 61-86 s |
| `index/copies` is temporary | All of those runs | Empty after each recovery |
| Machine files work with TLS and seeds | Three machines of two nodes; reload, `cluster restart`; a fourth joined, restarted, was drained and removed | No message refused or unanswered. Its supervisor exited with 69 |
| A stop takes at most a minute | SIGTERM during a restart, beside a paused partner, with a partner that crashed, and of all machines at once | 6-9 s; 45 s for the last node of all |
| A bad file stops one node only | An unknown key, then `cluster restart` | Exit code 1; the node returned once the file was corrected |

## Concurrent restarts

Only the command checked that a stop was safe, and the manual said to run one at a time. But `--machine` invites one command per host.
The window is short: six sets of concurrent commands caused no outage. Three simultaneous `POST /nodes/restart` stopped all three nodes, three times of three.

| Option | Decision |
|---|---|
| A lock in the map | No. It needs a format and an expiry, and a dead command would block the next |
| The node repeats the check | Not enough: two checks can overlap |
| **The node reports "stopping" first, then checks, and withdraws after an obstacle** | Chosen. Of two partners, the later one always sees the other |

The same requests then stopped one node, one node and none. A refused command asks again after half a second.

## The size of `index/`

It did not stay doubled. On corpus mail, a node had 51.3 MB before `reindex`, and 51.8 MB from 10 s later. In a split, one had 149 MB instead of 53, and 71 MB half a minute later.
Inputs of a merge stay until the next commit, which can take a minute; that probably explains the earlier observation. Two effects last:

- A copy has one segment per partition. Where messages go to many partitions and have many rare words, each segment repeats those words: 29 MB instead of 20, until they merge.
- While the only holder is down, the bodies are read for both other members, and nothing removes the third copy. A restart of 7 s during a rebuild caused 163,000 such reads of recent mail.

## Tests changed since c5814c27

None became weaker. The seed of the deleted `FailingSeedTest` has a deterministic successor in `ErasureAfterDamageTest`. Two checks became narrower with the product:
random seeds with an archive now always evict, which leaves `archive.keep_copies` to `ArchiveTest` and `ArchiveCommandTest`, and the count of requests for a cached read omits those for the owner's marker.

## Not run

Rescans and UID renumbering after a bulk `STORE`, half-closed downloads, systemd, a zone's restart near the peak, and copies with the archive.
