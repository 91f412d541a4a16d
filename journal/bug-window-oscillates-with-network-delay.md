# The admission window oscillates with network delay (KB23)

Found by the developers: [a real surge](network-delay.md) had 71% of peak with 200 ms on every link, and 51% with 400 ms.

**Fixed in the simulation** by [waiting at MAIL](waiting-at-mail.md). The rest of this entry describes the state before that.

## Test

`ClosedLoopTest.holdsGoodputInASurgeWith200MillisecondsOfDelayOnEveryLink` is the expected failure, with 60% of peak.
Its control without delay, `holdsGoodputInASurgeWithTheIndexOnTheWorkers`, has 90%. The older tests with delay have one sender address, and so one class.

## Cause in the simulation

A trace of one node's `AdmissionController` shows a cycle of about 7 s:

1. The cutoff's base is near 0.75, so good senders may exceed the window. Their connections accumulate until 330 requests are in flight, in a window of 175.
2. The base jumps to 2. Open connections are refused and closed, and the requests in flight fall to 18.
3. The window is the requests in flight divided by the latency pressure. That pressure is still 2.5, from the queue that has just drained, so the window falls to its minimum of 32.
4. The round trip is two thirds of the target, so the window needs about 5 s to grow again. The base falls meanwhile.

The real run's windows also swung, between 100 and 600. It has no such trace, so the same cause there is likely but not shown.

TCP's send buffer was the suspect. A simulated send window of 3 MiB per connection, with bodies of 15 kB, gave 50-59% at 400 ms, against 50-56% without it.
That model was not kept. It does not exclude a further limit on real links.

## Attempts

Share of peak from 10 to 30 s of the test's surge, with one seed. None was kept.

| Change | Goodput |
|---|---|
| None | 60% |
| A: the window uses the completion rate times the latency, if that exceeds the requests in flight | 65% |
| A, and excess connections are not closed | 68% |
| A, and a latency target that is 500 ms longer while only good senders are admitted | 75% |
| A with both | 73% |
| A, and the base rises four times as fast | 75% |
| The same, and excess connections are not closed | 76% |

A removes step 3 but not the cycle. The faster base alone lowers the good mail that a storm accepts in its first 10 s from 100% to 98.4%.
