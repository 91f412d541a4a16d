# COPY, MOVE and RENAME of INBOX are recorded (KB46)

## Problem

The session sent batches of 256 messages. [Undoing a COPY](bug-failed-copy-keeps-copies.md) and [repeating a MOVE's batch](bug-refused-move-applies-in-part.md)
both needed a live session and an unchanged target. A client that repeated a partial COPY duplicated messages.

## Decision

One command checks everything that could refuse a batch (names, expunged messages, quota, keywords), and stores the UIDs with a cursor. `continue_transfer` applies the next
batch, names no folder and cannot fail, so anybody may send it any number of times.

Until the last batch, both folders answer each request with `TRANSFER_UNFINISHED`. `MailboxClient` then finishes the transfer and repeats the request.
No client sees an intermediate state, so the command takes effect at its record. Deliveries and APPEND go on, because an item cannot be refused; the record
therefore collects the new UIDs for `COPYUID`. A rename of either folder need not wait, since the record has ids.

| Rejected on paper | Why |
|---|---|
| One operation for all messages | It would stop the partition's other mailboxes for seconds |
| A timer in the partition, or a sweep | Stages have no timers, and a client could repeat the command while it sees a part. A transfer that nobody observes needs no hurry |
| Hide the copies until the last batch | A visibility rule in every query, and UIDs that appear out of order |
| Repeat the first command after a lost reply | Another transfer may have replaced its id. A counter that the session reads beforehand tells whether it was applied |

## Result

Three local nodes on shared cores, with SMTP load. Each command covered 32,768 messages, and the session's node got SIGKILL at 70% of the command's usual time.
Each command ran twice: without and with a session that polled `STATUS` of the target.

| Build | Kills before the reply | Partial results | Counts that the poll saw |
|---|---|---|---|
| b4d3e84c | 5 | 4 | Partial ones, such as 768 |
| This change | 5 | 0 | 0 and 32,768 |

The first `STATUS` after a kill took 0.05 to 0.61 s. Without a kill, b4d3e84c took 0.8 to 0.95 s. The first version took 1.6 and 1.8 s for COPY and MOVE, and 0.9 s for RENAME: it read all messages to collect
their keywords. That pass now runs only with a quota or near the keyword limit.
In three alternating runs of six commands each, b4d3e84c then took 0.77 to 1.72 s and the new build 0.35 to 2.72 s. The cores were shared and the build had other changes, so this shows
no gain, only no large cost. A repetition of the kills left no partial result, and a history with four single writers and four kills passed.

## Cost and limits

Other sessions wait for the whole command in these two folders. A copy lacks a keyword if an APPEND takes the target's last bits during the transfer.
The batches of stage version 3 stay in `CopyCommand`, `FolderCommands` and `PendingCopies` for the rolling upgrade, and can go with that version.
