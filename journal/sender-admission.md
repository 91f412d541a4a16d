# Whose mail is refused

Most of these rules were replaced by [one priority cutoff](admission-cutoff.md).

## Problem

Refusing 90% at random defers 90% of legitimate mail. Slow clients must also not take the connections or the memory that
others need.

## Design

A class is only a pair of load thresholds. There is no queue or rate per class, so any class can use the whole node when
it is alone. A fair share counts open connections, not messages: a connection has one message in flight, and a rate
share would refuse a newsletter in the middle of a connection whose handshake is paid for.

Gossip replaces histories instead of adding them, so forwarding needs no duplicate detection. Good histories have their
own LRU list, which a storm of new addresses cannot flush.

Counting every greeted client as load would limit a node to one window per greeting-to-MAIL time, which for distant
TLS clients is below its capacity. Only the excess over the moving average counts.

## Slow clients

One node of three, with a limit of 2,048 connections. Hostile clients reconnect 2 s after each refusal. A probe sends a
4 KB message about every 100 ms, from a new address of a new network. One run each: 20 s before and 30 s after, and 15 s
for the burst. The longer runs favour the second column in the first row, where the gain comes as reputation forms.

| Clients | Probes accepted, first version | Final version |
|---|---|---|
| 3,000 idle, from 3,000 addresses | 37 of 170 | 96 of 134 |
| 1,500 that send 120 KB and then a byte a second, from one address | 8 of 165 | 159 of 159 |
| The same from 1,500 addresses | 5 of 176 | 217 of 217 |
| 100 messages of 3 MB at once, without SIZE | 71 of 91 | 103 of 107 |

The wrong guess was that a 10 s timeout under pressure would be enough. Only 51 uploads held a memory permit and could
time out. The others waited for one, each with its buffer, until memory was full and the load jumped to infinity, which
no class or share can order. These changes were measured together, not one by one:

- At most twice as many uploads wait as hold a permit. Further ones free their buffer and get 451 after the body.
- Body memory counts as load gradually.
- The timeout falls to 3 s when resources are nearly exhausted.
- A stall before the first message counts as a spam verdict, and spam sources are refused while uploads wait.

What remains: new addresses cannot be told apart until they have stalled. An unknown sender's 400 KB message, sent 4 s
into either many-address flood, got 421.

## Why accepted mail was 1.7 times larger than offered mail

It is the class order, not a preference by size. In a 10x `inbound` surge, good senders alone offer five times the peak,
so spam falls from 50% of the messages to the 11-14% that unknown senders are guaranteed. Legitimate mail averages 38 KB.
Three one-core nodes, one run each:

| Run | Mean accepted size | Share of peak in messages; in bytes |
|---|---|---|
| Default, 130 s | 34 KB | 90%; 150% |
| `--spam-share 0`, so that peak and surge have the same mix, 130 s | 39 KB | 112%; 113% |
| Every sender a trusted relay, so no class order, 150 s, an earlier commit | 18 KB | 119%; 105% |

Those shares include the deferral. Once the backlog was level, the first two runs had about 72% and 79% of peak in
messages.

Cost follows bytes, and refusal takes 12% of the CPU, so no tuning reaches 80% of peak in messages with that mix. Once the idle
time at the cap was gone, a run had 60% in messages and 101% in bytes. The promise counts messages. Since `56c7de7`, the lower
classes therefore keep up to 0.96 messages per good one while good senders alone exceed capacity. The accepted mean size stays
just above the offered one. This is a trade-off and no gain in efficiency: the node defers more legitimate mail, so the old order
remains as `smtp.strict_sender_priority`. Performance (`docs/performance.md` at 1be3fb0) has both.

| Option | Outcome |
|---|---|
| A constant share of 48% for the lower classes | Rejected on paper: in a storm it takes the capacity that good senders need |
| Admit lower classes with the probability of good connections | Rejected on paper: one stall in a storm would admit enough spam to refuse good senders for good |
| Chosen: that share only while good senders offer over 75% of the admitted rate, and over a fifth of all mail | Spam is 48% of accepted mail in a surge |

## Storm and flood

| Change | Reason |
|---|---|
| A threshold doubles while the mean load is well below it | A burst or a pause refused every class at once |
| Preferred classes count only their own share of the load | Spam is admitted three round trips before it shows as load. The overshoot refused 8.5% of good connections on one node; afterwards five nodes refused 0.1-2.7% |
| A flooded mailbox gets 3% of the window after a refused connection | With 15% it got as much mail as all other mailboxes together |
| A transaction ends at DATA if all its recipients were refused temporarily | It counted as load until RSET. No gain was measurable |

