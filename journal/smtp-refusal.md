# Refusing and accepting SMTP connections cheaply

## Problem

At 10x load, goodput is (c - 10r) / (c - r) of peak, for acceptance cost c and refusal cost r. A C loop of `accept4`,
`send` with `MSG_MORE` and `close` costs 18-19 µs on this kind of machine, which is the floor.

## Method

One event loop with a source that discards messages; a Python client opens 200 connections at a time from random
loopback addresses. Figures are the loop thread's CPU time in three rounds of 8,000, after two warm-up rounds. The
8-core virtual machine had a load average of 6 to 17. The refusal variants ran one after another, not alternately, and
the same accepting code measured 77 and 147 µs at different times, so only large differences mean anything.

| Refusal | µs | Bytes allocated |
|---|---|---|
| Chosen: raw descriptor, `MSG_MORE`, polling every 5 ms | 15.5, 20.9, 17.4 | 1 |
| Without `MSG_MORE` | 40.1, 43.9, 37.2 | 0 |
| Without polling: epoll wakes the loop for each connection | 27.6, 27.0, 27.6 | 0 |
| Behind the PROXY protocol: a channel and Netty's decoder | 45.2, 44.4, 40.0 | 3,272 |

Polling adds up to 5 ms to a greeting, and only while the node refuses. Parsing the PROXY header in the accept loop
could close most of the last gap, but needs a parser of our own; it is not built.

## Decisions

- One `SO_REUSEPORT` listener per event loop, so no connection changes threads. The first binds without the option,
  or a second server would silently share the port.
