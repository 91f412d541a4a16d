# A repeated restore reported mail that was not there (OP2, TO3, OP6)

**Found by** independent testers, operator's tools. A second `restore` exited with 0 and counted the messages, although a client had expunged
them (OP2), or although the first run had left them out because their pack was missing (TO3).

**Cause.** The command trusted the folder's progress, which says only how far a run came.

**Fix.** For the part that an earlier run has passed, `RestoredFolders` compares the folder's messages with the snapshot's by date and size.
If some are missing, the command exits with 1 and names the remedy. It does not add them: a client may have moved them on purpose, and
nothing is restored twice. Comparing UIDs was rejected, because they shift if mail arrives during a restore; comparing counts, because new mail hides a gap.

`restore --mailbox` also failed for a name that its prefix made longer than 500 characters (OP6). It now shortens the name, as an export does.

**Tests.** `RepeatedRestoreTest` (`mailboxRestore*`, `restoreWithARepairedPack*`).

**Cost.** One more request per mailbox, and a resumed restore lists the folders that it had finished.
