# A full node freed no space and repaired nothing (ME1)

**Found by** an independent tester, membership. The repair was one of that tester's leads.

**Symptom.** After a fourth node had taken a quarter of a full cluster's slots, the old nodes freed nothing, and 452 continued.
A full node that restarted while it lacked a batch never finished its repair, so no slot of that copyset could move.

**Cause.** Compaction took only segments that were half dead and whose live bytes fit in a quarter of the free space. Repair waited while the node was full.

**Fix.** `SparseSegments` takes a segment that is a tenth dead when space is short, and a hundredth on a full node, the sparsest first.
A round may use three quarters of the free space. The repair of a slot that the node already had continues down to half of the memory budget.

**Rejected.** A tenth as the lowest share: one node that joins twenty frees only a twentieth.

**Tests.** `FullDiskTest.fullNodesReclaimSegmentsThatAreAQuarterDead`, `.fullNodeRepairsItsOwnSlots`.

**Cost.** A nearly full node writes up to 9 bytes for each byte that it frees, and a full one up to 99. Both borrow from the space that is kept for accepted mail.
