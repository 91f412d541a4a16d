# The control layer against 0.1.0

0.1.0 (1be3fb0) and 7209145 ran under the new generator, on half-core nodes on separate machines. [Later runs](three-hundred-machines.md) have their own file.

## Bad day

Each pair used the same 16 machines, 0.1.0 first. The order was not alternated, and the hosts' speed drifts.

| | 0.1.0, pair 1 | New | 0.1.0, pair 2 | New | 0.1.0, pair 3 | New |
|---|---|---|---|---|---|---|
| Verdict | Invalid | Failed | Invalid | Failed | Passed | Failed |
| **Legitimate messages/s per core** | 232 | 365 | 270 | 337 | 250 | 378 |
| Peak before, messages/s | 3,617 | 4,354 | 3,550 | 3,867 | 4,083 | 4,203 |
| Peak after | 4,278 | 4,652 | 4,312 | 5,117 | 4,092 | 5,116 |
| Goodput, messages/s | 4,324 | 4,448 | 5,109 | 4,238 | 4,817 | 4,596 |
| Goodput of the lowest minute | 3,803 | 3,216 | 4,152 | 3,392 | 3,820 | 3,514 |
| Spam in accepted mail | 48% | 1% | 48% | 1% | 48% | 1% |
| Good history: accepted at once | 14.1% | 24.4% | 16.8% | 26.6% | 14% | 27.9% |
| Acknowledgment p99, ms | 514 | 508 | 340 | 512 | 348 | 502 |
| Delivery p99, s | 5.8 | 8.4 | 4.9 | 10.2 | 6.8 | 9.9 |
| IMAP p99, ms | 1,540 | 1,458 | 1,343 | 1,720 | 1,434 | 1,638 |
| Oldest undelivered message, s | 27.5 | 17.3 | 26.3 | 19.0 | 50.4 | 22.6 |
| Unanswered attempts on slow nodes | 100% | 92% | 100% | 88% | 100% | 99% |
| Index complete after, s | 165 | Over 300 | 175 | Over 300 | 175 | Over 300 |

The gain is in what is accepted: 0.1.0 takes as much spam as legitimate mail. Legitimate messages are far larger, so the count of
all messages falls, and with it the margin over 80% of a peak that was measured with half spam.

## Static partitioning

One slow node of five, one run each. The first two used the same machines. The static run had the control mechanisms disabled, and
lasted 4 minutes instead of 10. Its delivery p99 is the probe's timeout.

| | 0.1.0 | New | Static |
|---|---|---|---|
| Verdict | Failed | Invalid | Failed |
| **Legitimate messages/s per core** | 231 | 353 | 0 |
| Peak before, messages/s | 1,192 | 1,246 | 1,774 |
| Peak after | 1,200 | 1,437 | 1,592 |
| Goodput, messages/s | 1,426 | 1,275 | 928 |
| Goodput of the lowest minute | 880 | 850 | 489 |
| Spam in accepted mail | 49% | 4% | 74% |
| Acknowledgment p99, ms | 223 | 721 | 24,510 |
| Delivery p99, s | 1.4 | 3.5 | 60.3 |
| IMAP p99, ms | 461 | 995 | 15,073 |
| Oldest undelivered message, s | 5.9 | 5.9 | 208.0 |

## Peak

Three alternating runs each on one 32-core machine, five one-core nodes, `inbound` with readers. Cells are medians.

| | 0.1.0 | New |
|---|---|---|
| Messages/s per core (range) | 1,039 (897-1,132) | 1,063 (773-1,098) |
| CPU per message, µs | 1,053 | 1,154 |
| Of that, postponed mailbox writes | 131 | 221 |
| JIT compiler's share of the CPU | 4% | 8% |
| CPU in use at half of peak | 77% | 59% |
| CPU in use at a tenth | 31% | 20% |
| Half of peak: acknowledgment p99, ms | 27 | 53 |
| Half of peak: delivery p99, ms | 166 | 643 |
| Half of peak: IMAP p99, ms | 34 | 17 |

The peak did not move, although single runs on separate machines had suggested 12-15% more. The higher charge for postponed writes is not
explained. It is a difference from a control command, and commands became cheaper, so it may be an artifact.

## Wrong guesses

- Four minutes of warm-up do not make the two peaks agree. The second was 11-26% higher in four of six runs of 0.1.0, and either peak can be the
  higher one in the new build.
- Disks with about 20 GB free do not last through 10 minutes of legitimate mail on the faster machines.
- The index backlog was expected to drain in 5 minutes. After a bad day on 16 nodes it does not, and 0.1.0 needs under 3. The likely causes
  are the higher cap and a backlog of larger messages; they were not separated. A lower cap would end the postponement sooner, so the
  minutes at 71-76% would start earlier. Both limits need cheaper indexing.
