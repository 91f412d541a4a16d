# The read path

## Problem

A query crossed the network four times: to the leader, to a follower, and back twice. With the client's read and write that made seven visits to event loops, of 10-25 ms each
[on a saturated node](imap-latency.md). Reads must stay linearizable without clock leases, so one round trip per command is the limit.

## Designs

| Design | Network hops of a query | What it saves | What it adds |
|---|---|---|---|
| The leader confirms its role first (b4d3e84c) | 4 | | |
| **A witness: chosen** | 2 | Two visits. The leader asks one member instead of two | The sender's request to a second node |
| A witness, and a validated cache | 2 | The leader's reads and the reply's bytes, for a repeated query of an unchanged key | A version per key on the leader, and a cache on every node |
| The session moves to the leader | 2 to relay the bytes, and 2 for each query | The hops of a command's second and later requests | A relay of every byte, bodies included |

**Witness.** The sender asks the leader for the result and another member for its term, at once. Any later leader needs the vote of one of the two, so if both still have the term
after the query began, nothing was committed elsewhere before it. The order of the two answers does not matter, so a second witness can be asked late.

- The leader names the witnesses, because only it knows the voters. A demoted member has the leader's term, but is no majority with it. With four voters or an uncommitted change it names none.
- The request for the term is the existing leader lookup. A member answers it only while it follows a leader, which is after its recovery probe, so an empty disk confirms nothing.
- A former leader ignores the new field and confirms as before. No format version was needed.
- `SELECT` and `STATUS` are [commands that usually run as queries](select-one-request.md), and have witnesses too.

Commit 25dc85a8 has the other two as prototypes, and 97669584 removes them. The cache lacked the invalidation after a state transfer or replay. The relay opened a connection and logged in again for each session,
and did not follow a change of leader.

## Compared

The designs alternated every 8 s within one step of `provider-day`, four windows each. CPU is that of the event loops, the sessions' threads and the Raft log, mail included.
A fifth variant, not committed, let a session's task end a [cycle's](cycles.md) sleep after 0.5 ms, without polling the sockets.

| | Six nodes at 40 messages/s, on a busy host: µs per command | Median, ms | Three nodes at 260/s, overloaded, on a quiet host: µs | Median, ms |
|---|---|---|---|---|
| The leader confirms | 984-1,285 | 1.8-5.3 | 535-686 | 520-927 |
| Witness | 982-1,236 | 1.8-6.2 | 585-688 | 494-717 |
| Validated cache | 911-1,197 | 1.3-7.8 | 543-669 | 278-564 |
| Session at the leader | 1,003-1,272 | 1.7-27 | 524-635 | 254-325 |
| Witness, and a cycle's early end | 984-1,268 | 2.1-19 | 550-615 | 285-540 |

**These runs do not separate the designs.** In the first, the compilers lowered all costs by a fifth from the first round to the last; within a round the cache saved 3% on average. Loopback has no latency to save.
The second was meant to run below saturation and did not, so each window inherited its predecessor's queue. Its lower medians with the relay may be real; their cause was not isolated.
Two further runs of six nodes on the quiet host exceeded their time limit without a result.

The witness was chosen for what can be counted. With links of 10 ms, `WitnessQueryTest` takes under 30 ms from any node, where four hops take 40. Almost every command is one request, for which the relay needs four hops again.
The cache can save at most the stage's reads of folder states, 4% of the profile below, and needs an invalidation protocol. The early end of a cycle deserves another trial on separate machines.

## `provider-day`

Three clusters of each build side by side on one 32-core machine, under one generator, with data on its disk. The current build has all changes of this release, and the idle prototypes.

    bench provider-day --nodes 3 --pin --heap-mib 1024 --reader-mailboxes 150 --warm-up 70s --duration 20s --check-one-in 10

| | b4d3e84c | Now |
|---|---|---|
| **Messages/s per surviving core** | 11.1; 11.2; 12.9 | 93.6; 95.6; 103.9 |
| Highest step that passed, on two cores | 22; 22; 26 | 208 three times |
| What ended it | IMAP p99 of 215-266 ms | IMAP p99 of 208-276 ms at 226/s |
| Cores used there | 1.1-1.3 | 1.8 |
| IMAP median; p99, ms | 5-7; 101-157 | 15-21; 75-98 |

