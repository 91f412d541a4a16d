# Imports compare the Maildir with a record of its files (OC1, XT1, XT2, XT5, XT7, WZ2, PC2, OC2, OC3)

## Problem

A repeated import knew two things per folder: the highest source UID that it had reached, and the UIDs that it had found absent. It guessed
the rest. After a restore of the source it [duplicated a moved message](bug-import-duplicates-moved-message.md),
[undid a client's expunge](bug-import-reverts-client-expunge.md) or [omitted a message](bug-import-omits-reappeared-uid.md), and exited with 0.

Reading the code showed a case that no report had. A restored Dovecot assigns its lost UIDs again. The import omitted each such new message,
copied its flags to the old message of that UID, and expunged the old one along with it. UIDs alone cannot show this.

## Decision

Stage version 4 stores a hash of the file's base name per source folder and UID, in the operation that stores the message. The entry outlasts the
message and its folder. Only the import deletes it, just before it copies the source's expunge.

One rule replaces the absent UIDs: at or below the progress, every file must be the recorded one, and the last UID must not have fallen. All folders
are compared before the first change. Otherwise the run refuses, and `--unknown-files import` or `skip` decides.

- **No record**, after an upgrade or a restore, needs no flag. A file is matched to its own message by source UID, size and date, or by content to a message
  that no import will expunge. What remains is listed once. A twin that another folder has imported does not count, because this run may expunge it.
- **A decision detaches** the messages that the source has lost, before it records anything. In the other order, a run after an interruption
  would see no conflict and expunge them.
- **Expunges come last**, and not at all if a folder has failed (XT5). They cover only files that were gone at the comparison, because a message that moves
  during the run may be in a folder that was already imported.
- **A folder's first import** cannot be told from a repetition after a loss (WZ2), so it needs `--uid-validity`. A cluster's restore needs
  the same choice (OC2). A deleted folder that returns never gets the source's value, which is all that PC2 needed.
- **A registry note** marks a mailbox whose default subscriptions a restore has removed (OC3).

| Rejected on paper | Why |
|---|---|
| Only refuse a lower last UID or a file at an absent UID | It misses reused UIDs once the source has caught up, and OC1 |
| Record only the name of the last file | The source may have expunged that one |
| Keep the hash in the message | A client's expunge deletes it, and that is the case to tell apart |
| Match by date and size alone | A copy without `-p` gives all files one date, so a message of the same size would hide an unknown file |
| Require `--uid-validity` only after a recorded loss | A rebuilt cluster and a Dovecot backup leave no record |
| Put the record into backups | It needs paged listing and restore, and saves one option after a restore |

## Cost and limits

One entry of 25 bytes, plus its key prefix, per imported file. A repeated import reads each folder's list once more. The first one after an upgrade or a restore reads every file.
On three local nodes, b4d3e84c imported 20,000 small files in 5.1 s. Clients then flagged 500, moved one and expunged one. After the upgrade, the first run
took 2.3 s and listed only the expunged one; later runs took 1.2 to 2.1 s.

A source that goes backwards, reuses a UID and expunges that message, all between two runs, looks like one that has expunged the original.
Two directories with one GUID share a record. `AbsentSourceUids` stays until no partition can have stage version 3.
