# Two lost or rolled-back disks lose confirmed commands (KB20, KB21; open)

**Found by** review. Both are beyond the fault model.

## Why the commands cannot be kept (KB21)

A command is confirmed once two of three members have it, since one may be down. If those two disks are lost, no copy exists. The message log has
two copies too, so writing commands there would only change which pair is fatal. Three copies would stop every mailbox of a node that is down.
`CommandDurabilityTest.confirmedCommandSurvivesTwoDiskLosses` is the expected failure.

## What the system can know (KB20)

`LossReportTest` confirms a command without the first member, and damages the other two.

| Fault | Result |
|---|---|
| Two empty disks | The loss is reported, so UIDVALIDITY changes |
| Two rollbacks, while the first member ran with a stalled disk | The test's condition holds: the command is kept or its loss is reported |
| Two rollbacks, or one and an empty disk, while the first member was down | Unnoticed; expected failure |
| Three rollbacks | Unnoticed; expected failure |

The first guess was that one empty disk and one rollback would be noticed. The run refuted it. In each unnoticed case, the disks are byte for byte those
of a history within the fault model: a power failure at the time of the snapshots, with at most one lost disk. That history must keep its
UIDVALIDITY (I8), so no rule of the three members can be right in both. Copies that are restored twice equal copies that are restored once in the same way.
Only the operator knows, and says so with `cluster declare-restore`.

In a larger cluster, a front end outside the copyset may have seen the lost reply. Using it as a witness was not tried: it would need Raft positions in
every reply, and its memory ends with its process.

**Changed.** The end of a replay was logged alike with and without a loss. The leader now logs a warning after a confirmed loss.
