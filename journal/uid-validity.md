# UIDVALIDITY, folder names and imports

## Problem

UIDVALIDITY was the folder id plus the loss generation. Every INBOX of every cluster had 1, RENAME could lower a name's
value, and a restored export reused the UIDs of the mail that had arrived after it.

## Options for the first value

| Option | Result |
|---|---|
| The cluster's creation time | Not built. A new account of an old address would repeat the value |
| A small value for an unused folder, and the time at its first message | Not built. The first delivery would end every selected session |
| Seconds since 2020, so that a value from Dovecot is always an increase | Not built. A rebuilt cluster would fall below imported values |
| The time of the first delivery, command or query | Chosen. A pending delivery has its time already, so it reads nothing. The first query of an unused INBOX or Junk costs one Raft command |

The price: a folder that a client has opened before an import cannot take Dovecot's older value.

## Options for reused names

One highest value per mailbox would run ahead of the clock when a client creates many folders. It would also change the
value at most renames, which makes clients download the folder again. Values are therefore retired per name, in at most
2^20 entries.

The loss generation, a time in minutes, was added at first. That put values about a year ahead of the clock, and
[was replaced](bug-uid-validity-after-loss.md).

## Folder names

The catalog was one entry of up to 2 MB. Each name now has its own, and a command runs the unchanged catalog functions on
an excerpt. With 2,000 names of 500 characters, a STATUS took 8.0 ms of CPU on three nodes before and 3.8 ms after (one
run each on a busy machine, with idle CPU and, after the change, an index rebuild included).

## Old Raft entries

300,000 random steps ran through release 0.1.0 and through version 1 of the new stage, with a checksum of all writes,
outputs, releases and replies. The first comparison failed: a removed field of Delivery had been copied into outputs.
The field is back.

## Absent files

Dovecot 2.3.19 leaves an expunged message in `dovecot-uidlist`, so that file cannot tell an expunge from an incomplete
copy. The import reads the expunges from Dovecot's index and its log. The first version used Lucene's
`InputStreamDataInput`, and missed expunges; the test against Dovecot found that.

At a missing file the folder's import stops. Importing the later messages would cost the UIDVALIDITY when the file arrives.

## An import across a replay

In the [seventh fault check](fault-check.md), the last 4 of 420 imported messages followed a replay's UID gap, and their folder
lost its UIDVALIDITY. The gap protects UIDs that lost operations may have assigned. If the folder holds only imported messages,
those operations were imports too, which assign the same UIDs again. The import now continues without the gap, and the next other
message takes it.

One case is less protected than before: a second, unnoticed loss that drops a delivery or COPY into a half-imported folder.
Closing it would need the import to announce its last UID, and any other message to change the UIDVALIDITY at once. A second pass of
an incremental import would then still lose its UIDs after any replay, so that was [built only later](bug-import-reuses-lost-uid.md).
