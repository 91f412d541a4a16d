# IMAP memory, connections and CPU

## Problem

Nothing counted the buffers of IMAP sessions, and their virtual threads are not preempted. 900 downloads of 2 MB ran a node
out of memory, three LIST commands stopped all other sessions, and one address could take every connection.

## Options

Only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Who gets memory next | The smallest request: downloads would starve searches. Arrival order: one account's 800 searches would delay everyone | Round-robin by account, with a quarter kept for small requests (`FairShareLimiter`) |
| A slow reader | Keeps its reservation: about 18 phones would block all large downloads of a small node | Drops its chunks while others wait, and reads them again |
| Deadlock | One pool with nested reservations | Two pools in a fixed order, and one lease of each per session |
| CPU | A platform thread per command: slow clients would hold the threads | Cooperative slices of 3 ms. An account's memory bounds its running commands |
| Connections | A fixed limit per address, which locks out a webmail host | The address owns a connection only until its login |

## Measured

Three nodes with 768 MiB heaps shared 8 cores with their clients, which all used one node. Meanwhile other users logged in,
ran SELECT, STATUS, LIST, FETCH and SEARCH, sent 20 KB and 200 KB, awaited the delivery, and read `/ready`. The table has the
slowest of those steps, per run.

| Input | First release | Afterwards |
|---|---|---|
| 900 downloads of 2 MB, one account | `OutOfMemoryError` | 0.14 s, 0.37 s |
| The same from 900 accounts | Not run | 0.34 to 0.78 s in four runs |
| Three LISTs of 100 deep folders with 499 wildcards | Over 15 s; the LISTs took 27 s | 0.03 s; under 0.1 s |
| 800 phrase searches of 14 MB | Not run | 0.11 s, 0.11 s |
| 3,500 connections of one address | Logins refused | 0.05 s, 0.06 s |
| 60,000 IDLE commands, then a delivery | 0.94 s | 0.06 s, 0.11 s |

## What the design missed

- **The kernel's send buffers.** 900 accounts stalled in downloads of 8 MB, and then resumed together. TCP came under memory
  pressure for 4.7 s, and other users waited up to 6.7 s. `TCP_NOTSENT_LOWAT` ended the pressure. Together with smaller
  reservations for searches and a larger base share, the wait fell to 0.71, 1.14 and 1.46 s, which still misses the aim of one second.
  The remaining cause was not isolated; the longest collector pause of the fastest run was 0.19 s.
- **Thread-local zstd contexts.** Their native memory is never freed, and each session has its own thread. From the 5,000th
  to the 20,000th session with one FETCH, resident memory rose from 736 to 1,296 MiB. With `ContextPool`, it went from 493 to 517 MiB.

## Further rules of the queues and pools

The greeting, a password check and the start of a command each have a queue.

- Once one of the first two queues has stood for 1 s, it serves its newest request first. A closed connection leaves it within 1 s.
- One address or account leaves half of the rate to the others. An address has eight password checks at a time.
- Hashing gets the idle CPU, and a third to a half of a saturated one, divided equally among kinds of hash.

Connections and the three memory pools are shared among accounts.

- A quarter of each resource is kept for base shares. Waiting accounts are served round-robin, and long commands share the CPU in slices of 3 ms.
- A selected folder takes about 3 bytes per gap in its UIDs, and while memory allows, 3 per message after a text search.
- Sessions of an unavailable partition exhaust no pool. Once reads have timed out on both nodes of a body, commands that need it fail at once.
- A slow download gives up its content memory while others wait. A session that stalls for 5 s with other contended memory is closed.

Dovecot's `imaptest` aborts if `secs` is a multiple of `checkpoint`.
