# A body that sealing delivered got no reply (KB9)

**Found by** the history check, rule `missing_reply`. [An earlier fix](bug-unstored-body-gets-no-reply.md) covered bodies on no disk.

**Symptom.** A stream was fenced while a body was being stored. The connection closed without a reply, the sealing node delivered the
message, and the sender's retry delivered it again.

**Cause.** The writer gave up at the fence, although it learns the stream's checkpoint afterwards.

**Fix.** It waits up to 5 s, and acknowledges the request once the checkpoint covers it. The record then has two copies and is applied.
A scan no longer adds the dead records of a closed stream to the checkpoint, since the sweep also releases records that were never delivered.

**A regression.** The first form acknowledged within the predecessor's callbacks, so a pipelined client saw two acknowledgments in reverse order (I2).
A large simulation run found it. Each now has a task of its own, and the test pipelines two requests.

**Still open.** A record that the checkpoint does not cover in that time gets no reply. Usually the stream was closed without it, and the retry is the only delivery.

- 451 would be wrong (I3). The record is on a disk, where a slower takeover or a replay can find and deliver it.
- The writer could copy and deliver the record itself. But in a closed stream every record counts as finished, and the sweep may release it, so a 250
  could follow a delivery that the partition ignored. That trades a missing reply for a lost message, and was not built.

**Tests.** `StreamChangeTest.requestThatSealingDeliversIsAcknowledged`; `.requestThatSealingMissesIsAnswered` is an expected failure.

**Cost.** Such a connection closes up to 5 s later.

## Regression: an undelivered request could be acknowledged during an upgrade

Found by reading. A node of 09183ccf still adds the dead records of a closed stream to the checkpoint, and the writer merges that checkpoint.
The writer now waits for a takeover only if the cluster had format 2 at the append. A check at the acknowledgment would not suffice, since
an old node's checkpoint outlives its upgrade. During the upgrade a fenced request gets no reply, as in 09183ccf.

`StreamChangeTest.checkpointOfThePreviousReleaseAcknowledgesNothing` adds the sequence as the old scan does. Without the fix, the request was
acknowledged and never applied. No old build was run.

## The two failed histories, run again

Both schedules were reconstructed from [their descriptions](fault-check.md#eighth-round-451cf3b-and-9f67f30), with another recorder and far less load, on a busy machine.
Each ran once to its end and violated no rule: the growth with 6,934 accepted messages, and the upgrade with 4,578. In the upgrade, seven bodies got 451 while two members
were down. The split ended before the last fault of the first, and the last three of the second. An earlier run of the growth was stopped, because a wrong setting in the script
kept the new nodes from starting.
