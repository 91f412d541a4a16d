# Commands ignored what had happened to the selected folder (IM3, IM4)

**Found by** an independent tester, IMAP. The last two rows were leads from reading the code, and the tests confirmed them.

| Symptom | Cause | Fix |
|---|---|---|
| `UID SEARCH ALL` kept returning expunged messages (IM3) | Expunges were subtracted only if a key read the mailbox | They are subtracted for every key, with or without UID |
| FETCH by sequence number, CAPABILITY, ID and refused commands reported no new mail (IM4) | They never synchronized | FETCH synchronizes if its last reply shows a change, and the others always. They report no EXPUNGE |
| UID STORE, COPY, MOVE and EXPUNGE answered OK and ignored a UID that the client knew from another connection | The set was intersected with the session's old view | The session synchronizes first if the set has a number above its last UID |
| CLOSE of a deleted folder answered NO and left it selected | The expunge failed | A deleted folder has nothing to expunge |

Reporting the expunges before a UID SEARCH would be wrong, because its keys can hold sequence numbers. Synchronizing before every UID
command would let `UID STORE 1:* +FLAGS (\Deleted)` reach mail that the client has never seen, so a wildcard alone does not.

**Tests.** `SessionFreshnessTest` and `ConcurrentFolderChangeTest.closesAFolderThatWasDeleted`. One assertion of `ImapServerTest` expected
the expunged hit, and now expects its absence.

**Cost.** One query for CAPABILITY, ID or a refused command while a folder is selected. They wait for its timeout if the partition is unavailable.

## A false report of lost content

Another lead, confirmed by `searchReportsNoLossForAMessageThatIsReclaimedDuringItsScan`: a search sent the untagged NO about lost content
for a message that another session had expunged during its scan. The count now excludes expunged messages.
