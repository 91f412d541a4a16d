# Two APPENDs to one name got one UIDVALIDITY and UID (IM5)

**Found by** an independent tester, IMAP. During the upload of an `APPEND Sent`, another session renamed `Sent` and created it
again. That APPEND and the next one both got the same `APPENDUID`.

**Cause.** APPEND resolved the name before the upload and then worked by folder id. It reported the UIDVALIDITY that the RENAME had
assigned, which the new `Sent` got too. STATUS, SELECT, COPY, MOVE and RENAME of INBOX also resolved a name in one request and used the
id in the next. Reading the code showed one more result: if the folder was deleted just before the message reached it, APPEND
answered OK for a message that was never stored.

**Fix.** A request can state the name that its folder or its target must have, and version 3 of the stage checks it
(`CommandConditions`). APPEND resolves the name after the upload. If the folder is renamed after that, the OK has no `APPENDUID`. If it is
deleted, the outcome is unknown and the connection closes, as for other unknown outcomes of APPEND.

**Tests.** `ConcurrentFolderChangeTest` (`append*`, `reportsNoFolderUnderItsFormerName`, `transfersNothingToARenamedTarget`).

**Cost.** Two lookups per request that names a folder other than INBOX and Junk, and one more query per APPEND to such a folder.
A COPY or MOVE whose target is renamed meanwhile fails with `[TRYCREATE]`.
