# LDAP: when in doubt, 451

Four reports had one shape: an answer of the directory was incomplete, and looked complete. Earlier entries ended with "both cases have
the same input". This one adds input.

## Outdated servers (CM6, CG5, RP7)

A node compared only the largest `contextCSN`, only before it returned to an earlier server, and forgot everything at a restart. With two providers,
one write to the outdated one made it look current.

The registry now has the newest value per `serverID`, and which URLs have ever shown one. Each operation is bracketed by a check of its server, which
is cached for a second or until the pool opens a connection.

| Question | Options | Choice |
|---|---|---|
| What may an outdated server answer? | Users that it finds, since most are right; or nothing | Nothing. It also has former passwords and former owners of secondary addresses, which the registry cannot check |
| Compared with which values? | The newest; or those of the previous probe | The previous probe. With the newest, two busy providers that lag by milliseconds would both be outdated. The allowance ends at a failover |
| A replica without `contextCSN` | Trust it, as before; refuse all mail; or trust only what it finds | What it finds, unless the registry knows a later owner of the address. Absence, fallbacks and groups get 451 |
| How does the operator end it? | Delete the record; or store the accepted values | Accepted values. A deleted record would return from the other nodes' memory, and from a second provider |

Cost: two providers that each have a change which the other lacks stop all mail until replication resumes. Plus-tagged mail waits during a failover of Active Directory.

A first version returned to any earlier server that had never shown a `contextCSN`. An existing test, in which a new primary fills for the first time, caught that.
The first `accept-servers` waived all known changes. On real processes, the outdated provider then returned and answered 550 for a user whom only the accepted one had.
It now waives only what the accepted server lacks.

## Groups (RP2)

An unknown class counted as a user, so a `groupOfURLs` got a mailbox that nobody could open. An entry is now a group if it has a member attribute or a class
named like one, unless a class names a person or an account. The lookup evaluates `memberURL` itself, so it does not depend on dynlist.
Ranged members are read to the end; that path has run only against an imitation in OpenLDAP, where the missing continuation gives 451.
A group of which the server hides only some members still looks like one with deleted members.

## Changed ids (KB40)

| Option | Assessment |
|---|---|
| Hold every new id at an address with mail | Each ordinary reuse of an address would need an operator |
| Count such events, and hold above a rate | The first users still get empty mailboxes |
| Watch the id of the base entry | Misses a provisioning tool that recreates only the users |
| **Keep 16 known ids, and hold if most are gone** | Chosen. It answers at the first lookup, and costs 16 searches only when an address changes its owner |

Entries that are recreated slowly, while most of the sample remains, still count as new users.

## Rules for groups and references

An entry is a group if
it has members, or a class named like a group or list, and is no person or account. A group gets 451 if no member is readable, one
gets 451, or it lists addresses (`rfc822MailMember`). A `contact` is no recipient.

A reference to a server that is not configured causes 451, but Active Directory's
references to its DNS and configuration partitions are ignored. A `posixGroup` gets 451 too if no entry has one of its `memberUid` values.
