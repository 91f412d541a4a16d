# Admission window

## Problem

A node must refuse excess load within a round trip, with no configured rate, on any hardware, and one slow partition
must not make every node refuse.

## Options

| Option | Outcome |
|---|---|
| SEDA's token bucket, tuned from the 90th percentile | Rejected on paper: its additive increase of at most 1.8/s per step needs tens of seconds to double a rate |
| Additive increase, multiplicative decrease of a window | Rejected on paper: it oscillates by construction |
| Window = completion rate x target delay (Little's law) | Chosen. Under saturation the rate does not depend on the window, so one step reaches the fixed point |

## Details that needed a second attempt

- **A window that follows the rate down at low load** would refuse the first burst after a quiet period. The window
  therefore shrinks only when most completions are late and it is at least a quarter full.
- **Restoring the initial size by one request per on-time completion** was a wrong guess. In the queue model of
  `AdmissionControllerTest`, at a capacity of 200/s, it doubled the window every round trip and latency exceeded 300 ms
  against a 200 ms target. Only completions within half the target restore it now.
- **Minimum latency as the base of the target** drifts upward under sustained overload, because every sample then
  contains the standing queue. The base now uses only requests that started with at most 8 others in flight. A fixed
  delay above the target collapses the window to 8 by itself, which supplies those samples.
- **The mean latency** lets one stalled partition shrink every window. The controller uses the median, and a request
  that waits only for a partition leaves the window after the target delay.
- **Weighting requests by size** was dropped: one 25 MB message would fill the window of an idle node. Bytes have a
  bound of their own.

## Found by `OverloadTest` (simulated, 250 requests/s per node)

| Symptom | Cause | Change | After |
|---|---|---|---|
| Delivery p99 of 1,035 ms after each step of a square wave | Light load restored a window of 256, a second of work | Restore only what the stages' measured cost allows | Under 500 ms |
| Delivery p99 of 1,982 ms with one node at 10% speed | When partners had no credit, items piled up in the slow local queue | An item waits for a partner's credit if that is sooner | Under 1,000 ms |
| With one flooded key, 88.9% of other requests admitted | The flood's delay shrank the window to a third of what was in flight, which refused everyone | A window that is not full shrinks no faster than it drains | 92.3% |
| The same | The window still shrank before the flood had drained | It keeps its size while a flooded key holds 15% of the slots | Over 99% |
| 0.2% refused during a failover | One late request marked a partition as slow | Three in a row do | None |
