# The load on a real scanner (SC1, XS4, repeated scans)

**Problem.** Rspamd's log showed 1.3 to 1.6 scans per message. When scanners [lost their capacity](bug-scanners-lose-capacity.md), or [a tenth of the scans were slow](bug-variable-scan-times-reduce-concurrency.md), mail waited up to a minute or more.

All figures are single runs on a shared 32-CPU machine, with three nodes and one shared scanner.

## Repeated scans

Hedges took their tokens from the node's one budget, which holds 1,000 and which all cheap requests fill. A remote consumer that was merely avoided needed no token, and a remote batch was answered
after 2 s without its unfinished items, which then ran again. A blocking stage now has its own budget of 2%, one item per request, and a free hedge only if the consumer is suspected or its service is down.
These three were not measured separately.

## Admission

| Step | Evidence |
|---|---|
| Calls that an unavailable service refuses are no samples (attempt B of the earlier entry), and a completed scan answers a late ping | The model of SC1 passes |
| That was not enough | In simulation, a service that fell from 100 to 10 calls/s had 932 requests in flight. The latency target is twice the service time, which includes the queue in the service, and latency is known only at completion |
| The expected wait in the stage's queue, over 1 to 4 s, is an occupancy | At most 134 in flight, then 8 to 25 |
| That was not enough either | A mock with scans of 0.5 s fell from 200 threads to 3, at 30 messages/s. The longest wait was 50 s (b4d3e84c: 96 s). The likely cause: calls leave their slot after 5 s, so the queue was inside the service |
| `ServiceBacklog`: unfinished items over the completion rate, against 8 s | 20 s |

The cost of the last rule: more than 8 very slow messages close a quiet node until they end.

## Concurrency with slow calls

A mock of unlimited capacity took 0.1 s, and failed every eleventh message after 2 s, at 60 messages/s. Retries make that one call in six.

| Statistic of a round | Refused of 2,400 | Longest wait of other mail | p99 in the model of SC1 |
|---|---|---|---|
| Mean (b4d3e84c, with its admission) | 661 | 15 s | 47 s |
| Geometric mean | 935 and 1,166 | 10 s | 20-22 s |
| The same without the slowest quarter | Not run | | 41 s |
| **The same without calls above four times the median** | 0 | 0.4 s | 20-22 s |

The geometric mean passed the existing test of XS4, which has no retries, and looked like the fix until real nodes ran.

## Rspamd 3.4

Debian's rules, without those that use the network, and with a loopback DNS server that knows no name. A scan of the `inbound` mix cost 2.3 to 3.5 ms, not the 10 ms reported earlier; lookups and Bayes are absent.
The stock rules call all generated mail spam, so their threshold was raised, and one rule recognizes the generator's spam. These runs precede the outlier filter and `ServiceBacklog`.

Two workers, 200 messages/s, and a CPU quota of 10% for 50 s:

| | Scans per message | Accepted/s | Longest wait after the 250 | Acknowledgment p99 |
|---|---|---|---|---|
| b4d3e84c | 1.19 | 28 | 14 s | 71 ms |
| After the reply | 1.010 | 68 | 4.5 s | 48 ms |
| Before the reply | 1.006 | 75 | 0.7 s | 2.1 s |

`bench storm --warm-up 20s --duration 60s`, with one worker on its own CPU, and the nodes and the generator on three more:

| | Peaks | Offered/s | Accepted/s | Good history accepted | Oldest undelivered | Acknowledgment p99 | Scans per message |
|---|---|---|---|---|---|---|---|
| After the reply | 270, 320 | 2,707 | 462 | 96% | 11.3 s | 160 ms | 1.004 |
| Before the reply | 472, 382 | 4,725 | 500 | 88% | 0.4 s | 2.2 s | 1.002 |

Neither had a history violation. Both are invalid, because their peaks differ by more than 10%: the search looks for an index backlog, which a scanner's limit never causes. So the peaks do not compare the two modes.
Spam had the action `add header`. With `reject`, the search takes each 550 for overload, and ended at 5 messages/s.
Before the reply, the acknowledgment misses its target of 1 s in an overload, because the queue for the scanner now precedes it.
