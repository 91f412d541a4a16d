# UIDs left the 32-bit range (KB43)

**Found by** a developer, from the rate of the busiest mailbox. An import of UIDs near 2^32 gets there at once, and the test does that:
the next messages got UID 4294967295 and above under the same UIDVALIDITY.

**Cause.** `FolderWriter.assignUid` had no bound.

**Fix**, in version 3 of the stage. A delivery cannot be refused and reads nothing, so stored UIDs keep their 64 bits. Clients see them minus
the folder's `uid_base`. A query that finds the folder exhausted runs `UidRenumbering` before it returns:

1. It records the next base. That is just below the oldest message if this frees half of the range, and otherwise the last UID.
2. It moves the messages up to that base behind it, with ordinary batches of MOVE within the folder.
3. It makes it the base, and raises the UIDVALIDITY.

Any client can repeat or continue these steps. IMAP, export and `stageflow trace` subtract the base. A COPY or APPEND that crosses the limit names no UID.

**Options that lost.** Refusing mail would break the delivery of accepted messages. Renumbering the stored UIDs from 1 has to delete about
100 million index entries of a folder that really had 2^32 messages, while it is unreadable.

**Test.** `UidExhaustionTest`. One run on three processes also imported such UIDs, delivered two messages, and restored a backup into a new
cluster. The restore renumbered the folder again: it had the UIDs 1 to 4 in order, under a greater UIDVALIDITY.

**Cost.** Clients download the folder again, as after any change of UIDVALIDITY. If step 2 has work, the reading command waits for it, mail that
arrives meanwhile can precede older mail, and a repeated import no longer copies its source's flag changes to the moved messages.
