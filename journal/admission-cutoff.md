# One priority cutoff

## Problem

Admission had 22 rules. Linger counted as load, spam was admitted while good senders were refused, a sender without a history
could be refused forever, and a storm fell to half of peak once the index backlog reached its cap after 140 s.

Unless noted, figures are single runs of three or four pinned nodes on one shared 8-core host. Hosts differ by up to 2x.

## Little's law or queue delay

Both candidates turned out to be one formula: window = mean requests in flight / pressure. With pressure = latency / target
it is Little's law; with pressure = queue delay / target it is feedback on queue delay. They took turns every 8 s within one
`inbound` surge. Messages/s per node, with the mean latency from the end of the body until scored:

| Pressure | One core | Half a core | `bad-day`, one core |
|---|---|---|---|
| Latency / 100 ms | 680 (114 ms) | 232 (93 ms) | 501 (114 ms) |
| 8 x event loop delay / 100 ms | 673 (107 ms) | 310 (111 ms) | 552 (107 ms) |
| Combined, 70 ms | 557 (79 ms) | 265 (92 ms) | |
| Combined, 100 ms | 676 (133 ms) | 268 (121 ms) | 566 (112 ms) |
| Combined, 150 ms | 671 (206 ms) | 348 (178 ms) | 640 (191 ms) |

At equal latency they are equal within the noise, because latency is about eight event loop delays. The CPU was 95% busy even at
60 ms; a longer queue only makes batches cheaper and takes CPU from the JIT compiler. Each candidate is blind somewhere. Latency
includes network time, and local queue delay misses the queues of other nodes. The combination was kept: latency decides, and
the part of it that local queues do not explain extends the target. The target is 100 ms, and 150 ms when good senders are refused.

## From a window to a cutoff

| Option | Outcome |
|---|---|
| A base that integrates the occupancy, slowly | 5-10 s to reach the good class. Spam was 15% of a 20 s surge |
| Three times the gain | It overshot into the next priority. A simulated storm accepted 56% of legitimate mail in its first 10 s |
| Holding the base while the queue drains | Either a flood refused 4-7% of other keys, or a surge took over 2 s to drain |
| Chosen: the base jumps to one step below the refused priority, and the window shrinks as it drains | Both pass `OverloadTest` |

Wrong guesses:

- Closing a connection at its second refusal. In a simulated step, all connections closed within one drain, and goodput fell to a sixth.
- Counting all unexplained latency as network time. A partner's stage queue then raised the target, and latency stayed at 250 ms.
  Only the time to store a request counts now.
- No bound on network time. With a real 400 ms round trip, queues formed in the network, and latency swung between 0.5 and 3.5 s.
- Means per tick. A node at 10% CPU has a tick every 1-2 s, and took 35 s to close. Consecutive late ticks now count up to ten times.
- A minimum window of 16. Half-core nodes stayed near it for 20 s at a time, at a third of their usual rate.

## Senders

`storm` on the same host, 90 s for the release with strict priority and 200 s for the cutoff:

| | Release | Cutoff |
|---|---|---|
| Legitimate mail accepted at its first attempt | 89.2% | 99.7% |
| By its second | 90.9% | 100% |

The gain at the first attempt comes from the suspected class: one spam verdict lowers a /24 below senders without any history.
Shared refusals matter when that is not enough. With a deliberately small window they turned 90.5% into 99.7% by the second
attempt. Classifying each gossiped refusal cost 2.8% of a core on 16 machines, so gossip now carries the class.

In `surge`, spam fell from 10-11% of accepted mail to 1-5%.

## The index backlog

The cost of an output was wall-clock time on a thread of low priority, and is now CPU time. At half of peak, a backlog drained in
4.4-8.6 times its measured CPU time, which sets the cap to 40 s.

| Option | Outcome |
|---|---|
| Defer everything up to the cap | A half-core storm ran at 140-220% of peak for five minutes, mostly spam, and then at 64-91% |
| Chosen: while only spam is refused, the backlog takes 15 minutes to reach the cap | Worst minutes of 114% and 150% of the first peak; the index was complete after 150 s. These runs are invalid, because the second peak was 1.8-2.2 times the first, and a control run did not collapse either |
| Adding the excess backlog to the pressure | Under network delay, two nodes fell to 60 messages/s with 40% of their CPU idle. It now at most halves the queue |

## Against the release

`bad-day` on four nodes at 27,000/s for 150 s, with the builds swapped between two hosts. The new build also has the new linger
and peer selection, so this is not the gain of admission alone.

| | Release, strict priority | Cutoff |
|---|---|---|
| Legitimate messages/s | 1,435; 1,761 | 2,686; 2,564 |
| Acknowledgment p99, ms | 220; 212 | 1,835; 1,393 |
| IMAP command p99, ms | 426; 414 | 1,319; 1,032 |

At peak, the release refused 2-4% of the mail with 93% of the CPU busy. The cutoff refused none at 97%, and up to 6% on
half-core nodes and separate machines.

On eight separate machines, an 8-minute `bad-day` had 85-128% of the first peak in each minute, and reached the index cap after
about four. With a 400 ms round trip between three machines, a surge kept 1,440-1,570 messages/s against an assumed peak of 1,800.

## Open

- Tail latency under overload is worse than the release's. IMAP commands share the event loop with SMTP, without a priority.
- Only about a third of the seconds of an `inbound` surge are within 10% of the mean. While good senders just fill a node, the base moves
  between two classes about every 14 s.
- In a simulated storm, one second at 55% speed followed by 80% speed refuses a fifth of good mail for some seconds.
- At the cap, the index of those eight machines still fell behind slowly. At 1.5 times the cap a node admits nothing until it has
  caught up; no run with the final rules was that long.
- A simulated delay of 400 ms each way gave 64% of peak.
