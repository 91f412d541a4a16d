# The message log restarts without an absent member

**Problem.** After [demotion](voter-demotion.md), the partitions of a restarted B served while A was down, but B's message log still awaited A. With one of three zones down B
accepted no mail, a cluster of three accepted none at all, the copyset repaired nothing, and A was never replaced there. Independently, a node opened a stream only
with a majority of its partners, which one zone's outage denies to every node.

**Decision.** The log acts between the two faults too: B *excludes* A, with C as the witness. [The message log](../docs/message-log.md#restart-without-a-member) has the rule.
Streams need no quorum, because partitions close them one by one.

## Options

| Option | Result |
|---|---|
| Catch up without a suspected member | Closes a stream without its only copy. `wipedWriterAndOneMemberDoNotCloseAStreamWithoutItsOnlyCopy` refutes it |
| A new stream names its holders' processes, which cannot have forgotten anything about it | The first plan, not built. It is sound for that stream, but proves nothing about older ones. B is never repaired, so no old stream closes, A is not replaced, and replays, sweeps and the archive wait. Each restart also changes the streams of all partners |
| That, and a witness only for the replacement | Unsound, see the last row below |
| End A's move without a proof that B is complete | A hands its batches over if it returns, but until then reads call a body lost that has a copy, and streams close without it |
| Tie the log to the Raft group's demotion | The marker commits without the log's consent, a copyset may have no partition, and nothing shows that B's *log* is current |
| The witness holds a digest of B's pair | Releases change the digest while A is down. One without releases needs a scan of the whole index |
| Exclusions only in memory | Simpler, but a power loss of both survivors would forget them |
| **B's index has the exclusion, and C the same record** | A disk with that record descends from the time of the promise. Its index then lists every batch of the pair, so repair compares B with itself, which also finds missing segments |

The two members exclude independently. One shared record would need an agreement between them, and the proof for B needs only B's promise.

## Counterexamples

`python3 tools/restart-model/copyset_model.py` explores one copyset with one stream and record, a sealer, a writer that ignores the close, three restarts with a current, an old or an
empty disk, and two exclusions. One member at a time has lost data. The full rule has no violation in 1,454,486 states. The model has no slot moves, releases or lost members,
and a catch-up is atomic; the simulation covers those.

| Without this rule | Shortest violation |
|---|---|
| B omits A only on a witness's word | A and B store a record. B is wiped and catches up from C |
| The witness proves fences, but only B's own disk proves records | The same, with an exclusion before the wipe. Planted as `trust-witness-for-records` |
| The witness gets B's fences | A and B seal a stream. B excludes A and is wiped. B and C acknowledge an append to the closed stream |
| B completes no append with A | They store a record after the exclusion, and B is rolled back to the exclusion |
| B counts in no seal with A | B's fence follows the exclusion, so C lacks it. B is wiped |
| B stores and copies no batch of that pair | A has a batch alone. B copies it, a takeover finds two copies and delivers, and B is rolled back. Refusing only the acknowledgment is not enough |
| C deletes the exclusion before B does | B resumes with A, and is rolled back. Planted as `end-exclusion-before-witness` |
| An update needs C's current ticket | A delayed update restores an exclusion that has ended |
| A restarted C keeps only what B confirms | C is rolled back to an ended exclusion, and recovers. A later wipe of B is a single loss again, and trusts it |
| No append before the catch-up, even in a new stream | B is wiped, appends with A without asking C, and is restored from a snapshot that has the exclusion |

**The model also found a fault of b4d3e84c.** A answers a fence, is wiped, and catches up from B and C before the same fence reaches B. The sealer counts A and B, and A and C still acknowledge appends.
Appends and releases already compared the members' incarnations; scans now do too. No seed had shown it.

## Streams without a quorum

These were found by reading every use of the order of epochs, not by the model.

| Use of the order | With a lower epoch after a wipe and an old clock | Rule |
|---|---|---|
| A partition's floor closes all lower epochs | Acknowledged mail is dropped as a duplicate | From 2^58 on, a floor closes one stream. `RestartWithoutPartnerTest` opens a lower epoch on purpose |
| Floors of b4d3e84c | A clock in 1970 would fall below them | The constant bit, instead of a wider random part alone |
| A floor also closed the streams whose announcement was lost | Their command results would stay | A writer repeats its last eight closed streams |
| Partners seal streams below the writer's current one | A higher old stream stays open for ever | Heartbeats report it, and the writer opens a stream above it |
| Streams below the first own one belong to ended processes | An ended process with streams on both sides loses live chunks | Ended streams are those that this process did not create. `CopySweepTest` |
| The archive | None: it keeps its progress by epoch, and takes only finished records | |

A node without a slot now has an ordinary stream without copysets. The quorum, `askFormerPartners` and command-only ids remain only in `OrderedStreamOpener`, which runs until
the map has format 7. The next release can delete that class.

## Mistakes

- The first epochs began at 2^62. All 54 seeds with an archive among 300 failed, because object names allow 18 digits.
- A pass that omitted an excluded source forgot that source's read error, so a move ended without a hidden only copy. The expected failure of XL1 passed, which showed it.
- `FullDiskTest` still failed after the log's part, in Raft: a member that cannot write answers no probe, and was demoted only after 10 s. Heartbeats now report failing writes, and the delay is then 3 s.
- The first version of a planted bug ended the exclusion once the witness was suspected, and none of 40 seeds failed: the call to the witness was still awaiting its timeout.
- The simulation at first missed `trust-witness-for-records` in 40 seeds, because the second repair pass copied the records once A was back. It now checks, while A is still absent, that a member which
  reports itself complete has every referenced record of its pairs. 4 of 12 seeds then fail.

## More seeds

Of the seeds 300000 to 302499, only 302055 fails, with `I5_EVERY_COPY_RECLAIMED` (RC1). Twenty requests stay stored. The four that the failure lists were written by node 2, which was replaced as a writer three times,
and were neither acknowledged nor applied. Drains and joins have moved their copies. All liveness checks before that one hold. The cause, found later: one compaction round of node 2 took so long during the faults that its pause of four times that duration stopped erasure for minutes (`log_erasure_age_seconds` showed it). The pause now ends after a sixth of the erasure period, and the same trace is clean at 72 s. A seed takes about 2 s, so 100,000 need over 50 CPU hours.
