# Dividing the mailbox package

## Problem

15 of the 30 classes of `mail.mailbox` formed one cycle, with both the client and the stage in it. Six classes had a client half and a replicated half, so
nobody could tell from a file's name whether a change needed a new stage version. `FolderWriter` had 447 lines for messages, imports and UIDVALIDITY.

## Design

| Package | Content |
|---|---|
| `mail.mailbox.stage` | Everything that a replica executes. Only `MailboxStage` is public |
| `mail.mailbox.client` | Blocking calls, and the procedures of several requests, such as renumbering |
| `mail.mailbox` | Pure functions and limits that both use. **A change here can change replicated results too** |

`ArchitectureTest` keeps the first two apart. `FolderImporter` applies the batches of imports, and `FolderUidValidity` has every rule for that value,
from `FolderReader`, `FolderWriter` and three small classes. `FolderWriter` has 283 lines. `FolderState` still has 35 fields: nesting them would change stored bytes.

Keeping the client in `mail.mailbox` would have changed fewer imports, but the stage would then have depended on the package of the client, or needed a fourth one.

## Does the move change anything stored?

The suspicion was that the stage's fingerprints see class names. `CodeFingerprint` does hash them, but only for classes outside Stageflow's own class path, which `mail` is not.
`FieldFingerprint` hashes the values of fields, and `MailboxStage` has none.

Three real nodes were upgraded from b4d3e84c in turn. Before the first restart and after each, a Maildir with gaps was imported, imported again after a local delivery
and with a reappeared UID, exported, and imported under a new UIDVALIDITY. Folders were renamed, copied, expunged and deleted. The replicas' state checksums never differed.
That covers no replay and no loss; the unit tests of those paths are unchanged.
