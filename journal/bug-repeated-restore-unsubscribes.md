# A repeated restore removed subscriptions

**Found by:** independent tester, operator's tools, from reading; confirmed on processes of 09183ccf.

**Symptom.** A finished cluster restore, run again on the live cluster, removed each subscription that clients had added since.

**Cause.** The restore replaced all subscriptions, although it needs to remove only the default ones, INBOX and Junk.

**Fix.** It removes only those.

**Test.** `RepeatedRestoreTest.clusterRestoreKeepsLaterSubscriptions`.

**Not changed.** Such a run also brings back the snapshot's subscriptions, deleted folders and erased mailboxes. That is how a mailbox is restored anew, and
`clusterRestoreFindsARenamedFolderAndRefillsAnErasedMailbox` requires it.

**Cost.** None.
