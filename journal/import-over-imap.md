# An import reads a Maildir or an IMAP server through one interface

## Problem

The import read only plain Maildirs. A provider with mdbox or compressed files had to convert its whole store first, or copy with APPEND,
which loses UIDs and UIDVALIDITY, so that every client downloads its mail again. The Maildir importer's rules for renames, rollbacks and expunges
had taken [a series of bugs](imported-files.md) to get right, and a second importer would have repeated them.

## Decision

`MailboxImporter` reads an `ImportSource`: folders with an identity, and listings of messages with an id. `MaildirSource` and `ImapSource` implement it.
The existing import tests passed with only the class renamed.

| Rejected on paper | Why |
|---|---|
| A staging Maildir | It needs disk for a second, uncompressed copy that must last between runs and that erasure does not reach. It holds 26 keywords and no time zone. Its own synchronization needs the rules for rollbacks and renames again |
| The command reads the source and uploads | Every byte crosses the admin API, and the rules would run away from the mailbox client. The password would stay off the node |
| CONDSTORE for later runs | It shows no reused UID, so the comparison must list everything anyway |
| Angus Mail's `IMAPFolder` | It keeps an object per message. Its `Protocol.command` holds all responses and skips one that it cannot parse, and its date item drops the zone |

The library provides TLS, SASL, literals and tokens. By default it retries a certificate that a given socket factory has refused with Java's trust store, which is turned off.

- **Absence needs proof.** The UIDs come from `FETCH 1:EXISTS (UID)`, during which no expunge may renumber, and their count must match. A message
  that a later command omits is skipped only if `UID SEARCH` confirms its expunge.
- **Content must have its `RFC822.SIZE`.** A failed batch is discarded and fetched message by message on a new connection if need be, because Dovecot disconnects
  at a damaged message, and a batch's failure does not name it.
- **Ids** are Dovecot's `X-GUID` of folders and messages. They equal those in its Maildir, so an import from a copy of the files continues over IMAP. Elsewhere
  a message's id hashes its size, date, and the fields Message-ID, Date, From and Subject, and a folder has none. A new folder with the UIDVALIDITY of a vanished one is then refused, since either guess could duplicate or expunge.
- **Special uses** followed from names. Renaming `Sent Items` to `Sent` would cost clients their cache and break scripts, so the catalog stores one folder id per attribute.
  `\Junk` stays with the folder that receives spam.
- **Memory** per import is the UID ranges, the metadata of 700 messages and 4 MiB of content; larger messages come in ranges. A repeated run also holds
  the folder's recorded ids and flags, as for a Maildir.

## What the second source showed

- A message that moves to a folder created after the folder list was read looked expunged, also in a Maildir. The list is now read again after the comparisons.
- Nothing checked that a folder was still the compared one when a later phase opened it. Each phase now checks its identity.
- The first version ran inside the admin request, like the Maildir's. A listing that takes over 2 minutes would have restarted for ever, and one over 45 s
  would have left no time for a message. The request now polls the call, whose deadline starts at its first check.
  Through a proxy that stalled the listing for 130 s and passed 200 KB/s, one command then imported all 3,000 messages in 230 s.

## Folders that disappear

A review by a model that had not written the import found these results, all with exit code 0 unless noted. Each has a test in `ImapSourceTest` or `ChangedMaildirTest` that failed first.

| Source | Result before | Now |
|---|---|---|
| A rename that changes the UIDVALIDITY, or a deleted folder whose messages had moved | Both copies, with a warning | Refused; `--missing-folders` |
| A rename whose former name is reused | Both copies, with exit code 1 for the other folder | The same. After the decision, the old folder gets a suffix and the new one its name |
| The rename of a folder that a client has deleted here | Imported again | The same |
| LIST omits an imported folder | Messages that had moved there were expunged | The same |
| LIST omits a subscribed folder in the first run | Omitted | An error, if STATUS finds messages there |
| A rename between two calls of a run | Imported again, without any comparison | The run fails |
| Two folders with one UIDVALIDITY swap names | Refused as a rollback, unless the messages had equal sizes and dates and no Message-ID | The id covers three more fields |
| `\All`, `\Flagged`, `\Important` | Copies, with a warning or none | Refused; `--virtual-folders` |
| A flag that cannot be stored | Dropped, with a warning | Its folder fails; `--drop-invalid-flags` |

The first four have one sign: an earlier import that no folder of the source continues. The input does not tell a deletion from the others, so the operator decides.
An option that every later run needed would end up in a scheduled command, and decide for folders that nobody has looked at. The mailbox therefore records each decision until the folder returns,
in the table of imported files, which needed no new operation. A backup lacks that table, so a restored cluster asks again.

`expunge` exists because the earlier remedy, renaming or deleting the folder here, needs the user's password. It deletes no folder, and keeps what a client has flagged or moved, like any expunge of an import.

A Maildir is refused only if a message to be added has the content of one in the missing folder. Refusing always would stop commands that release 0.1.0 documents, such as the import of a second Maildir.
The first version compared file ids, but those of an export are equal for two messages with the same UID, size and second.

Random appends, moves, renames and deletions on a real Dovecot, half of them with its GUIDs hidden by a proxy, found a mistake in the first version: a folder on which the operator had decided still held its name,
so no option let a later folder of that name in. It now gets a suffix too.
After that fix, 138 rounds on 12 accounts ended with equal folders, and 33 runs were first refused without a change. One account stopped at a refusal that asks for `--unknown-files`,
apparently because an expunged folder had returned to its former name.

Still undetectable: a folder that no listing has ever shown, and a virtual folder without one of the three attributes.

## Time

Three local nodes, Dovecot 2.3.19 (mdbox, gzip, TLS) and the command shared 4 CPUs, with all files on tmpfs, so fsync was free and the round trip near zero.
The figures compare the sources and are no benchmark of the import. Seconds for three alternating runs, including about 1 s for the command's start; the first ran on cold nodes.

| Mail | Maildir | IMAP | Maildir, repeated | IMAP, repeated |
|---|---|---|---|---|
| 100 messages of 4 KB | 1.2, 1.1, 1.0 | 1.9, 1.4, 1.2 | 1.2, 1.3, 1.0 | 1.4, 1.2, 1.2 |
| 100 such mailboxes | 3.7, 2.2, 2.2 | 7.6, 3.6, 3.1 | 2.5, 1.9, 1.4 | 4.6, 2.8, 2.3 |
| 100,000 messages, 408 MiB | 11.5, 14.6, 9.4 | 18.2, 13.1, 12.8 | 3.8, 4.5, 2.9 | 3.7, 3.8, 3.8 |
| 4 messages of 49 MiB | 2.2, 2.0, 2.1 | 5.1, 4.7, 5.3 | 0.9, 1.0, 1.1 | 1.1, 1.2, 1.3 |

The large messages were not profiled. Dovecot decompresses them, and each range waits for the previous one's upload.
