# Ids in the user file, and held files (KB5, WI4, RP3, RP8)

## Problem

[Accounts](account-identity.md) were inferred from the sequence of user files. [Two pairs of intentions](bug-replaced-user.md) have the same
input, so one of each pair gave a new owner the former owner's mail. Any valid file was loaded, so a writer that paused after 5 of
43 lines sent mail to the catch-all. Both need more input from the operator.

## What an id is

| Option | Result |
|---|---|
| A register per id, as for LDAP entries | Rejected on paper. A read at RCPT adds 16% to 46% to a message, a million users need a million writes, and a double loss can undo them |
| The id is the mailbox's key, in clear text | Rejected on paper. `id=bob@example.org` invites the same id for the next Bob, and a replacement of the address in an editor also changes the id |
| **The key is a function of the id** | Chosen. `add-ids` encodes the existing key with a checksum. Any other id is hashed into a key of the domain `id.invalid` |

No state takes part, so the order of loading, a restore and a double loss cannot change the result. It has three costs. `attach` cannot apply
to a line with an id. Two lines cannot share a mailbox by id, because a copied line is the likelier cause. And a generated id is not unique across
clusters: one that is generated in a new cluster before a restore names the backup's mailbox of that address. A cluster therefore
notes that it has generated ids, and its restore then refuses an id whose user differs from the backup's.

## Lines without an id

A mailbox is bound to one hash. What nodes report can make a line wait or end its account, but binds no existing mailbox to another hash,
so the order of reports no longer matters for privacy. Three parts replace the version positions, the backlog and the 30 s wait:

- **The first hash of each address is in the registry.** A comparison with the node's previous index alone leaks on a node that is new, was
  wiped, or skipped the addition. One register per address took 63 s for 50,000 users in an earlier trial, so the hashes are in 4,096 buckets.
  Checking only at login was rejected: a former owner who never logged in has bound nothing.
- **Each index entry has the generation since which its line is unchanged.** A removal that was loaded but never recorded stays visible in
  the next index. A node keeps two indexes instead of a queue.
- **The version graph remains**, to recognize earlier files and repeated reports.

A rename by alias and equal hash now waits too: a successor with a shared initial hash has the same input.

One inference is kept, because the manual told operators to rely on it: a new hash after a recorded removal gets an empty mailbox. It cannot leak,
but the model test showed that it can give one person two mailboxes:

| Rule | Seeds in which a person got a second mailbox |
|---|---|
| The line's version does not precede the removal | 12 of 30 |
| The line's version follows the removal | 3 of 300 |
| Also, a node ends only an account that it has seen | 0 of 300 |

The three were late nodes that reported an old removal, which ended the successor's account.

### Renames that a node has not seen

The redesign first found a rename only by comparing a node's two last indexes, and deleted the tests of the other cases. Restored, they failed: a joining or wiped node that
was the first to have a rename delivered to an empty mailbox, and so did a removed line that returned with another form of its domain. `attach` then left that mail behind.

`UnseenRenames` now asks the registry. A line whose address has no first hash waits if one of its aliases or spellings has its hash, as the first one or in its last account.
A check per alias would be a million reads for a million aliases, so it reads each bucket once. With 500,000 users and a registry in memory, one run each, it added 0.4 s to a first start and 0.1 s to a reload.
With an alias for each user, it added 3.5 s and 0.4 s.

A restored test found one more case (RN1): the hash changes again before any node has recorded the rename. The former queue of unrecorded versions had covered that.
Ignoring the hash altogether made every successor who inherits an address as an alias wait, which a test forbids. So a node ignores it only if it has loaded a version that it could not record.
If a node that never had the intermediate version records first, it sees the same input as for a successor, and the line receives mail in an empty mailbox until the other node reports. Ids avoid that.

## Rolling upgrade

Nodes of b4d3e84c still infer. Upgraded ones write nothing until format version 4, keep the old index file, and serve only its lines. Serving what
the old nodes have decided meanwhile would have been more available, and would have repeated their leak.

## Held files

The decision uses only local files, so that it also holds at a start and without the registry. A first attempt kept the digests of versions that only other
nodes had in memory, and a restart forgot them; they are now in `users.index.versions`.

Holding every file that lacks its former last entry would also stop the deliberate removal of the newest user. That rule therefore applies only
to a file with the same inode. Requiring a final line break would refuse ordinary files, so only its disappearance, or a shortened last entry, counts.

## Cost

Three nodes on three shared CPUs with 512 MiB heaps, a file of a million users with SHA-512 hashes, and one run each. Times are from the
rename until the last node's log line, and include up to 2 s of polling.

| Step | b4d3e84c | Now |
|---|---|---|
| First start, until recorded | 12.0 s | 20.2 s |
| One change, removal and addition: loaded, recorded | 8.2 s, 11.2 s | 12.7 s, 15.5 s |
| Removal of 50,000 users: loaded, recorded | 10.6 s, 35.5 s | 14.9 s, 40.5 s |
| Half of the file missing: held | | 9.5 s |
| `add-ids` for 950,001 users | | 15.8 s |
| That file: loaded, recorded | | 14.3 s, 20.4 s |
| One addition to it: loaded, recorded | | 13.5 s, 14.9 s |

A reload is slower by half, probably because it now looks up each user in the previous index; it was not profiled. A cluster's first start also writes
the first hashes, and lines without an id wait for that.

The change removes the inference, but hardly any lines in total: the holds, the status and `add-ids` take its place.

## Backslashes in the configuration

Reading each backslash literally would have silently changed the files that double them, as the properties syntax required. So a doubled one
keeps its meaning, and a single one is an error that names the key. That includes a password that ends with one, which used to swallow the next line.

## Reads of the registry

- Each node reads the registry's list of changed addresses once a second, and other addresses cost no read at RCPT. A node that has not read
  the list for 5 s reads the record of each address, and answers 451 if it cannot. With LDAP, a node reads an entry's mailbox
  from the registry unless it is one of up to 32,768 cached ones.
