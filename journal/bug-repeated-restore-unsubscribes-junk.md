# A repeated restore unsubscribed Junk (OC3)

**Found by:** independent tester, operator's tools.

**Symptom.** Junk was unsubscribed in the snapshot, and a client subscribed to it after the restore. A repeated restore removed that subscription.

**Cause.** [The earlier fix](bug-repeated-restore-unsubscribes.md) still removed the default subscriptions in every run.

**Fix.** A restore removes them before a mailbox's first folder, and only while no folder is from the snapshot.

**Test.** `RepeatedRestoreTest.clusterRestoreKeepsALaterSubscriptionToJunk`.

**Not changed.** If the snapshot has no folder of the mailbox, because even INBOX was unused, every run counts as the first.
`RepeatedRestoreTest.clusterRestoreKeepsALaterSubscriptionOfAnUnusedMailbox` shows it, as an expected failure.

**Cost.** One more request for a mailbox that lacks a default subscription.

**Later.** [The record of imported files](imported-files.md) closed this, and replaced the expected failure.
