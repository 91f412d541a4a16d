# Admission by cost

Each figure is from one run.

## Lists of 1,000 recipients

Twelve senders of such lists displaced half of the ordinary mail on three half-core nodes. A list took one slot of the window, and its senders had a good history.
13,100 deliveries/s took an estimated 70% of those nodes, or 80 µs each, against 1,500 to 2,000 for a message. A further key therefore costs a sixteenth.

| Option | Verdict |
|---|---|
| A list holds 63 slots | Rejected on paper: one list would push the cutoff above other senders, which is the symptom |
| Only the sender's recent cost lowers its priority | Rejected on paper: 12 senders on 3 nodes, each with a free allowance that tolerates an ordinary burst, exceed the capacity together |
| Recipients after the 100th need spare capacity, and recent keys count only against such work | Chosen, in addition. It needs no history, and RFC 5321 lets the sender repeat the rest at once |

| Beside the lists, on tmpfs | Ordinary mail accepted | Its legitimate part | Its delivery p99, s | List deliveries/s |
|---|---|---|---|---|
| b4d3e84c, on another host | 51% | 72% | 3.8 | 13,100 |
| Now | 99.4%, with 0.1% refused | 99.99% | 1.1 | 2,700 |

The nodes used 1.39 of 1.5 cores. That client does not repeat refused recipients, and names all 1,000 every time.

## A surge from a few good senders

`SenderUsage` compares each sender's share of the last 10 s with its share of the last hour without refusals. A fixed share would have put a single untrusted
relay below spam for ever. Simulated: four good senders offer five times the peak beside other mail.

| Free cost per sender | Refusals count | Other mail accepted in the first second; the third | Legitimate mail during a flood of one mailbox |
|---|---|---|---|
| 200 | No | 36%; 79% | Above 99% |
| 64 | Yes | 95%; 99% | 96.8% |
| 128 | Yes | 95%; 96% | 98.6% |
| 200 (kept) | Yes | 41%; 93% | 99.99% |

After two seconds the cutoff is below all others; the remainder are later messages of connections that were refused before. The surge keeps 80% of the peak.
A lower allowance reacts sooner, but probably takes two ordinary connections of 10 messages a second for a surge. **The first second is the price of not doing that.**

T27 is unchanged at 91%. Its flood comes from the same thousands of addresses as the ordinary spam, so no sender has a share.

## Tiny and restarted nodes (KB51, KB16)

Delivery p99 in seconds, simulated.

| Change | One request a second | All nodes restart, at a quarter of their speed |
|---|---|---|
| Before | 42 | 56 |
| The drain limit applies from 4 requests instead of 32; every node starts with the smallest window; a holder waits up to 10 s for another's pass | 34 | 31 |
| Also: the completion rate is a mean over 2 s, because one completion reset it; the wait is 20 s | 17 | 31 |
| Also: records of takeovers hold the window | 17 | 26 |
| The same without the small first window | 17 | 42 |
| Kept: the small window only after a restart, and it grows only with prompt requests; the drain limit starts only after a late completion | 20 | 28 |

A small window on every start failed three tests of fresh clusters. Without the late completion, a node refused after eight requests whenever a stage
was blocked. Reserving the window for takeovers before they begin gained nothing. Ten seconds of the 28 are the outage, and 12 are one node's own records.

## Full disks

On 300 nodes, the fastest stored twice the median, because it accepted the most and kept a copy of all. An append now costs up to 0.8 s more between 1.1 and 1.25 times
the median fill of the writer's partners. By its cost function, an overloaded node values a remote copy at 0.2 to 0.6 s, so the 0.2 s of offloading would not move it.
A simulated node that accepts half of the bodies of four stores 1.08 times the mean. In two short real runs, the fullest healthy node had 1.06 and 1.10 times the mean. Those are too small to show the original skew.

## Spam on the bad day

On 16 nodes, the legitimate rate per core was 22% below the goodput per core, which looked like accepted spam. But that figure is also charged for the postponed indexing,
and the mean accepted message had the size of legitimate mail. Short real bad days accepted 3 to 5% of spam including their onset, and a simulated surge 0.8% after
its first 30 s. There is little left to gain from telling senders apart.
In one of those bad days, 40% of the MAIL commands of good senders were refused on open connections. Closing more of them was not tried.