That is eight times the former rate, and **misses 100 in two of three runs**, through a [noisy charge for idle sessions](idle-sessions.md#measured). No mailbox had 100,000 messages, and the page cache was not limited.
Most of the gain is QRESYNC, which b4d3e84c lacks: full lists of flags had been about a third of its CPU, and are its longest commands. The other changes were not measured by themselves.

| Share of a node at 50 messages/s per core, on a busy host | |
|---|---|
| JIT compilers, 100 s after the load began | 19% |
| Sessions' threads; of that, formatting and parsing envelopes | 16%; 4% |
| The stage's queries; of that, reading records | 8%; 4% |
| Clients' sockets and TLS, SMTP included | 9% |
| The rest of the event loop: Raft, the log's compression, peers' sockets | 29% |
| Scoring, indexing and searches | 10% |

A message with its ten commands costs 8.6 ms at the highest step, and no function has a twentieth of that. The former 16% for writing `FETCH` responses fell with the flag lists, with a text path that reads no clock,
and with a view that remembers its last run of UIDs.

### With 500 mailboxes

Three clusters side by side on a quiet 32-core machine, with data on its disk, after the [bulk commands](bulk-commands.md). One mailbox has 100,000 messages, and the fill took 400 s.
Steps were 20 s instead of 60, and the runs ended before the measurement of idle sessions. b4d3e84c's run failed at its command line, so there is no new ratio.

    bench provider-day --nodes 3 --pin --heap-mib 1024 --warm-up 60s --duration 20s --check-one-in 10 --rate 160   # And 200 and 240

| | First | Second | Third |
|---|---|---|---|
| Highest step that passed, messages/s on two cores | 226 | 238 | 202 |
| **Per core, before the charge for idle sessions** | 113 | 119 | 101 |
| The next step; its IMAP p99 in ms | 247; 416 | 259; 492 | 220; 256 |

At one core per million sessions, the charge is 1.2-1.4%, so the third run would just miss 100. The p99 of commands ended every run. No change aimed at this figure, so the difference from above is not a gain.

A profile at 160 messages/s with 60 mailboxes, on tmpfs, has no large item left:

| Share of a survivor | |
|---|---|
| The stage's queries; of that, reading records | 11%; 5.5% |
| Sessions' threads; of that, parsing and formatting envelopes | 19%; 5% |
| Clients' sockets and TLS; of that, handshakes | 9%; 1.3% |
| The stage's commands | 5% |
| Peers' sockets and `epoll_wait` | 7% |
| Searches | 4% |
| The optimizing compiler | 10% |

So TLS logins are not worth work, and a stored `ENVELOPE` would save at most 5%. In the bad day on 300 nodes, a quarter of the CPU of sessions and queries indexed recent mail for searches, a seventh served queries, and 8% was parking threads.

### With steps of a minute and a control

b131c722 and b4d3e84c under one generator, three clusters of each side by side on a 32-core AMD EPYC virtual machine, with five CPUs each and data on its disk. There were 500 mailboxes, one of 100,000 messages.

    bench provider-day --nodes 3 --zones 3 --hosts 127.0.0.1 --base-port P --pin --heap-mib 1024 --warm-up 60s --check-one-in 10 --rate R --node-build DIR

The control needs `--hosts` and `--zones`, so that the generator writes the nodes' configuration itself. The fill now takes 150 s, and a search from `--rate` starts with steps of 10%.

| Steal time 0.06% | b4d3e84c | b131c722 |
|---|---|---|
| First rate | 15; 20; 26 | 230; 280; 340 |
| Highest step that passed, messages/s on two cores | 29.2; 32.2; 23.6 | 253; 231; 232 |
| The next step; its IMAP p99 in ms | 32; 210. 35; 382. 26; 219 | 278; 231. 255; 280. 255; 222 |
| Cores per million idle sessions | 16.6, the median of the third cluster's three rounds | 0.6; 0.4; 0.6, each cluster's last complete round. Two earlier rounds were negative |
| **Messages/s per surviving core, after that charge** | 14; 16; 12 | **125; 115; 115** |

That is eight times the control at the median, and above 100 in all three. The p99 of commands ended every search. It is no gain over the runs above, whose steps were shorter and whose host differed.

A second round, with the builds on each other's CPUs, had **21% of steal time**. All its clusters failed their first four steps, with acknowledgments of seconds in most. They then passed 79 per core, and the controls 10.
No search went back above a step that had failed, so those are lower bounds.

What still differs from the definition:

- Each round was ended after 835 s. Only one cluster finished its idle windows, so the charge was calculated from the printed windows, and from the offered instead of the accepted rate. No figure here has a verdict of the history check.
- The page cache was not limited, so reads are warmer than a provider's.

## The simulation did not find a stale read

The planted bug accepts any answer of a witness. Under pauses and one-way and flapping partitions, **none of 20 seeds failed**: a resumed leader reads its successor's heartbeats before any query,
and a running one steps down 0.2-0.5 s after the election. The new fault resumes a paused node while it is still isolated, and reads every key there. It finds the bug in 18 of 20 seeds.

## Not built

| Option | Reason |
|---|---|
| One check for all queries of a cycle | A node of a large cluster sends under one query per group and cycle, and requests to one node already share a socket write |
| Taking the new leader from a witness's answer | Built and removed. It changed no failover time in the simulation |
| Sessions on the event loop, through the JDK's internal scheduler interface | A session that is unmounted while it holds or inherits a monitor would deadlock the loop that waits for it |
| A node's cache of known clients | It would hit on the benchmark's two nodes, and rarely among hundreds. The registry is now written only for a client outside the first half of the list; two alternating devices had written at every login |

## Requests per command

| Command | Requests to the mailbox's partition |
|---|---|
| `SELECT`, `STATUS` | One. It is a change only to claim `\Recent`, or at the first use of INBOX or Junk |
| `QRESYNC`, `CHANGEDSINCE` | One query per 512 changed blocks of 64 UIDs, then a `FETCH` |
| `FETCH` | One query per 1,024 messages; 8,192 for flags, 256 for envelopes or structures, 128 for bodies |
| `STORE` | One change per 8,192 messages; 2,048 with responses, 256 with `UNCHANGEDSINCE` |
| `EXPUNGE`, `COPY`, `MOVE` | One change per 256 messages, and up to four queries. A `COPY` with a quota adds one per 256 |
| `SEARCH` by text | Two queries beside the index's. Then bodies that the index cannot decide, and one query |
