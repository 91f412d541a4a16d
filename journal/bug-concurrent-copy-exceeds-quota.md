# Concurrent COPY commands exceeded the quota (IM6)

**Found by** an independent tester, IMAP. 15 sessions copied one message at once, and the mailbox reached 7.1 times its quota.

**Cause.** The quota was checked by a query before the command. APPEND checked it even before the upload.

**Fix**, in version 3 of the stage. Each batch of a COPY carries the quota, and the stage checks it (`MailboxUsage`). APPEND reserves its
size with a command after the upload. The reservation counts until the message arrives, or for 60 s.

Rejecting the appended message itself lost: it is already accepted when it reaches the mailbox, the session gets no result from that
path, and a replay could decide differently.

**Test.** `ConcurrentQuotaTest`.

**Cost.** For accounts with a quota, APPEND makes one change instead of a query, and each batch of a COPY sums the folders. A failed APPEND
can hold its size for 60 s. An appended message that takes over 60 s to arrive can exceed the quota, like other accepted mail.

[A check on arrival](bug-reservations-depend-on-time.md) has since replaced the reservations.
