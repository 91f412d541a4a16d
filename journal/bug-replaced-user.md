# A replaced user gets the former user's mail (KB5, TH3)

[Ids](account-ids.md) have since replaced the inference of accounts from a user file.

Known from the design of [accounts](account-identity.md). A line of the user file has no id, so the server infers accounts from
the sequence of files.

## Cases that the input shows

Each is fixed, and has a test in `UserFileOrderTest`. They were found by reading; an independent tester, history, also showed
the first on three node processes (TH3).

| Case | Cause | Fix |
|---|---|---|
| A node loads a removal without a majority, and restarts | Unrecorded versions were deleted at the start | They are synced when they are loaded, and recorded after the start. This costs one checksum and one sync of the index for each load |
| Only one node loads the removal | Nothing ordered it with the other nodes' files | One node suffices; see [the order of versions](bug-user-file-order.md). Until it has reported, the others see a password change |
| A user is renamed, and the old address gets a new user with the same initial hash | The hash restored an account that still had a user | A removed account names its new address, and is not restored while that has a user |
| A removal is undone, the user changes the password and is removed, and the next user has the first hash | The hash of the first removal still matched | A hash restores an account once |

## Cases without a possible fix

The server's input is the sequence of files that its nodes load, and the operator's commands. Each row gives two intentions
with the same input and opposite promises. Any rule gives both the same answer, so it breaks one promise.

| Files | Must keep the mail | Must get an empty mailbox |
|---|---|---|
| `bob H1`, then `bob H2` | A password change | A new owner in one edit, or after a removal that no node loaded |
| `bob H`, no bob, then `bob H` | An undone removal | A new owner with the same initial hash |

A temporary error until the operator decides would apply to every password change and every undone removal, and so break the
promise that they keep the mail. These hints were considered:

- *Other users have the same hash.* Both intentions occur with such files: a file with initial hashes is truncated and restored.
- *The old hash appears at a new address.* A user changes the initial password in the edit that adds a user with it.
- *The salt, the quota or the line number differs.* Each also changes with a password change.

Only more input helps: `directory detach`, a removal that one node loads, a newly salted hash, or LDAP. Two tests of
`UserFileOrderTest` show the two rows as expected failures.
