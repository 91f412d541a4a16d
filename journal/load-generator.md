# The load generator and the definition of peak

The generator must offer a fixed rate whatever the servers do, with realistic connections and text, and record enough to
check every promise. Every share of peak depends on a peak that is not too low.

## Peak

The first definition overloaded the cluster for 30 s and divided the accepted messages by the time until the index had
drained. Nodes were 78-94% busy, and a run without admission control measured twice that peak.

| Cause | Evidence | Fix |
|---|---|---|
| Under overload, reputation refuses spam first, so the peak was that of a heavier mix | In a surge, spam was 13% of accepted mail and the mean size 35 KB, against 50% and 21 KB offered. Without admission control the mean was 12 KB, which explains the doubled figure | A controller holds the offered rate where the index backlog is level. Refusals are then 0-7% |
| The end of the drain leaves cores idle | Utilization | Only the steady window is timed: 97-99% busy |
| Saturation takes new branches, so the JIT compiler starts again after the warm-up | 17% of the CPU on 16 half-core nodes | Compiler threads get spare CPUs until the window starts: 8% on 25 half-core nodes, 3-5% on 5 one-core nodes |

What failed:

- Setting the rate directly from the index rate oscillated, because a message that is not accepted frees time for
  indexing more than one. The controller now moves a tenth of the way per second.
- The lower of the delivery and index rates is biased low whenever the backlog moves. The change of the backlog is now
  priced at the cost of the final drain.
- After a stall, the rate climbed back too slowly and a window was 84% busy. It now grows by 20% per second while
  there is no backlog.

## Cost of the generator

Arrivals are drawn per message and assigned to open connections. Arrivals per connection were dropped: with hundreds of
messages per connection, a step in the rate would take seconds to arrive.

The first generator had a virtual thread and JDK TLS per connection, and one scheduling thread. At 10 times peak it
needed more cores than the nodes. It now has one schedule per epoll loop, and BoringSSL. The two were not run side by side.

| Load, on loopback | Generator cores | Node cores |
|---|---|---|
| `corpus`, 12,600/s accepted | 1.0 | 5 |
| `corpus`, 45,000/s offered, a quarter accepted | 1.4 | 5 |
| `inbound`, 5,500/s accepted | 2.1 | 5 |
| `inbound`, 52,000/s offered, 7% accepted | 4.9 | 8 |

With 3 cores, a step to 22,000/s of `inbound` lagged by over 500 ms, because all new connections open at once. Building
the text takes 22% of the time when all is accepted. A pool of prepared text was rejected: every message must be new.

## Text of the `inbound` mix

Single-part messages of the SpamAssassin public corpus against 4,000 generated ones. The first text had almost no header,
compressed too well, and had too many different words in long messages.

| Measure | Corpus | First text | Fitted |
|---|---|---|---|
| Header: bytes; distinct words | 1,863; 130 | 276; 34 | 1,693; 131 |
| Plain text of 1-3 KB: distinct words per KB; zstd level 1 ratio | 97; 1.83 | 91; 2.14 | 96; 1.94 |
| Plain text of 6-12 KB | 65; 2.21 | 75; 2.36 | 62; 2.23 |
| Plain text of 12-30 KB | 50; 2.32 | 66; 2.39 | 46; 2.34 |
| HTML of 1-4 KB | 41; 2.30 | 44; 2.75 | 38; 2.53 |
| HTML of 20-60 KB | 19; 3.37 | 26; 4.57 | 16; 3.76 |
| Vocabulary after 100,000; 1,500,000 body words | 12,484; 61,554 | 16,362; 69,580 | 12,777; 57,679 |
| `IndexBenchmark` at 514a4dc, µs per message; mean size | 112; 5.4 KB | 172; 11.3 KB | 153; 11.3 KB |

The last row is one run each on a busy host, without generated attachments. A generated byte costs two thirds of a corpus
byte to index; its messages are longer and more often HTML, and both have fewer distinct words per byte in the corpus too.

## Other mistakes

| Mistake | How it showed | Fix |
|---|---|---|
| Whole connections were retried, and one-message spam connections came back sooner | The mean offered size fell from 18 KB to 13 KB at 10 times peak | The mix draws every connection; retries only fill it |
| The delivery probe waited for whichever node it had picked | Delivery p99 of 22 s while the oldest undelivered message was 10 s old, with one of four nodes slow | It moves to the next node after 300 ms |
| A delivery sample counted in the phase in which it ended | Found by reading: the slowest deliveries of a fault ended just after it, in another phase or an unreported one. A first phase of 30 s could not exceed the limit of 30 s | Samples are assigned by acceptance time, after the run |
| The probe took any message in a rarely used mailbox for its own | Found by reading: with a seed repeated on a running cluster, or after a `sweep`, a sample measured only the IMAP login | It fetches the Message-ID |
| CPU limits applied from the start | A one-core node spent the measurement in the JIT compiler | Warm up first, then limit |
| The IMAP client had no STARTTLS, which servers require off loopback | Probes reconnected for a minute each, adding load, and the check could not log in | STARTTLS |
| A refused connection kept taking its arrivals, for up to 100 s, after the rate had fallen | Found by reading; the servers saw a fraction of the offered load after a surge | A change of rate ends refused connections |
| A falling rate dropped open connections and opened new ones at once, while the nodes still refused | Each refused `corpus` connection took its arrivals for a minute, so goodput stayed at 72% of the offered rate while the nodes refused nothing | A falling rate keeps open connections first |
