# A confirmed sender rule stayed on one node (ME3)

**Found by** an independent tester, membership. `sender block` through a drained node exited with 0, and no other node ever blocked the address.

**Cause.** Rules travelled only on heartbeats to partners. A node without slots has none, and groups of nodes need not share a copyset.

**Fix.** The command exchanges rules with all nodes twice: first so that its version exceeds every earlier one, and then to store it. It fails unless two nodes
confirm. Every 5 s each node also exchanges rules with the next node by id that answers, which reaches those that were down or join later.
Requiring all nodes was rejected, since one of 300 is usually down.

**Test.** `SenderCommandTest.reachesANodeWithoutSlots`. The other case of that class expected exit code 0 from a node that was alone. It now expects 1, and 0 once a second node runs.

**Cost.** One request per node every 5 s. The command takes up to 6 s longer while a node is silent, and fails while only one node has this release.
