# The first start with LDAP left stored mail unbound (CO5, KB40)

Found by an independent tester, connectors (CO5). KB40 was known from the design.

| How it showed | Cause | Fix |
|---|---|---|
| An entry with `ann@` and `a.smith@` had an empty mailbox | Only the first address in sort order was used | An entry gets the first of its addresses that has mail, in either form of the domain |
| A user who had been renamed in the user file lost the mail at a rename in LDAP | The scan counted the messages under the address, not those of its mailbox | It counts those of the assigned mailbox |
| The same for an entry on a referred server (found by reading) | The scan followed no reference | It does, and runs again when `referral_urls` has a new server |
| An old entry without mail got a former user's address, and with it that user's mail (found by reading) | Any entry older than the scan could take unowned mail | After the scan, only an entry that is unchanged since its start can |

One entry without an id also ended the scan for all later entries. It now fails the scan only at the end; no test covers that.

A first idea was to give unowned mail to no entry after the scan. It was rejected because nodes that still have the user file can
deliver a user's first message after the scan.

Tests: the `binds...` and `givesUnownedMail...` tests of `LdapUserStoreTest`, which failed before the fix.

Cost: a cluster that 09183ccf has scanned is scanned once more, and the scan reads two keys for each address. An entry to which that
release has already given an empty mailbox keeps it, and needs `directory attach`.

## What remains of KB40

| Case | State |
|---|---|
| An entry is renamed before the scan reads it | No fix is possible. The directory and the mailboxes are the same as if the entry had always had its new address, and the old one were a removed user's |
| The ids of the entries change | No fix is possible. It is the same input as deleting and creating each entry, which must give empty mailboxes |
| An entry is replaced before the scan | The new entry gets no mail, unless the server reports no `createTimestamp`. Without it, the input is that of an unchanged entry |
| A user is added during the upgrade from release 0.1.0, at an address with old mail | Fixed. One node has the same input if it was down while the user was added, and must then keep the mail. So the user gets temporary errors until a node reports that it served this file under 0.1.0, or the operator attaches or detaches. If a node was outdated and the file also changes during the upgrade, the users that it lacked need an attach. Test: `UserFileAccountsTest.givesOlderMailToNoUserWhoIsAddedDuringTheUpgrade` |
