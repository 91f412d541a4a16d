# A node that could not read the registry used a detached mailbox (TH6)

Found by an independent tester, history. Fifteen seconds after `directory detach`, a node with a broken link accepted mail for the user
and delivered it to the detached mailbox.

A node skips the registry for addresses that are not in its copy of `RecordedNames`. Once read, that copy never expired.

It now expires 5 s after the start of the last successful read. Lookups then read the address's own register, and fail temporarily
if they cannot. The same applies to the cache of LDAP entries. A thread of its own reads the list, because recording a large change of the
user file can take minutes.

Test: `UserFileOrderTest.stopsUsingADetachedMailboxOnANodeThatCannotReadTheRegistry`, which failed without the expiry.

Cost: while the partition of the registry's root is unavailable, each RCPT and login reads one register, and gets a temporary error if
that partition is unavailable too. A node can still use the old mailbox for up to 5 s after a detach.