The share of legitimate attempts that a `storm` accepted was between 81% and 99% in single runs along the way, and depends
more on the host and the measured peak than on these changes. Legitimate mail at half of peak and the refusals leave little
CPU, so a compaction or a burst of compilation is a real overload.

A `flood` comes from the same senders as the other mail, and its mailbox is unknown until RCPT. At four times peak, its
connections took about 40% of the CPU, so spam sources were refused at connect, with their mail to other mailboxes. Of
other attempts, 87% were accepted, while the sampled node refused no good sender. At three times peak it was 94%.
Cheaper acceptance raises the peak but not the speed of a handshake: at four times a peak of 1,136/s per core it was 70%.

A later `storm` accepted 93%, for two reasons. One stall shrank a window from 360 to 107 and refused 762 good messages. And
after 85 s the index reached its cap, where legitimate mail at half of peak and the refusals need more than the whole CPU. Good
senders now have the highest threshold while they offer less than the node has been admitting (`d00247d`), and the cap is
140 s away. The next run accepted 99.7%, and three later ones with a higher peak 92-98%. A longer storm still reaches the cap.

## One address for all mail

That protection made a single address worse. Its history changed between good, unknown and spam with the last 32 verdicts. While
it was good every connection was admitted, of which 97% carry one spam message, and while it was spam the long connections got
451. A sender with most of the connections now counts as unknown (`9299120`). Three cold one-core nodes, 15,000/s offered for
a minute, one run each:

| | Goodput | Legitimate messages/s | Spam share |
|---|---|---|---|
| Before | 1,538 | 463 | 70% |
| After | 1,633 | 745 | 55% |

## Three misses in a model

Real runs were too few and too noisy to separate causes. `NodeModel` and `TrafficModel` run the real sender admission and
window controller against the benchmark's connections and measured CPU costs. They reproduced each miss, and each change below was
measured by itself there. [Real runs](overload-runs.md#after-the-changes-from-the-model) confirmed only the first.

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| `flood` at 4x: other attempts accepted | CPU, not the window or the partition. A flooded message cost a 452 and an RSET, and its connection stayed open | In a heavy flood, DATA gets 421 on a connection that mostly floods | 86% | 99.2% |
| `storm` on a node at 83% speed: legitimate attempts accepted | Good senders lost their protection above 75% of the admitted rate, and whenever they caught up after a stall | In a storm they keep it up to 90% | 91-94% | 100%, for 2-3 points of goodput |
| Second `corpus` step: seconds until within 10% of the mean | The burst allowance admitted twice the connections that the node can serve, and they stayed for a minute | A jump in good senders' connections cuts the allowance to 35% | 6 | 1 |

What failed:

- Closing flooding connections through `ConnectionShedder` gave 89%. It waits for 3 to 10 s, and never closes a connection with one message.
- Limiting the anticipated load of new connections by itself changed nothing, because their moving average absorbs a step within 500 ms.
- No allowance at the start of a surge left a `corpus` node at 122% of peak instead of 147%: the window grows once the index is
  deferred, and refused senders do not return for 20 s or more.
- Delaying the 452 was rejected on paper. It keeps the flood's connections open, and does nothing against those with one message.

An `inbound` flood has a limit that no policy moves. Half of it is one-message connections from the same sources as other mail, and each costs about
210 µs until RCPT. At four times peak that is half of the CPU.

## Rules for single connections

These refine the [classes of senders](../docs/smtp.md#who-is-refused-under-overload).

| Case | Rule |
|---|---|
| New connection | Gets 421 before open ones of its class get 451 at MAIL. One in 64 unknown or probationary ones counts as good, to earn a history |
| Open connection | Keeps its priority unless its sender becomes suspected or surging. A good or trusted sender's MAIL waits up to 1 s for room. It closes after 20 refusals in a row, or sooner if the node has too many connections |
| Surge | Sixteen further recipients count as one attempt. The usual share is that of the last hour without refusals, since the node's start |
| Recipients after the 100th | Have the surging priority, unless the sender is trusted, and get 452 |
| Over eight connections, and more than an equal share | Last in its class. A sender with most of the connections counts as unknown at worst |
| An unknown recipient, a protocol error or a stall, and no message | Counts as a spam verdict |
| Mostly mail to a flooded mailbox | DATA gets 421 instead of 452 while the node refuses connections |
| 10 s behind 16 KiB/s (256 KiB/s above its share) | Gets 421 while spam sources are refused, or from half the connection limit. After 3 s from 70% of the limit, or while uploads wait for memory |
| Connection limit | Spam sources and senders above their share get half of it, and nothing while uploads wait for memory. The last 15% is for good and trusted senders |
