# SELECT as one request

## Problem

`SELECT` was 56-57% of the slowest commands on a saturated node ([latency](imap-latency.md)). With new mail it sent a query and then the claim of `\Recent`: 12 visits to event loops.
A folder other than INBOX and Junk needed a query for its id before them, and the first use of an empty INBOX or Junk a query, a command and a query, also for `STATUS`.

## Options

These were compared by their visits, which were counted from the code.

| Option | Visits with; without new mail | Verdict |
|---|---|---|
| Always a command | 7; 7 | Every `SELECT` would cost an entry and an fsync on three nodes |
| Send the query and the command together | 7; 7 | The same writes |
| The leader runs the query, and then the command if the result asks for it | 9; 7 | The term is confirmed twice |
| **The leader decides from its own state, and then runs one of the two** | 7; 7 | Chosen |

The decision may be stale, because both outcomes are linearizable by themselves. A needless command claims nothing. A query that finds unclaimed mail after all is followed by the
old claim. The decision reads the folder's state and seeks one delivery, which the chosen request then finds cached.

The query travels as a field of the command, which replicas ignore. So there is no new request type and no format number. While an upgrade is pending, only the query is sent,
because an older leader would append every command. Such a leader answers `UNSUPPORTED`, and the client uses the old requests. A node without an open stream sends the query too.

| Requests in turn | b4d3e84c | Now |
|---|---|---|
| `SELECT INBOX` with; without new mail | 2; 1 | 1; 1 |
| Another folder | 3; 2 | 1; 1 |
| First use of INBOX or Junk | 3 | 1 |

`RoundTripCountTest` counts these. `FolderOpenerTest` stalls all disks to show that nothing is written without a claim.

## Costs

- Three replicas store a command's result. Above 16 KiB of expunged ranges, about 8,000 gaps, the command omits them, and a query follows.
- A request that ends as a query has used a command id, whose absent result the next command deletes.
- That query is confirmed by the leader's own round, not by the shorter path of a plain query.
- If a request is repeated and its first copy is delayed, that copy can claim later mail for nobody, within the request's timeout. A command whose reply is lost always could.

**Wrong guess:** that the stage's method would be called. `RegistryStage` wraps the mailbox stage and inherited the default, so all results were right and nothing was faster. Only the counts showed it.
