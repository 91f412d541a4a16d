# Independent check of the archive, user ids, LDAP and the admin token

The tester wrote none of this code. All runs used three node processes on one busy host, with data in tmpfs, so they show no speed and no power loss.
Three SMTP clients (8 to 28 messages/s together) and three IMAP clients recorded every reply. The record was checked for a 5xx reply or a failed login of an existing user,
another user's message, a duplicate, a message that vanished, and at the end for each acknowledged message, byte for byte.

## Defects

| Defect | How it showed | Fix and test |
|---|---|---|
| A clone erases its original's archive | Known from the design: it has the same creation id and marker | Below. `ArchiveTest.aCloneChangesNothingInTheStoreOfItsOriginal` |
| After `verify --repair` against an empty store, nodes that name the former store go on using it, so neither is complete | Code review; the repair copied the marker's name | A repair draws a new marker. `refusesTheFormerStoreAfterARepairOfAnother` |
| A new first LDAP server that is still filling gives 550 | The test of CG5 had been changed to a server that the cluster knew, and the known issue removed. Reproduced with slapd | Absences on it get 451 while another server has a `contextCSN` and it has never shown one. `doubtsANewFirstServerWithoutAChangeNumberUntilItIsAccepted` |
| `accept-servers` never ends | Stalled consumer, provider down, accept, provider back for 12 s, provider down again: 550 for a user that only the provider had | The waiver ends when the first server shows those changes. `requiresWaivedChangesAgainOnceTheFirstServerHasShownThem` |
| LD1, open: all lookups get 451 after slapd is killed, if its last change was a deletion | It rebuilds `contextCSN` from the remaining entries, and the value fell by 52 s | Nothing tells this from a restore. `syncprov-checkpoint 1 1` prevents it, which a test shows |

**Clones.** A partition already records the time of a restore when two of its members are copies, in the first operation of the term. The read of the store's row returns that
time, and a later one than the row's clears the marker. Rejected on paper:

- A flag on each copied node. It misses a clone's empty nodes, and stops the archive when one node moves to another disk.
- A command that claims the store. Deleting the marker does the same, and also stops an original that still runs.

With `cp -a` of three directories, and of two with one empty, the store's names and sizes stayed the same through expunges. Copying one node at a time stopped nothing.
A clone of whole volumes is still unnoticed until `cluster declare-restore`. A restored cluster that keeps its store never erases the mail that the restore undid. Both
must be solved before nodes delete copies, because an empty store is then no remedy.

**The first server.** Using the replica instead had failed before ([XS1](bug-ldap-refilling-first-server.md)), so the first server is still used, but not trusted.
Only the first server ends a waiver. A consumer that returns with the content from before a restore would otherwise undo the operator's decision.

## Promises that held

| Promise | Check |
|---|---|
| The archive starts in a rolling upgrade from b4d3e84c, and survives kills | On SeaweedFS and on MinIO. Each node was killed when a new pack or index of its own was listed. The store had all 2,824 and 2,773 acknowledged messages |
| A store that is paused (35 s), killed or refuses the secret affects no recent mail | No refusal. The alert named the last two reasons. A pause shows only after two timeouts of 20 s. Archive-only mail got `NO [UNAVAILABLE]` |
| Erasure within `erasure_period` (60 s, with a kill) | A separate program decrypted every slot of every index: 0 of 1,070 and 1,084 expunged messages were readable, and all others were |
| A missing pack, a damaged pack and a missing index are reported and repaired | `verify` named all three, and found none after `--repair` |
| Archive-only mail works | Without any segment file: FETCH, an export (345 of 345 equal), and a search after reindexing all nodes |
| Password changes under b4d3e84c hold nobody | Also changes that a stopped node missed, and a hash that returned |
| Ids keep mail apart | `add-ids` on one node at a time, an emptied disk, truncated files with kills, a file without ids (held), a new owner on one node only, a whole backup and restore |
| `bench load --users 1000000` | Passed at 100 messages/s. RCPT waited up to 5.7 s for the first recording |
| Healthy LDAP gets no 451 | A provider with a consumer, and two providers, at up to 10 writes/s each; failover, failback, refills and a dynamic group. A stalled or empty replica and new ids got 451 |
| The token protects mail and changes | As `nobody`, 41 routes answered 401, only the documented ones 200, and no file was readable. Sign-in and the four lookups worked in Chromium. `node remove` exited with 1 until the token was replaced |
| The loss notice | Absent after expunges, moves, kills and a clone. Present on all nodes within 15 s of starting two emptied disks, until `acknowledge-loss` |

Seen and left: `cluster status` exits with 0 while it prints the loss notice, and while every LDAP lookup gets 451. It also says `ready` when only the archive has the bodies.
With LDAP, `directory status` prints "no such route".

Not tried: HTTPS endpoints, Amazon, NFS, versioning on a running cluster, the archive with splits or at peak load, Active Directory, and referrals.

## Rewritten tests

Most deleted user file tests asserted the inference that ids replaced. These had gone although their behaviour remains, and pass again in `UserFileBacklogTest` and `UserFileOrderTest`:
revocation and the bound on temporary files while the registry is unavailable, a delay for changed users only, the meaning of the log line `Recorded userFile`, a removal that only an isolated node has loaded,
a shared initial hash, users without a password, and a detach on an outdated node. `skipsARefillingFirstServerAfterAStart` was weaker; see above.
The model test has no rename without an id, which only examples cover. The changed tests of the admin API, backups and upgrades are as strict as before.
The archive's test of two lost holders selects a record with exactly two, and requires a read from the archive.
