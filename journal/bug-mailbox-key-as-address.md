# Erasure and restores took a mailbox's key for its user (TO4, TO6, TO7)

Found by an independent tester, operator tools. None needs a fault.

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| TO4 | `mailbox delete` of a removed user erased the mail of the address's earlier, renamed user | An address without a user was used as the key | It names its last mailbox. The command refuses if a user has that mailbox now |
| TO6 | Users who were removed between two shards of a backup had no register in it, so their successors got the mail | A register was saved with its own key, or with the mailbox if it did not exist | Each mailbox is saved with the registers of its address and of its later names |
| TO7 | In a rebuilt cluster, `restore --mailbox` returned the former user's mail | The key came from the new cluster's registry | That key counts only if the two mailboxes share a UIDVALIDITY. Otherwise the backup's registers must identify the user, by hash or LDAP id |

The backup also read a register before its user's fingerprint, and so could pair a new user with the former mailbox. It now reads the
fingerprint, waits until that version of the file is recorded, and then reads the register. That race has no test.

For TO4, following the renames in the address's history would be cheaper than reading all registers. But 09183ccf recorded no new
address, and an attach leaves no trace at the mailbox's first address.

Tests: `AccountLifecycleTest`, which failed with each of the three fixes undone, and
`LdapUserStoreTest.findsAnAccountByItsIdUntilItsEntryIsDeleted`. The commands were not run against LDAP.

Cost: `mailbox delete` of an address without a user lists all keys, and needs all partitions; `--key` does not. A backup reads one more
register for each mailbox, and may hold a register twice, so a restore may print a warning twice.

A backup that 09183ccf wrote while users were removed still lacks their registers. `mailbox usage` still counts a renamed user under
the first domain, and a restore still warns that the first address has no user.
