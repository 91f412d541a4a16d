# A failed FETCH marked unsent mail as seen

**Found by** an independent tester, IMAP, from reading the code. A test confirmed it: after `NO [UNAVAILABLE]` at one body, all
messages of the batch had `\Seen`. A client that fetches unseen mail would skip them.

**Cause.** FETCH stored the flag for up to 128 messages before it read the first body.

**Fix.** The responses announce the flag, and it is stored for the messages that were written, once the socket has taken them. If
storing fails, untagged responses withdraw the announcement. After a broken connection, the current batch stays unseen.

**Tests.** `FailedCommandTest` (`fetch*`).

**Cost.** One more write to the socket per batch with unseen mail. Other sessions see the flag after the download instead of before it.
