# A starved node left most connections unanswered (KB24)

Found by the developers: in `bad-day`, slow nodes left 75-88% of their attempts without a reply.

**Cause.** `AcceptBackoff` pauses the accept thread of a node that admits nobody, so that [commits get its CPU](smtp-refusal.md#what-it-cost-on-a-bad-day).
It then never empties the listen backlog, and the pauses stay. But commits wait for a slow node only if a second member of a copyset is slow or down.

**Fix.** The thread pauses only while a partner is slow or suspected (`Source.isNeededForMajority`).

One of three real nodes had 0.05 cores and got 1,000 connections a second from random addresses, while another received mail. One run per build, on a busy host:

| Percent answered within 10 s, per 10 s | One slow node | Then a second one at 0.05 cores, without connections |
|---|---|---|
| Before | 68, 2, 7, 21, 13, 20, 29 | 23, 33, 11, 23 |
| After | 100 in all seven | 100 in all four |

In both runs, the healthy node's oldest undelivered message was about 1 s at most, sampled every 5 s.

At 1,800 connections a second, the CPU is the bound: 31-51% were answered after the first 10 s, against 0-26% before. The slow node's own oldest message was
then about 1 s at most in both builds, in 13 and 15 samples.

**Test.** `OverloadTest.slowNodeIsNeededForAMajorityOnlyWhileAPartnerIsSlowOrDown` checks the signal. Only the run above checks that the accept thread follows it.

**Open.** With a slow or stopped partner, the node still pauses; `AcceptBackoffTest.answersEverySenderWhenTheCpuSuffices` is the expected failure. The attempt
without pauses is in the link above: 39% stayed unanswered, and mail waited for 74 s, because refusing alone needed 40 of the node's 50 ms per second.

**Cost.** Refusals can take the accept thread's fair share of a starved node from its replicas, its IMAP sessions and the mail that it has accepted.

`bench bad-day` with five half-core nodes and a phase of 90 s ran alternately on 09183ccf and c2663f72, which also has other changes:

| | 09183ccf | c2663f72 |
|---|---|---|
| Unanswered on the slow node | 83%, 86%, 82% | 61%, 68%, 63% |
| Goodput, messages/s | 1,594; 1,836; 1,600 | 1,779; 1,688; 1,864 |
| Worst minute, share of peak | 71%, 80%, 75% | 78%, **65.4%**, 84% |
| Delivery p99, s | 2.4, 2.7, 2.4 | 3.4, 3.0, 3.1 |

The second run of c2663f72 failed the required 65.6% (KB7). Its host was the most contended, but the cause is unknown.
