# A recovered partition's mail was refused for a minute (VO1)

An independent tester of delivery paused two members for 30 s, twice. The idle cluster then refused 33 and 47 of 55 messages in two runs.
It was a regression of the [fix for slow copysets](bug-slow-copyset-starves-mail.md).

**Cause.** The second wait took `DeliveryWindow` below 1, which adds a pause after each request. Only requests enlarged the window, so the pause
withheld the evidence that would end it. Failed attempts cannot tell an outage from a slow partition, because both cause them.

**Fix.** While its window is below 1 and its queue is empty, a writer sends an empty batch on the path of a delivery, at most once a second and one
at a time. Each that does not queue multiplies the window by 1.5, up to 1, where the pause ends. That takes at most four.

**Test.** `SlowCopysetTest.refusesNothingOnceTwoOutagesHaveEnded` admitted 79% before the fix. The tester's script now gets no refusal in 55 messages.

The risk was that all writers of a slow partition resume together. In one simulation per build, 49 writers offered 100/s for 240 s to a partition that applies 10/s:

| | Oldest request at the onset, s | From 80 s | Delivered |
|---|---|---|---|
| Without probes | 60 | 23 | 1,781 |
| With probes | 60 | 25 | 1,939 |

**Cost.** One empty batch per second and paused writer. No message or format changes.
