# Code for earlier releases

**Problem.** A review listed code that seemed to serve only programs of 0.1.0 and 09183ccf, or clusters that mix with them: 15 checks of `FORMAT_2`,
the mailbox stage's write paths for versions 1 and 2, two members of the public API, `LegacyCopyDetector` and `IndexUpgrade`. It proposed to require a finished
upgrade to b4d3e84c, and to delete all of it. But the data directories of all three releases must open in this build, also after a kill under load.

The test for each item was therefore: does it depend on the *map's* version, which says what peers read, or on a version in *stored bytes*?
Only the first kind can go. That was a smaller part than the list suggested.

## Deleted

| Gate | What this build now always does |
|---|---|
| `Rpc.setDropReportCondition` | Reports dropped responses |
| `ReleaseReceiver` | Lists the pending chunks of a released record |
| `MessageLog.hasExactCheckpoints` | Acknowledges a fenced request that a takeover has delivered |
| `FailedItemClient` | Waits for the retried items |
| `PartnerClocks`, `StageRequirements` | Asks partners for their clocks and vertices |
| `OutcomeReader` | Stores the SHA-256 hash, never the former one |
| `ClusterAdministration` | Records a revocation |
| `NodeOperations.areAllNodesUpgraded` | Starts the index's rebuild without waiting for old nodes |
| `FormatVersions.PARTITION_SPLITS` | Splits; a split waits for every node anyway |

## Kept

| Code | Why |
|---|---|
| Five checks of `PartitionOperation.format_version` | A Raft log can hold such operations, and each replica has applied a different prefix. Other results would make the replicas differ |
| The mailbox stage's versions 1 and 2 | The same: any command can be in the log of 0.1.0 or 09183ccf. A partition also stays at its version until all three members run the new build, so with a dead member these paths serve new mail |
| `Graph.withSourceSelector` | Reads the log records of 0.1.0, which name no source. A takeover or a replay can read one for as long as its message exists |
| `TrackingOptions.formerContentHash` | Now only compared. Without it, a repetition within a day of a direct upgrade from 09183ccf would get 422 |
| `LegacyCopyDetector` | Without it, a copy of a 0.1.0 directory would reuse UIDs (`ReleaseUpgradeTest.skipsUidsOnCopiesFromBeforeTheUpgrade`) |
| `IndexUpgrade` | A migration. It takes months in a large cluster, so requiring its end would block the upgrade from b4d3e84c for that long |

All of these can go once a release no longer opens the data of 0.1.0 and 09183ccf. Even then the first three need proof that no log holds
an old entry, because a cluster of b4d3e84c can.

## Refusing a mixed cluster

Without its gate, the checkpoint of a 09183ccf node could make this build acknowledge a message that was never delivered. So a mixed cluster must be impossible,
not only undocumented. 09183ccf and b4d3e84c both speak wire version 5, and only the map's version tells a supported mix (2) from an unsupported one.

| Option | Verdict |
|---|---|
| Refuse every map below 2 | The data of two releases would not open |
| Start only when every member answers with this build | One dead node would block the cluster, and `declare-lost` needs a running node |
| Raise the map to 2 at once, so that an old node stops itself | It runs until it has fetched the map, and an old leader never raises it |
| Poll, and stop when an old node appears | The same window, and one forgotten node stops all its partners |
| **Ask the partners at the start, and speak only wire version 6 below format 2** | Chosen |

`EarlierReleaseCheck` gives the operator the error, before the node replays or converts anything. The handshake gives the guarantee, also against a node that starts later.
The check fetches the old nodes' map before it refuses, because a node's own copy may predate the switch to 2. `UnfinishedUpgradeTest` covers both outcomes with b4d3e84c's real build.

One run with the real build of 09183ccf, on its three-node fixture: the new node exited with 1, and left `log/`, `raft/`, `identity` and the map byte for byte as they were.
It had opened RocksDB, and created `admin.token` and `users.index.0.tmp`. The old build then started on that directory and became ready. In the reverse order, both sides logged
the two ranges of versions, and the map stayed at 1 until the third node was upgraded.

Limits: a node that joins through `seeds` is in the map before it is refused, and must be removed. A node with a stale map, all of whose partners are down at its start,
refuses b4d3e84c until it restarts. Production code gained 142 lines and lost 110, so the gain is not size, but that no protocol has a second behaviour below format 2.

## Other proposed deletions

| Code | State |
|---|---|
| `FinalReports` | [Deleted](voter-demotion.md) |
| The stream quorum | Only in `OrderedStreamOpener`, which a rolling upgrade from b4d3e84c [needs](log-exclusions.md#streams-without-a-quorum) |
| The inference of accounts | [Deleted](account-ids.md) |
| `CodeFingerprint`, `FieldFingerprint` | Kept. The manual promises that a node refuses an undeclared change. A state checksum finds one only after the replicas differ, and not at all if all nodes restart together |
| `AdminProxy` | Kept. Every admin route takes the JDK's `HttpExchange`, so replacing the server means rewriting its authentication and streaming too. Not tried |
