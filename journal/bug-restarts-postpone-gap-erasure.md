# Restarts postponed the erasure of a segment with an index gap (LG2)

**Found by** reading the code; a developer confirmed it.

**Symptom.** A bad sector hid an entry's header, and the message was expunged. Its bytes outlasted the erasure period on a node that restarted more
than six times per period.

**Cause.** Compaction keeps such a segment for a sixth of the period, which counted from each start.

**Fix.** The gap's index entry holds the time for which the node has run with it. Rejected: storing the wall-clock time, because a clock jump would
then delete a segment that may hold an only copy.

**Test.** `HiddenRecordErasureTest.restartsDoNotPostponeTheErasureOfASegmentWithAnIndexGap` fails without the fix.

**Cost.** A node with a gap flushes its state store every 7.2 minutes at the default period. A shorter run does not count. The earlier value of the entry, 1, means an age of 0.
