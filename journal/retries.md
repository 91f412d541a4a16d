# Timeouts, hedges and retries

## Problem

Five formulas computed timeouts, and only the distributed queue had a budget. The writer, the relay and the step to the leader
each repeated a delivery. Nested retries had caused a [congestion collapse](delivery-relay.md#the-congestion-collapse).

## Decision

A timeout is a minimum plus three times the expected latency, and doubles with each failure. A backoff is a quarter of that
minimum, and doubles too. The three pairs of bounds, the share of 5% and the burst of 1,000 come from the formulas that they
replace. They were not tuned again.

Only the writer repeats a delivery. A hop that fails reports it, and remembers to take another path.

| When the writer repeats a batch | Verdict |
|---|---|
| At once, if the budget has a token | Rejected on paper. Stage items earn 25 tokens a second, and a batch outside a round costs about ten socket writes. That would double the writes of a saturated node |
| In the next round | Chosen. It adds no request, so it needs no token. A failure costs up to one more round |

A takeover cannot afford rounds within its 3 s. Its batches go at once and take a token each, as do the retries of an IMAP `APPEND`.

Elections and `RequestRouter` keep their own timers, which the failover limits depend on. Constant delays after a failed disk write or a failed
long poll remain too, because they do not grow with the number of requests.

## Results

`bin/simulate --bad-day N --cold`, one run each, per node and second. The new build (4b3bffd) also has the new linger, which
cannot be separated from this.

| | 20 nodes, old | New | 100 nodes, old | New |
|---|---|---|---|---|
| Deliveries, 10 to 20 s into the storm | 101 | 123 | 106 | 102 |
| Deliveries in the last 10 s | 304 | 351 | 330 | 339 |
| Socket writes in the last 10 s | 259 | 163 | 250 | 215 |
| Most duplicates | 16 | 7 | 12 | 13 |
| Oldest delivery, s | 15.6 | 16.1 | 26.7 | 25.2 |

`bench carabao-day --cold` on 40 machines delivered 17,200 and 18,400 messages/s in the two phases of its storm, with an oldest
delivery of 3.2 s, and 5.5 s just after the start. It was stopped before its verdict and its read-back.

In five kills of `bench failover` on five one-core nodes at 2,000 messages/s, the acknowledgment p99.9 was 109 to 167 ms, and
the slowest sampled delivery took 1.9 s.

## Mistakes

- Moving the retries to the writer dropped the increment of `delivery_hop_retries`, and the tests that expect few retries passed
  for that reason. `RelayTest` now also expects some after a pause.
- With the new timing, a fatal record killed five processes instead of four. Two holders had registered for it before reading it.
  A holder now registers after the read.