- The refusal budget, [since removed](#a-thread-for-the-accept-loop), was half of the loop's elapsed time. A share of process CPU time was rejected without being built:
  a node that waits for its disks spends all its CPU on refusals and would stop answering for no gain.
- A session handles no input while it waits. DATA needs its 354 anyway, so a reply queue would add no concurrency, and
  the 250 leaves in one write with the replies to the next pipelined envelope.
- RCPT and DATA pipelined behind a refused MAIL repeat its 4xx. The usual 503 is a permanent code.

## What failed

- The first listener never accepted: a Netty 4.2 registration gets no events until operations are submitted.
- `TCP_CORK` before the reply to QUIT (commit 96b5473) was expected to gain what `MSG_MORE` gains. In alternating runs a
  connection cost 93-147 µs with it and 105-176 µs without, with medians of 130 and 143. It was removed: the gain
  is within the noise, and a close with unread input discards corked data.
- A TLS connection costs 900-1,070 µs, against a roofline of 400-660 for handshake plus connection. In a wall-clock
  profile, `send` had 691 samples and BoringSSL about 470, with little in Java. `OPENSSL_REFCNT` avoids a finalizer per
  connection, but no gain was measurable here. Session tickets and the number of writes are untested candidates.
- A test with Angus Mail 2.0.5 found extra dots in BDAT content. The client stuffs dots in chunks, contrary to
  RFC 3030; the server stores what it gets.

Jazzer ran 74,881 inputs in 76 s against the session, comparing two read sizes per input, and found nothing.

## Surplus connections

With long connections (`corpus`), a step to 10x opened thousands of them before the load rose, and each then cost a 451
per message. Reading and answering SMTP took about 40% of a node's CPU. Three one-core nodes, 150 s, one run each:

| Policy | Worst minute, share of peak | Attempts without an answer |
|---|---|---|
| 451 only | 60% | 17%: refused clients send no content, so the stall timeout closed them |
| Every eighth refusal closes its connection (with the other changes of `4deb8a4`) | 98% | None |

That closed too many. Goodput was 66-73% of peak for the first 20 s, and in `storm` each short burst of refusals
disconnected good senders. Connections now close only once refusals exceed a quarter of admissions and four per connection.
That alone did not help the step: its first 20 s had 21-27% of peak, with idle CPU. Closing at most half of the connections
per second restored full goodput in the third second.

A latency spike of 3 s, as at a node start, still closed most connections, and goodput took 90 s to recover. Since `f49e393`
refusals must last 10 s. After two of three nodes were stopped for 3 s, goodput was back within 2 s. The cost is the start
of a surge: its first 20 s ran at 87% of peak, against 120% before.

Shedding and admission then worked against each other. In one `corpus` run a node shed 3,311 connections and refused only 618,
and at the index cap it sent about 1.5 refusals per accepted message. SMTP took 14.7% of the CPU, against 12.1% at the peak with
far more accepted mail. These changes were measured together:

| Cause | Change |
|---|---|
| The share of unknown senders counted connections, and each had 600 messages | It counts messages |
| Deliveries complete in batches, so the load dips below any threshold several times a second | A class gets no connection while a tenth of its messages are refused |
| A step admitted 1,200 connections per node, each counted as one request | A burst of connections counts up to three times, by their messages per connection |
| Shedding waited 10 s, to ignore a stall | It also starts once refusals outnumber the previous 10 s of admissions, which no shorter stall causes |
| That shed too many: 115 connections were left, and 13% of the CPU was idle | One refusal per two admissions is tolerated |

Refusals at the cap fell to about 0.3 per accepted message. A step up takes 2-6 s instead of 15 s.

## What remains is the kernel

In a profile of an `inbound` surge, refusal at connect was 12.9% of CPU: `close` 7.6, `accept4` 2.6, `send` 1.4 and our
decision about 1.3. Of the close, 5.1 points are the client's receive path, which loopback runs on the server's CPU. For a
30 KB message over TLS, `send` and `recv` were 44% of the SMTP thread, finding the end of data about 7% and decryption 2%.

| Tried | Event loop µs per connection with one message | Outcome |
|---|---|---|
| Handshake without delegated tasks | 925-1,128 against 906-1,012 | No gain |
| RSA-2048 instead of ECDSA P-256 | 1,487-1,688 | Use ECDSA |
| Netty's pooled allocator, without TLS | 131-152 against 130-147 | No gain, although the adaptive one does not pool our 32 KiB buffers on a 512 MiB heap (0.7% of a surge) |

Session resumption was not measured: the benchmark's senders never resume, and the senders that overload admits share
a handshake among 37 messages.

Netty compresses the certificate with zlib in every handshake, which was 0.7 of the 5.2 points that handshakes took in a
`flood`. That is now off.

## Batched system calls

A C server refused 24,000 connections at 12,000/s, polling every 5 ms. Thread CPU µs per refusal, three alternating runs on a busy host:

| Send and close | Client waits in epoll | Client polls, so that the server wakes no thread |
|---|---|---|
| Two system calls each | 14.8; 13.1; 13.5 | 14.5; 14.8; 15.2 |
| One `io_uring` submission per batch | 13.7; 16.9; 14.7 | 15.3; 17.0; 14.6 |

The cost is the socket and its last segment, not the entry into the kernel. Both variants used `accept4`, because the decision needs the
peer's address. `io_uring` was not built into the server.

## The handshake by itself

Server µs per TLS 1.3 handshake in memory, with ECDSA P-256 and Netty's client. The variants alternated; two runs of 2,000.

| Variant | µs |
|---|---|
| Default, which negotiates X25519MLKEM768 | 346; 350 |
| Without delegated tasks | 349; 360 |
| Without the session cache | 347; 348 |
| X25519 only | 224; 227 |

OpenSSL needs 29 µs for the signature and 46 for one X25519 operation on that machine. The only large saving is to drop the post-quantum
key exchange, which would weaken the encryption. It is 3 µs per legitimate message, so the default stays.

## A thread for the accept loop

Cold nodes at 10% speed left 13-56% of their attempts in `carabao-day` unanswered. The first guess was that they admit sessions and then
time out. In fact the listen backlog was full. Such a node's event loop makes about one iteration per second, and the refusal budget
carried at most 25 ms of credit into each. The accept loop now has its own thread, and the budget is gone.

Five one-core nodes on separate machines, with an assumed peak. The counts are those of the slow node's own generator, through all three phases.

| Accept loop | Attempts | Unanswered |
|---|---|---|
| On the event loop, cold | 71,373 | 9,953 |
| Own thread, cold | 71,423 | 0 |
| Own thread with the backoff below, cold and then warm | 143,360 | 0 |

The thread took 15 of that node's 100 ms per second. `storm_with_kill.faulty_unanswered_share` stays at 16-18%, because it includes the killed node.

### What it cost on a bad day

The kernel's fair share was expected to be a sufficient bound. In `bad-day`, a node has 50 ms per second, and refusing its 1,200 connections
would take 40. Sixteen half-core nodes, two per machine, had 38,000 messages/s for 120 s; one run each, with other commits between them:

| | Fair share | `AcceptBackoff` |
|---|---|---|
| Unanswered attempts on the slow nodes | 39% | 91% |
| Oldest undelivered message at the onset, s | 35 | 22 |
| Afterwards, s | Up to 74 | 2-7 |
| Delivery p99, s | 3.7 | 9.2 |
| Delivery p99.9, s | 44.6 | 27.5 |

The lower p99 is no gain: the stalled partitions refused their mail. A node cannot both answer and commit here, and commits come first. The loop
therefore pauses, increasingly, once it has failed to empty the backlog for seconds while the node admits nobody. It then has 4% of the node.

| Rejected on paper | Reason |
|---|---|
| A fixed 25% of the CPU | Too little for `carabao-day` on a slow host, and still a quarter of a node that cannot keep up |
| Nice 4 | The same |
| Pausing after 2,048 sockets in a row | One garbage collection would start a backlog that never ends |

Between the two cases lies a node that just keeps up. In `carabao-day` on 40 half-core nodes, the slow ones answered everything, and the
oldest undelivered message reached 38 s, and 57 s beside the killed node. That run was not traced, and has no control.

The onset's 20 s remain. A slow node admitted 84 messages before its first late ticks closed it, which explains perhaps 3 s.

On a healthy node the thread takes 9-10% of the CPU at ten times peak, about 23 µs per refusal. Our decision is 1 point of that, and
the three system calls 7.4. Behind the PROXY protocol, the header is still read on the event loop; that path was not measured.

## Cost of each operation

CPU time of the event loop, kernel included, with a source that discards messages. Each range covers three runs of a
Python client over loopback, on a shared and busy 8-core virtual machine.

| Operation | Microseconds |
|---|---|
| Refusal at connect | 16-21 |
| Refusal behind the PROXY protocol | 40-45 |
| A 5.4 KB message on an open connection | 27-30 |
| A connection with one message | 77-91 |
| The same with STARTTLS (ECDSA P-256) | 900-1,070 |
| The same with an RSA-2048 certificate (Java client; ECDSA took 910-1,010 beside it) | 1,490-1,690 |
