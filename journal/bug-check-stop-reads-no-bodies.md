# `check-stop` allowed the loss of the last intact copy

Known from reasoning and from three simulation seeds (KB4), and shown on real processes by an independent tester, storage.

The partners compared only file sizes. Same-size corruption, a bad sector, or an index from another disk stayed unknown until
scrubbing reached it, which takes months on a large disk.

Now each partner reads every batch of the pairs that it shares with the node, and rewrites the corrupt ones, before it agrees
(`PairVerifier`). That can outlast a request, so the asking node names the reading with a random id and the command polls. A safe answer
drops the id: an earlier reading never answers a later question.

| Option | Outcome |
|---|---|
| Read only with a new option | The documented command would stay unsafe |
| Accept a reading that began after a given time | Needs comparable clocks, or restarts whenever a request is slower than the first |
| An id for each series of requests | Chosen |

The reading repairs by itself and does not rely on the corruption listener, which drops reports beyond 32 concurrent repairs.

`StopCheckTest.diskIsGivenUpOnlyAfterThePartnersHaveReadTheirCopies` lost a body before the fix, with flipped bits and with bad sectors.
The older cases of that class and the simulation's disk replacement use the check without the reading, so that they still test the size checks.

Cost: `check-stop` reads as many bytes as the node stores, spread over its partners. A restart does not need that, so it has
`--keep-disk`. The reads go through the page cache, so a sector that fails under a cached page is not seen. A partner with the previous
build ignores the new request fields and checks sizes only.

**Regression (VU3).** `--keep-disk` first had a route of its own, which the previous release lacks, so the check before an upgrade's first restart failed.
An independent tester found that in a rolling upgrade. It is now a parameter, which that release ignores.
