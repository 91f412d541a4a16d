# Mail belongs to an account

[Ids](account-ids.md) have since replaced the inference of accounts from a user file.

## Problem

A mailbox's key was its address. A trial that removed a user and added the address with another password showed the
first customer's mail to the second, and a rename left the mail behind. Open sessions survived both.

An LDAP entry has an id. A line of the user file has none, each node gets the file at its own time, and a node that is
down misses versions. To such a node, a removal and an addition look like a password change.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| A required id on each line | It is the only option that needs no inference, but every existing file and provisioning script stops working |
| An optional id | The default still leaks |
| The password hash as part of the key | A password change loses the mail |
| Each node remembers the removals that it saw | Nodes that were down, or are new, disagree with the others |
| Read a replicated record at each RCPT | A read at RCPT adds 16% to 46% to a message ([measured for quotas](provider-features.md)). A cache does not help: one of 300 nodes rarely sees one of 40 million addresses twice |
| A list of all removals in each node's heap | It grows without a bound |
| **A replicated history per address, and a replicated list of the hashes of addresses that have one** | Chosen. An ordinary lookup costs a hash and a bit test. The bit set has 8 MiB; by calculation, four million removals make 6% of lookups read the registry needlessly |

The registry is a set of compare-and-set registers, and all decisions are made by its clients. The rules can therefore
change without a new version of the keyed stage.

## Rules that were wrong

- *Recognize a restored line by any hash that the user ever had.* A provisioning script that gives every new user the
  same initial hash would then attach the previous user's mail. Only the hash at the removal counts.
- *A removal and an addition with the same hash are a rename.* An operator who overwrites the address of a leaving user,
  and sets the password later, would hand over the mail. A rename also needs the alias from the old address.
- *Order a node's file and a removal by wall-clock time.* A slow clock would give the new user the old mailbox. The
  registry has a counter, and the index stores its value.
- *A version has the counter's value at the time when a node records it.* A late node then dated an old version after newer
  changes. See [the order of versions](bug-user-file-order.md).
- *An added address that has mail but no history had an earlier user.* A node that starts with a sample file and then
  gets the real one would detach every mailbox. Only nodes that served the file before the upgrade conclude this.
- *The first LDAP entry that is looked up owns the mail at its address.* If the owner is replaced before its first
  lookup, the successor gets the mail. One scan binds all mail at the first start, and entries created later never take any.
- *Load the next version of the file only when the last one is recorded.* On three nodes of one overloaded machine, adding
  50,000 users to an upgraded cluster took 63 s to record, and removing them 37 s (single runs). A revoked password would
  have waited that long, so loading and recording have separate threads.

## What remains

A removal and an addition in one edit are a password change: the file does not hold the difference. A new user with
the very hash that the old one had last is taken for the old one. [No rule can separate these](bug-replaced-user.md).

## Sessions and logins

A login is a lease of 55 s that the session renews with the directory. Notifications would cover the user file only.
A renewal compares a version (the hash, or the entry's change number), and checks the password only if that differs.

The old limit counted failures per client address, after the check. One user could block a webmail host, and 300
concurrent attempts were all verified. Counting attempts in advance would refuse correct concurrent logins, so attempts
for one account wait for each other. A limit per account lets anyone lock an account, so clients that have logged in
to it are exempt. Nodes gossip single failures and not totals, because the maximum of totals would allow each node its own rate.
