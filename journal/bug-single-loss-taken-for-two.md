# ST2: one lost state store changed UIDVALIDITY

**Found by** an independent tester, storage. Two nodes were killed while clients of the third sent STORE. The third was killed later, and one of its
`.sst` files truncated. After the start, UIDVALIDITY had changed in 8 of 24 mailboxes, although no acknowledged operation was missing.

## Cause

The high-water mark was the last durable entry of the node's log, committed or not. A mark beyond every log and two voters that had restarted counted as
two losses. But a restart proves nothing, and a leader's uncommitted entry is on one member only. Three other paths led to the same verdict:

- A damaged last record of the Raft log, instead of a lost store.
- A probe copied another member's uncommitted position into its own mark, and that member then lost its disk.
- A probe compared one member's old report with a mark that another member had raised since.

The new check in the simulation then found a fifth path in 2 of its first 200 seeds. Two voters with empty logs counted as two losses, but one of them can
have stopped before it received the first entry of a new group.

## Fix

| Evidence that is beyond every log | Verdict |
|---|---|
| A position known to be committed (a second mark, new in the file and the report) | Two losses. UIDVALIDITY changes |
| A position that the node acknowledged as a follower, found in its log at a start, or learned in a probe | Possible loss. The message log is replayed, and UIDVALIDITY changes only if a finished delivery is missing |
| A leader's own uncommitted entry | None: it no longer raises a mark |

A probe whose reports suggest a loss asks all members again, so every report is newer than the mark.

Two empty voters are two losses unless one has known the group's members since its creation. The first form exempted every voter that knew them. An
independent tester then wiped two disks, and UIDVALIDITY stayed although a COPY was lost (VS2): one wiped voter had completed its probe before the others asked it.
A voter now reports that it learned the members from a group with entries.
A new group starts only after all its members have stored them.

Marks of committed positions alone were rejected: a follower's acknowledgment can commit an entry without the follower ever learning of it.
The middle row cannot be decided. A leader that lost power before its fsync leaves the same bytes as one that committed and was rolled back.
The old code chose two losses, which broke a promise within the fault model. The replay still finds every lost delivery there.

## Tests

`SingleLossTest`: the four tests of the paths above failed before the fix. Two more check that real double losses still change the loss generation.
The simulation has the fault `STORE_LOSS_AFTER_OUTAGE`, and checks in every seed that the loss generation stays 0; it had no such check.

## Cost

- Both fields are additions that older builds ignore. A mark from an older build counts as committed, so it keeps the old verdict until the group commits again.
- A probe that suggests a loss takes one more round trip, and so does the creation of a group. A node that stops in between delays that group until it returns or is declared lost.
- After two losses, a lost COPY or flag change no longer changes UIDVALIDITY if the only surviving mark did not know that it was committed.
