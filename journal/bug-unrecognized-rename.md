# Two renames that the user file showed were not recognized (AC1, AC2)

Both were leads of an independent tester, connectors, and were confirmed by `MailboxContinuityTest`, whose tests failed before the fixes.

## Another form of the domain (AC1)

Changing `bob@straße.test` to `bob@xn--strae-oqa.test` gave bob an empty mailbox, because versions were compared by the address as written.

A new line with another form of a removed line's domain is now a rename. It may also change the password, unless the new hash is that of
a removed account, or the node has missed a removal between the two lines. The alias of a rename, and the line that undoes a removal,
may use either form. Normalizing the addresses in the index was rejected: stored mailboxes are named after the form that their line had.

Cost: each added or removed user has its domain converted while a version is recorded. Not measured.

## A joining node has the rename first (AC2)

A node without an index has no previous version. It took the new address for a user with the default mailbox and delivered there. When
another node recorded the rename, that mailbox was detached.

While no node has compared the joining node's version with another, the only target of an alias gets a temporary error there, unless
its address has mail or a history. Recording the rename from the alias alone was rejected: the file may be older than the others, or the
alias may lead to a successor with another password, who would get the former user's mail.

The test that showed the bug expected the joining node to name the former mailbox before any node had compared the hashes. It now
expects a temporary error at that point, and the former mailbox afterwards.

Cost: such users are unavailable on that node until another node loads the file, and each RCPT for the target of an alias reads the registry meanwhile.
