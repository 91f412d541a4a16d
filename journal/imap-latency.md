# IMAP latency on a saturated node

## Problem

In the bad day on 300 nodes, a command took 0.19 s at the median and 1.7 s at p99, against a limit of 0.5 s. An idle node answers in 1-3 ms.

## Where the time goes

A surge on five nodes of 0.4 cores, without a slow node, had the same median. So most of the time is not a wait for slow members. Data was on tmpfs in all runs here.

| Command | Visits to event loops | Median; p99, ms |
|---|---|---|
| `LOGOUT` | 2: read, write | 28; 111 |
| `FETCH` of envelopes | 7: those, the request, the leader, a follower, the leader, the reply | 190; 680 |
| `STORE` | 7, and an fsync | 193; 580 |
| `FETCH` of a body | 10 | 242; 695 |
| `SELECT` | 12: a query, then the claim of `\Recent` | 341; 924 |
| `SEARCH` by text | Up to six requests in turn | 703; 1,229 |

Every visit costs about 25 ms. The loop ran for 16-20% of the time and **was runnable but not running for 70%**, of which the quota explains up to 60 points.
Session threads took 3-4% of the node's CPU, so their own work is not the cause. The limit under this quota is about 10 ms per visit: half of its period.

## Changes

**The loop's priority.** The nice value alternated every 5-6 s within one surge, three windows per variant. Medians and 90th percentiles in ms:

| Variant | `SELECT` | `STORE` | `SEARCH` | Accepted/s |
|---|---|---|---|---|
| Run 1: nice 0 | 313; 576 | 181; 370 | 596; 1,056 | 2,562 |
| Loop, session threads and Raft log at -5 | 253; 536 | 146; 301 | 582; 979 | 2,704 |
| The same at -12 | 123; 197 | 69; 122 | 272; 421 | 2,619 |
| Run 2, with the new search: nice 0 | 293; 509 | 178; 316 | 273; 602 | 3,375 |
| **Only the loop at -12: chosen** | 118; 194 | 70; 126 | 127; 277 | 2,820 |
| All three at -12 | 120; 197 | 70; 129 | 138; 294 | 3,895 |
| Only the loop at -19 | 125; 212 | 72; 141 | 159; 253 | 3,376 |

Goodput scattered more between windows than between variants. The queue moves to the worker, where only mail waits. An [earlier trial](multi-core-nodes.md) had judged
a negative nice value by goodput alone, and dropped it. Lowering all other threads instead would need no privilege, but any other process of the same cgroup would then displace them. Not built.

**One round trip for a search.** The index query, the sequence blocks and the newest 32 records are requested together, and the last reply replaces the synchronization if it shows no change.
Against `SELECT` in the same run, a search went from 1.9-2.2 times its median to 0.9-1.2. The final query for expunged messages stays: under `NOT`, a message that vanishes during the search would match.

**Batches of 1,024 records**, and flags without streams. A resynchronization of 2,500 messages needs three queries instead of ten. Not measured by itself.

**New messages from the reply that showed them.** If a reply has the session's change number and a higher last UID, a query for changes would return only that state.
The command now uses it, unless it has pending copies or exhausted UIDs. The state is discarded when the command ends, so no read is older than its command.
A search that had to synchronize also sends its reads together again. `RoundTripCountTest` counts the requests after a delivery to the selected folder:

| Round trips to the mailbox | Before | Now | Gain by each change |
|---|---|---|---|
| `FETCH`, `STORE` | 3 | 2 | The reply's state: 1 |
| `UID FETCH`; `FETCH` that sets `\Seen` | 4 | 3 | The same |
| `SEARCH` by text with a match in the new message | 6, and the index's | 4, with the index's | The reply's state: 1. Reads together: 2 with the index's |
| `SELECT` | 2 | 2 | None |

The search's former count is from the code. **The effect on the p99 was not measured, and is probably too small for the verdict.** In the second halves of the two logged runs with a slow node,
`SELECT` was 56-57% of the slowest commands, without the checker's `STATUS`. `FETCH` and `STORE` were 29-35%, and searches 8-13%. `SELECT` stays open as IL1.

**A test had lost its subject.** After the read-ahead, the test of a body that is reclaimed during a scan passed without the final query for expunges, and without the filter of lost bodies.
In b4d3e84c it failed without either. Its own `STORE` had made the view outdated, so the search synchronized after the `EXPUNGE` and never read that body. With a `NOOP` first, it again fails without either.

## With a slow node: not shown to pass

`bad-day` on five nodes of 0.4 cores, one of them slow. The generator had one CPU and lagged by 0.3-0.4 s at p99, and the JIT compilers took over a quarter of the nodes' CPU.

| Median; p99, ms | All commands | `SELECT` | `SEARCH` | Accepted/s |
|---|---|---|---|---|
| One run, seven windows at nice 0 | 135; 729 | 379; 815 | 337; 2,686 | 974 |
| Its seven windows at -12 | 90; 372 | 203; 410 | 217; 1,419 | 1,089 |
| **Another run at -12, as `bench` reports it** | **177; 823** | 275; 747 | 300; 1,912 | 676 |

The first two rows time each command by itself, whereas `bench` adds the greeting and the handshake to `LOGIN`. The two runs differ by more than that explains.
What remains is `SELECT`, with its two requests in turn, and the tail of searches, whose cause was not isolated.

## What `provider-day` shows for the read path

A profile of b4d3e84c at 25 messages/s on two surviving one-core nodes, with 30 filled mailboxes, on a busy host:

| Work | Share of the node |
|---|---|
| Reading message records on the leader's event loop, mostly for `UID FETCH 1:* (FLAGS)` | 21% |
| Writing `FETCH` responses; of that, formatting flags | 16%; 6.5% |
| The rest of the event loop | 30% |
| JIT compilers | 14% |

A first functional run of this build, with 20 mailboxes and steps of 8 s on shared CPUs, reached 13 messages/s per core. The p99 of commands ended it, at half of the CPU.
Sessions in `IDLE` cost 39 cores per million. Neither figure is a measurement to compare builds by.

## Not built

| Option | Expected gain | Why not now |
|---|---|---|
| The entry node asks the leader for the result and a second voter for its term, at once | A query takes 5 visits instead of 7 | A new wire format. It needs no clock: if both still had that term after the query began, no later leader had committed anything before it. It must respect changes of voters and members that lost their state |
| `SELECT` as one command that claims and returns the selection | 7 visits instead of 12, for the command that now sets the p99 | A new stage version |
| Sending `SELECT`'s claim together with its query | The same | The claim needs the last UID, which the query returns. A higher bound would claim mail that has not arrived, for good |
| Taking that UID from a query that starts at the login | 10 visits instead of 12, for a client that selects at once | One more query per login, or a second claim if mail arrives meanwhile |
| Taking it from a stale query | 7 visits on a node with a replica | Elsewhere a stale query is an ordinary one, and 13 of 16 nodes have no replica |
| Answering `SELECT` before its claim commits | The same | Two sessions could both see a message as recent |
| `FETCH (FLAGS)` from the flag bitmaps | Most of the 21% above | Belongs to the design of a cached view |
| No read of the registry for a known client at each login | One query per session, and a write at a first login | A node's cache would rarely hit among hundreds of nodes |
