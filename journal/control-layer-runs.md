# The control layer against 0.1.0

0.1.0 (1be3fb0) and 7209145 ran under the new generator, by the method of [the manual](../docs/performance.md).

## Bad day

Each pair used the same 16 machines, 0.1.0 first. The order was not alternated, and the hosts' speed drifts.

| | 0.1.0, pair 1 | 0.1.0, pair 2 | 0.1.0, pair 3 |
|---|---|---|---|
| Verdict | Invalid | Invalid | Passed |
| **Legitimate messages/s per core** | 232 | 270 | 250 |
| Peak before, messages/s | 3,617 | 3,550 | 4,083 |
| Peak after | 4,278 | 4,312 | 4,092 |
| Goodput, messages/s | 4,324 | 5,109 | 4,817 |
| Goodput of the lowest minute | 3,803 | 4,152 | 3,820 |
| Spam in accepted mail | 48% | 48% | 48% |
| Good history: accepted at once | 14.1% | 16.8% | 14% |
| Acknowledgment p99, ms | 514 | 340 | 348 |
| Delivery p99, s | 5.8 | 4.9 | 6.8 |
| IMAP p99, ms | 1,540 | 1,343 | 1,434 |
| Oldest undelivered message, s | 27.5 | 26.3 | 50.4 |
| Unanswered attempts on slow nodes | 100% | 100% | 100% |
| Index complete after, s | 165 | 175 | 175 |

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
