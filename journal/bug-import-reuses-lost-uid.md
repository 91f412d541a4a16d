# An import after a replay reused the UID of a lost message (KB41)

**Found by** review of the [import across a replay](uid-validity.md#an-import-across-a-replay).

**Symptom.** A COPY or delivery gets the next UID of an imported folder, and is lost unnoticed, for example with restored copies of the data
directories. The import then gives that UID to another message, under the same UIDVALIDITY.

**Cause.** An import omitted the replay's UID gap if the surviving state had only imported messages. That proves nothing about the lost operations.

**Fix.** Each batch reserves the UIDs up to the last of its run. Restores do the same.

- Another message in a folder with reserved UIDs changes the UIDVALIDITY at once. Lost operations thus cannot have given a reserved UID to another
  message under the source's value. This also mends a case without any loss: a delivery after an interrupted import took a UID that the source's clients knew.
- Only UIDs that were reserved before the replay omit its gap. Later ones follow the gap, under a new UIDVALIDITY.
- A folder that a replay creates again keeps the gap for its next message.

**Rejected on paper.** A gap before the first message that is not imported. No UID would repeat, but a client that had seen the high UID would skip the lower ones.

**Tests.** `UidsAfterLossTest.importDoesNotReuseTheUidOfALostCopy`; in `RepeatedTransferTest`, `otherMessageTakesNoUidOfAnUnfinishedImport`,
`laterImportReusesNoUidAfterAReplay` and `unfinishedImportKeepsItsUidsAcrossAReplay`.

**Cost.** Stage version 3. If a run after a replay brings messages that the source got after the previous run, clients download that folder again.
A folder that does not keep its source's UIDVALIDITY does not keep the UIDs either, in a partition that has replayed.

## Batches without a reservation (PT1)

**Found by** a review of changed tests. The fix had added a reservation to the input of its test. The original input still failed: two messages had
UIDVALIDITY 77 and UID 2.

**Cause.** Stage version 3 kept the old rule for batches without a reservation. Release 09183ccf writes those to the message log, and a replay after
the upgrade can apply them.

**Fix.** Such a batch counts as one that has reserved nothing, so its new messages follow a replay's gap, under a new UIDVALIDITY. Stage version 2 keeps its results (I14).

**Tests.** `UidsAfterLossTest.importWithoutAReservationDoesNotReuseTheUidOfALostCopy`. The case was not run on real processes.
Two tests in `UidValidityTest` required the opposite of the same input: `importKeepsItsUidsAcrossAReplay` and
`replayRestoresUploadsWhoseFolderOrPreviousMessageIsLost`. Their inputs and assertions now run at version 2, and with a reservation at version 3, where
the COPY follows the gaps of both replays.

**Cost.** If a replay after the upgrade is the first to apply a batch of the previous release, clients download that folder again.
