# APPEND and import

## Problem

Both stored a body, and then sent a mailbox command with its reference. If the command failed or the node died between
the two, no mailbox knew the body and nothing ever released it (I5).

## Options

The first two were rejected by counterexample.

| Option | Outcome |
|---|---|
| Release the body when the command fails | A command that times out may have been applied, so this loses mail. It does nothing for a dead node |
| Register the body with the mailbox first, and expire unclaimed ones | Needs a clock and a sweep over all mailboxes |
| Put the command in the record, and run it through the graph without scoring | Chosen. Takeover, deduplication and sealing already cover every failure, and `Upload.storeBody` left the API |

A delivery has no result, which costs APPEND two queries: the folder's last UID before, and the messages above it
afterwards, among which it finds its random id. Keywords are defined first, so that the folder cannot reject the message.
An APPEND takes 0.8 ms on loopback. Each imported message names the UID before it, so a rejected one is never skipped.

## A million files

Importing a folder of 1 million files killed a node with a 512 MiB heap: it held the UID list and two directory listings
as strings and paths. The list is now streamed, and the listing is a sorted array with 8 bytes per file, a hash of the
name and an index of its flag suffix. On three nodes sharing a busy 8-core machine, the import took 356 s and the export
159 s.

## Many mailboxes

The first bulk import was `xargs -P 4` over the command, so each mailbox cost a JVM: 3 s of CPU time. With `--list`, 500
mailboxes of 30 messages cost the client 6.7 s in all. One run each, on a saturated host: 0.26 mailboxes/s against 7.

## Durable exports

An export was never synced, and a second run kept the files of expunged messages, which Dovecot then showed again. One
`syncfs` at the end replaces an fsync per file, which was not measured. The first version of the deletion listed the
directory again and so deleted the files that the same run had written; the round-trip test caught that.

## After two lost members

The documents said that `list-lost` does not report an APPEND whose mailbox record was lost. That was half right. Its record
has a sequence like any other, so a range did cover it, but no client had ever seen that id. The OK of an APPEND and the
output of an import now name the ids.

Reading the code for this showed a real loss. A replay restores records, not the CREATE before them. An APPEND then fell back
to INBOX, but an imported message was rejected and its body released. So was every imported message after one without a copy.

- Creating the folder under its old id fails with two lost folders: the lower id then looks like a deleted folder.
- Always resolving the name would bring back a folder that a client deletes during the upload.
- Chosen: the command carries the folder's name and the partition's replay count. Only if the count has changed, the name
  decides and the previous UID is not required.

A replay has no order between writers. If an import continued through another node, its later messages can come first, and
the earlier ones then looked like repetitions and were dropped. A folder now records the source UIDs that a replay has passed over,
and appends such a message when it arrives.

The first version of the replay by name was tested with hand-built commands only. The importer set neither the name nor the replay
count, so after any replay it would have filed mail in a folder without a name. The tests now replay what the importer sends.
