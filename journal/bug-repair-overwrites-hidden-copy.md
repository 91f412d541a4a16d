# Repair stored zeros for a hidden only copy (XL2)

**Found by** an independent tester, on real nodes.

**Symptom.** A node started with a temporary EIO on an entry header, and its running partner's copy of that message was damaged. `check-stop` allowed the
loss of the disk, and a drain deleted the segment. The message stayed unreadable after the error ended.

**Cause.** The node's repair found the batch in the partner's listing, got no intact copy, and indexed zeros. It then answered "missing" instead of
"unreadable", and later skipped the intact entry, because the index had the batch. An [attempt at WZ1](bug-index-gap-blocks-check-stop.md) had removed
the two guards that kept the disk.

**Fix.** A node with an index gap stores nothing for such a batch. It records the other holders as sources, so it repeats the comparison and `check-stop`
refuses to give up their disks. The two guards are restored.

**Tests.** `UnreadableOnlyCopyTest.repairStoresNoZerosForAHiddenOnlyCopy` fails with the guards alone.
`drainKeepsAHiddenCopyThatARunningPartnerHasLost` follows the tester's case.

**Cost.** The other records of that batch have one readable copy until the gap ends. Meanwhile `check-stop` and a waiting move attribute the read error to the partner as well.
