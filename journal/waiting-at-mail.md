# A good sender's MAIL waits instead of being refused

## Problem

In the bad day, a third of the MAIL commands of good senders were refused on connections that the node had just admitted: 1.2 to 1.75 replies of 451 per accepted message, with three replies per refusal.
Each cost a round trip, TLS records and an event, and used up one of the connection's messages, so more handshakes were needed.

The window's occupancy changes by half within 40 ms, because appends complete in batches. New connections were admitted in the troughs, lasted for seconds, and were refused at the crests.
A fast signal thus controlled a slow state, and nothing integrated the excess.

## Design

`WaitingMessages` holds such a MAIL for up to 1 s, and releases the oldest every 5 ms while the window has room. The waiting messages fill every trough, so a new connection of their class gets in only once the queue is empty.

| Question | Decision |
|---|---|
| Who waits? | Good and trusted senders. The others are at least three steps behind, so they would only hold a connection for a second |
| Why a timer, and no signal from the window? | The window belongs to another loop on large nodes, and also moves with the cutoff. A poll costs one comparison |
| Why does the queue run the admission? | A woken session would run a task later, so several would be released for one slot |
| A larger bonus for open connections instead | Not built. They would exceed the window, and the latency of accepted mail would be the queue |

## Results

Eight half-core nodes, two of them slow, 35,000 attempts/s, data on tmpfs. The variants alternated within one run, in two series of four windows.

| | Refusing | Waiting |
|---|---|---|
| Replies of 451 per accepted message | 1.43; 1.23 | 0.00; 0.00 |
| Handshakes per accepted message | 0.04; 0.05 | 0.03; 0.02 |
| Accepted per second | 3,284; 2,950 | 3,655; 2,903 |
| Acknowledgment p99, ms | 258; 259 | 270; 295 |

**The gain in goodput is not resolved**, because windows scatter by 15% with the index's work. The profile puts the removed work at 3-5%.

`ClosedLoopTest` is deterministic:

| Share of peak in a surge | Refusing | Waiting |
|---|---|---|
| No network delay | 89% | 93% |
| 200 ms on every link ([KB23](bug-window-oscillates-with-network-delay.md)) | 57% | 91% |
| All mail is indexed at once (KB8) | 65% | 67% |

The second row was not the aim. Its oscillation came from the same cause: connections accumulated, and were then refused and closed together. The test now also passes with 400 ms. No real cluster was run with delay.
KB52 improves from 70% to 82% of the good mail, and stays open, as does KB33.

A latency target of twice the length gave 3,219 messages/s against 2,903, but only because the index got less CPU (0.76 items per message against 1.26). It was not kept.
