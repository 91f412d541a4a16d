# A user file for 40 million users

## Problem

A user is about 90 bytes of text, so 40 million do not fit in a node's memory budget as objects.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| RocksDB | A native dependency in the mail module, and compaction, for data that never changes |
| Offsets into the operator's file | An editor that rewrites the file in place would change answers under a running node |
| A private memory-mapped hash table | No heap per user, an atomic switch, and validation before use |

The table for 40 million users (3.5 GB of text) builds in 163 CPU seconds, 194 s elapsed, with a 128 MiB heap. That is
too slow for each start, so the index keeps a fingerprint of its source. Mappings are closed explicitly, because a
replaced index holds its disk space until then. Lookups in an index above 32 MiB leave the event loop, since they can
fault on a page.

## Related findings

- LDAP attribute values have no order, so "the first `mail` value" could name two mailboxes for one user. Such an entry
  gets 451 and a log line.
- Rspamd 3.4 logs `bad from header` for a UTF-8 sender and scans without it, so one such character would remove the
  sender from SPF. Domains are now sent in their `xn--` form, and other such characters as `?`.
- With clamd killed for 5 s under load on three nodes, new mail got 451. All 768 accepted messages were delivered, and
  none took the fallback.

## The cost of quotas

Quotas of 10 GiB add 1% to the CPU time of a message: the mean of five pairs of runs, from -4% to 4%, with a million mailboxes
([method](provider-features.md)). A read at RCPT adds 16% to 46% to its message.
