# A restore bound LDAP entries to mailboxes that were still empty (CN8, CN12)

**Found by:** independent tester, connectors. The pre-restore lookup was found by reading.

| How it showed | Cause | Fix |
|---|---|---|
| An address's next entry read the former user's mail (CN8) | The address's register was created after its shard was read. The restore then resolved the new entry while the mailbox was empty and had no history | A backup saves the registers of the address and the entry with each mailbox. Before any mail, a restore gives each mailbox without a register a history without an owner, which covers existing backups |
| An entry with two addresses was empty after the restore of a user file's backup (CN12) | It was resolved before any of its addresses had mail | It is resolved after the mail is restored. A warning follows if it does not get the mailbox |
| A register of an older shard replaced a newer one | Shards were applied in the order of their names | Only one image is restored: that with the most advanced history, and then that of the latest snapshot |
| An entry that was looked up in the new cluster before the restore read the former user's mail | Its own register is not in the backup, so it stayed | The restore first discards the new cluster's LDAP assignments |

Two related changes have no test. A complete scan in a backup of 09183ccf, which lists no servers, no longer resets the new cluster's scan: a renamed entry could have taken unowned mail.
A user file's mailbox without any register is treated like one whose password hash is unknown.

**Rejected.** Only resolving each entry after its mailbox is not enough: an entry with two addresses, or an address with two mailboxes, is then bound while the other mailbox is still empty.

**Test.** `SnapshotRestoreTest`. Its CN12 case at first failed with the fix too, because its backup lacked the root register that a real one has.

**Cost.** A backup with LDAP reads two more registers per mailbox. The restore of the registry holds all registers in the command's memory, reads each manifest once more,
and lists the new cluster's keys once more. It uses two new admin routes, so the command and the node need this release. If an old backup has neither register,
an entry that was created or changed after the first start with LDAP needs `directory attach`, even if it is the owner: nothing identifies it.
