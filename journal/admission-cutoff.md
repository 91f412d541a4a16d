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

## Good senders in a storm

`storm` refused 0.9-1.6% of the mail of good senders. The cutoff was the suspect. But a run that refused 0.38% logged no refusal of theirs at connect
or at MAIL, which leaves RCPT: a partition that was 1 s late refused every sender alike, while the node still admitted spam. Lateness now raises the
cutoff for that partition's keys, by 1 per 3 s. A good sender thus gets 3 s more in a storm, and nothing in a surge, where the cutoff is at its priority.

| Half-core nodes | Good history, first attempt | All legitimate mail, by the second |
|---|---|---|
| Before: three on one host, 200 s | 99.62% | 100% |
| Before: five machines, 300 s | 100% | 100% |
| After: three on one host, 480 s, assumed peak, two runs | 99.97%; 99.95% | 100% |
| After: five machines, 600 s; invalid, with peaks of 1,530 and 1,782/s | 99.99% | 100% |

The accept thread and a new pace of deferral came at the same time, and the old build's 10-minute runs were not repeated. This table does not separate the three.

One `flood` at ten times the first peak, on three one-core machines, accepted 99.98% of the other legitimate mail.

## The step and the oscillation

A trace of every tick showed the base moving between 1.0 and 2.0 every 15 s of a surge, and the window between 32 and 124. Each jump of the base also enlarged
the window to the current queue, so that spam would not exclude good senders, and the next class then added its own burst.
Acknowledgments in each second after a simulated `inbound` step, whose steady rate is 750:

| A jump enlarges the window | Seconds 1 to 6 | Largest window | Good mail in a storm's first second |
|---|---|---|---|
| Always | 925, 768, 902, 173, 319, 637 | 374 | Passes its test |
| Never | 810, 687, 704, 698, 774, 686 | 48 | 88% |
| Only below priority 1 | 925, 844, 549, 628, 686, 703 | 217 | 100% |
| Chosen: only the first of an overload | 975, 785, 697, 608, 637, 750 | 156 | 100% |

The last three rows also had jumps in whole steps, described next.

A single burst that refused an open connection also raised the base to 1.99, which cancelled the advantage of all open connections. They then
got about one 451 per six accepted messages, and were closed after their handshake had been paid for.

| Option | Outcome |
|---|---|
| Jump only to a priority that was also refused 0.4 s earlier | A third of the 451s on real nodes. Spam rose from just under 10% to 12% of a simulated step's first 15 s |
| Jump in whole steps only | A `corpus` step closes its excess connections too slowly for `ClosedLoopTest`, also with more closes per refusal |
| A window smoothed over 3 s | No measurable change |
| A rise by less than a step takes a window of refusals (25a4f9c, removed in 97cab5d) | Switched every 20 s for 240 s on three machines: 22,427 such 451s against 49,977, but 1,065 messages/s against 1,053 |

## The price of a shorter queue

Two clusters of three half-core nodes on one host ran a surge of 350 s each, in which the settings took turns every 20 s.

| Target; minimum window | Messages/s | Acknowledgment p99, ms | IMAP p99, ms | Idle CPU |
|---|---|---|---|---|
| 150 ms; 32 (kept) | 963; 1,003 | 569; 720 | 975; 1,050 | 5%; 4% |
| The same with the smoothed window | 890; 936 | 581; 609 | 806; 850 | 5%; 4% |
| 100 ms; 20 | 848; 955 | 422; 416 | 622; 617 | 5%; 3% |
| 60 ms; 12 | 803; 936 | 315; 325 | 377; 493 | 8%; 7% |

Index bursts had a similar period, so the rates are uncertain by several points. An earlier pair of runs lost 2-7% at 100 ms. No setting meets 250 ms for
IMAP: these nodes had 293 ms at peak, where they refuse nothing. A sender does not notice 200 ms, and a refused one waits for minutes, so the target stays.
Messages above 256 KB are 2% of the mail, and have a p99 of 1-3 s.

## Variance or oscillation

Few seconds are within 10% of the mean, but little of that is the controller's. The CPU is 95-99% busy throughout, so what varies is the cost per message.

| Case | Seconds within 10% |
|---|---|
| `carabao-day`: 2,000 small messages/s, below peak | 98% |
| `inbound` at 1,850/s, nothing refused | 93-97% |
| `inbound` at peak, 715/s, nothing refused; the benchmark adjusts the rate | 53% |
| Surge at 600-1,000/s, with each of the settings above | 22-53% |

In the trace, one node alternated between about 650 and 130 messages/s, while its event loop had 50% and 28% of its CPU and other threads the rest.

## Open

- Tail latency under overload is worse than the release's. IMAP commands share the event loop with SMTP, without a priority.
- Only about a third of the seconds of an `inbound` surge are within 10% of the mean. While good senders just fill a node, the base moves
  between two classes about every 14 s.
- In a simulated storm, one second at 55% speed followed by 80% speed refuses a fifth of good mail for some seconds.
- At the cap, the index of those eight machines still fell behind slowly. At 1.5 times the cap a node admits nothing until it has
  caught up; no run with the final rules was that long.
- A real [delay of 400 ms each way](network-delay.md) gives half of peak.
