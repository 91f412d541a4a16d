# A late node replayed edits of the user file (CO1, CO2, CO3, CO8)

[Ids](account-ids.md) have since replaced the inference of accounts from a user file.

Found by an independent tester, connectors, on three node processes.

| Id | How it showed |
|---|---|
| CO1 | A node that reconnected repeated the removal of a `*` user, and emptied the mailbox of the address's next user |
| CO2 | A node that was stopped during a rename repeated it, and undid a later `directory detach` |
| CO3 | On a node that got an old version late, the former user's password opened the next user's mailbox |
| CO8 | A line was restored while another account had the address. The next password change switched to that other account |

## Cause

A version's epoch was the registry's counter at the time when a node recorded it, so an old version on a late node looked
newer than every change. Additions had no epoch at all. And a restored hash selected an account in each lookup, but never
made it the current one.

## Fix

A version has one epoch in the whole cluster. `FileVersions` identifies it by a digest of its entries, and keeps a graph in
the registry's root whose edges say "a node had this version before that one". A change has the epoch of its version.

- A change applies only if its version includes the address's last change. Repeated and late reports have no effect.
- A lookup takes the account whose start its version includes and whose removal it precedes. If the graph does not order
  them and the hash identifies no account, the client gets a temporary error.
- A restored hash ends the current account and starts the restored one. A hash restores once.
- A node that has missed a version sees other differences than the operator made: a rename after a password change looks like
  a removal and an addition. It waits for a node that has missed none, and records its own differences only after 30 s.
- A content that returns is a new version. A node takes the oldest candidate when it records, which undoes nothing, and the
  newest when it looks up, because it cannot notice that it missed an edit and its reversal.
- The first new password after a detach starts an account, so an outdated node does not open the new owner's mailbox for the
  old password. This case was found by reading.

The registers are still compare-and-set values with additional fields, so no stage version is needed. A change of an earlier
release has an epoch without a version, and is ordered by number. Until the last node is upgraded, old nodes still have the bugs.

## Options that were rejected on paper

| Option | Why not |
|---|---|
| Order versions by the file's modification time | A late copy has a new time, as in CO3 |
| A linear log that appends each unknown version | An old version that only a late node had would follow all changes, and so would that node's later ones |
| Only a node with the newest version may append | The loss of that node blocks all edits |
| Record every hash of each account | One write for each password change of 40 million users, and `*` lines still have no order |

## Tests

- `UserFileModelTest` applies 120 random steps for each of 30 seeds to four nodes, and compares every node with a model after each
  step. Its first form failed for 40 of 40 seeds before the fix: 36 by assertions, and 4 by errors that were not examined.
- `UserFileOrderTest` has the four cases, and versions that only one node had.
- `RegistryUpgradeTest` reads a registry and an index that 09183ccf wrote, including the state of CO8, directly and as a backup.

## Cost

- Availability: see "Nodes with different files" in docs/directory.md. Two tests of `UserFileAccountsTest` expected a new node to
  decide that its file, which no other node had, was newer than a removal. That guess is CO3, so they now give the file to the other node too.
- Each load and each start reads the index once more for its digest. Not measured.
- The root grows to 1,000 versions of about 30 bytes. A lookup of a reassigned address on an outdated node reads it.

## Two regressions of this fix (VA3, VA4)

Found by an independent tester, accounts, on node processes. `UserFileRollbackTest` has one test for each,
which failed before the fix, and three for the cases that the fixes must not change.

**VA3.** ann was removed, bob was renamed to ann, and the first file was put back. bob got an empty mailbox, because his account
seemed to have a user at ann. There were two causes. Additions were recorded before the hash change that ended it there, and
`findRestoredMailbox` read the newest account of the new address, which is the restored ann, instead of the renamed one. Now a
version records renames, then hash changes, then other additions, and the check reads the account that the rename started.
Recording reads the new index twice instead of once. Not measured.

**VA4.** One node alone loaded a removal of bob and its reversal, and stopped. The others recorded a real removal. The first node
started with the next bob, whose line it took for a password change. `isRemovalObsolete` then discarded the removal, and the new user
got the former user's mail. Such a hash change now stores its epoch in the removed account (`Assignment.hash_change_epoch`, a new
optional field), and the removal is valid for every version that includes it.

The suggested conditions (an addition, or equal credentials) were rejected on paper: they also hold for an old removal on a late node,
which must not empty the mailbox. The two version graphs are the same, and only the order of recording differs. This has two consequences:

- If a late node records an old removal, the password then changes, and that node skips to the new file, the user gets an empty
  mailbox. `directory attach` returns the mail.
- If the new hash is recorded before the removal, that is within the 30 s wait, it still counts as a password change, as in KB5.

**Regression in a rolling upgrade (VU5).** An independent tester had an upgraded node record a removal late, after nodes of the previous release had
recorded it and added the next user. Their accounts have no start epoch, so the removal ended the successor's. It is now ignored if it names the
hash of the removed account before such a successor (`RegistryUpgradeTest.upgradedNodeRepeatsNoRemovalThatAnEarlierReleaseHasRecorded`).

Frequent edits [stalled a node](bug-frequent-user-file-edits.md), which was a further regression.
