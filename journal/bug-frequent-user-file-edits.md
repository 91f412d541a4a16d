# Frequent edits of the user file stalled a node (VA5)

Found by an independent tester, accounts, on three node processes with one shared file and no fault. After an edit every 1.4 to 2 s,
two nodes refused an added user for over 45 s and accepted a removed one for 8 s. It was a regression of [the order of versions](bug-user-file-order.md).

| Cause | Fix |
|---|---|
| A node loaded a file only if two checks in a row saw it, so nodes with different phases skipped different versions. A file that was replaced every second, or during each build of its index, was never loaded | A check opens the file, and the next one loads it if it is unchanged or has been replaced. A replaced file is complete |
| The 30 s waits for versions that no other node had ran one after the other | They run concurrently |
| A node waited for a version although another node had recorded a later one | That ends the wait. The later version must have been recorded during the wait, since an older one with equal content proves nothing |
| Waiting versions counted toward the limit of eight, at which a node stops loading | They do not count. The timeout limits them to about 30 |

## A second bug behind it

A new seeded test gives each of three nodes every third version, for up to two minutes. With the four fixes, 7 of 40 seeds gave a renamed
user an empty mailbox. After its timeout, a lagging node repeats a removal and its reversal, so the account starts in a version that the
leading node does not include. That node could not identify the account of a later rename, and recorded a new user.

It now records an ended placeholder account at the new address, with the epoch of the change that it lacks. Lookups fail temporarily until
a node that identifies the account records the rename. The first two forms of this still failed one seed, of 40 and of 120: the
placeholder must follow a second rename, and any node that identifies the account may replace it. The last form was run with that seed and two others.

Rejected on paper: ending the wait when eight versions are queued, which makes nodes record unordered versions four times sooner; and
dropping queued versions, which loses a removal that only one node has seen.

## Tests and cost

`UserFileBacklogTest`; each of its tests failed before the fix.

- A waiting node can hold about 30 indexes on its disk instead of eight, fewer if one takes over a second to build.
- A file that lasts less than two seconds is more often loaded, so a brief mistake can apply for a second.
- The limit of eight versions remains while the registry is unavailable.
