# A tiny node accepted more than 30 s of work (KB51)

Found by the developers in a [simulated bad day](delivery-relay.md).

**Cause.** The window falls to its minimum of 32 within 2 s, so its first size of 128 was a wrong guess. But a burst may exceed the window by a number of
requests that depends on its priority and not on the node's speed.

**Fix.** Above 32 requests in flight, `AdmissionController` raises the cutoff if they need more than 50 target latencies, about 5 s, at the recent completion
rate. That must start with late completions and last for 0.5 s, so that the first burst after an idle period does not count.

Delivery p99 in seconds, in a simulated surge of 15 s on three nodes, with one seed:

| Requests per second and node | 1 | 2 | 3 | 5 | 8 |
|---|---|---|---|---|---|
| Priority 1, before | 141 | 36 | 25 | 20 | 11 |
| After | 42 | 22 | 16 | 12 | 10 |
| Priority 2.5, before | 141 | 80 | 45 | 50 | 20 |
| After | 42 | 22 | 16 | 15 | 14 |

**Failed attempt.** Closing at an expected wait of 8 s in the stage's queue left the 36 s unchanged. That estimate is a mean of means, and was 4 s when the queue held 30 s.

**Tests.** `ColdNodeTest` has the cases of 36 and 50 s. **At one request a second the bug stays open**, as an expected failure: the smallest window alone is 32 s,
and a [minimum of 16](admission-cutoff.md) cost real nodes two thirds of their rate. Neither real processes nor 1,000 nodes were run.

**Cost.** A node that completes fewer than a fifth of its requests in flight per second also refuses preferred senders.
