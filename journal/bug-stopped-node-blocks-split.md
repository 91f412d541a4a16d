# A node that stops after a split is planned blocks the split (KB26, partly fixed)

**Found by** a developer, by reasoning. No child partition started, not even those without a replica on the stopped node.

**Cause.** Before they create a group, its members asked every node of the map, in case the group exists on the nodes of an earlier map.

**Fix.** The members of a pending child ask only each other, if none is lost and no slot is moving. A slot moves only while the other members have
the group, and the move ends when the target has it. Three empty members of an existing group would thus be three lost disks.

**Test.** `MapChangeProgressTest.stoppedNodeDelaysNoSplitOfOtherCopysets`. **Cost.** None known.

## What stays open

The children with a replica on the stopped node C still wait. Their parents serve the keys meanwhile.

The attempt let A and B create the group while C is suspected. `splitEndsIfANodeStopsAfterThePlan` then passed, but 3 of the 10 cases of `GroupCreationTest`
reported a lost majority after one lost disk, which changes UIDVALIDITY. After a restart of all three, these histories leave the same disks:

1. C never got the group. A and B committed entries, and B's disk was replaced. Nothing is lost, so UIDs must stay.
2. C joined while A was cut off, and committed further entries with B. Then C's disk was rolled back and B's replaced. UIDVALIDITY must change.

A group that starts with two voters and adds C later would avoid that. Its members would first have to agree on those two through the map group, and
its keys would depend on both. That is a new step of the split, and was not built for a delay that makes no key unavailable.
