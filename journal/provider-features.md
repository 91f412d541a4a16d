# Quotas, TLS and scanners on a real cluster

Three nodes ran on a shared 8-core virtual machine with a load average of 35 to 50, so all figures are rough.

## CPU time per message

`bench load` offered 1,000 corpus messages a second to 10,000 mailboxes of a user file. Alternating runs were useless: one
setting took 1,266 and 1,830 µs per message. Two clusters then ran at the same time, for 18 s per pair. The figure is
process CPU time without the JIT compiler's threads, per accepted message. The generator lagged, and `bench` exited with
1 in every run.

| Setting | Added CPU time in each pair |
|---|---|
| TLS between nodes | 11, 13, 15% |
| Quotas, a linearizable read per RCPT | 46, 16, 26% |
| With `QuotaCache` | 42, 18% |
| With the cache and a read of the local replica first | 0, 7, 4, 7, 7, 2% |

The second and third rows ran against the TLS cluster and are corrected by the first. The cache alone was the first
guess and showed no gain in runs this short, which start with it empty. The local read was not measured without it.
With three nodes every partition is local. Larger clusters pay for the linearizable read on most cache misses.

## One slow scanner

One node's clamd answered after 2 s, at 75 messages a second. Most work moved away, but some messages waited for over
60 s in that node's queue, because the hedge delay was three times the queue's own expected wait. With that term capped
at 5 s, the last message arrived 4 and 9 s after the load ended, and the slow daemon did 3% and 1% of the scans.
Of the recipients, 41% and 10% still got 452. The load went to only 18 mailboxes, and one run without a slow scanner had
45%, so the scanner's share of those refusals is unknown.

## Fuzzing the decoders

Jazzer found unchecked sizes in `RecordCodec`, an unchecked variant and a short buffer in `RecordLocation`, and that
`FrameCodec` allocated a declared length of up to 256 MiB at once. After the fixes, 41 s per target found nothing in
1.7 million inputs.

## Quotas without a read per recipient

The runs above had 10,000 mailboxes on three nodes, which flattered the cache. With a million mailboxes on five nodes
(one 8-core machine, `inbound` at 1,500 messages a second), most recipients miss it and two in five need a remote read.
Quotas of 10 GiB were switched on and off in one running cluster, for 30 s at a time.

| Design | Added CPU time in each pair |
|---|---|
| Cache, then the local replica or the leader | 2.7, 10.6, 8.5, 9.9% |
| Sample after delivery, gossip the nearly full mailboxes, and read only those at RCPT | 3.1, 0.1, 3.9, -3.8, 2.3% |

The second replaced the first. A mailbox with a quota of 300 MiB took exactly 300 messages of 1 MiB, sent to the nodes
in turn. The price is a delay of about 32 messages after a quota is lowered below the usage. Two designs were rejected on
paper: sampling without gossip, because each of 300 nodes would have to find a full mailbox by itself; and a sketch of
all mailbox sizes on every node, which needs tens of megabytes and constant updates.

RCPT first accepted on a read of the local replica, and confirmed only a refusal with a linearizable read. The history check
found 2 of about 500 probes accepted over their quota, on a node that had just resumed from a pause. That read is now always
linearizable. Only small and nearly full mailboxes pay for it, and in a large cluster they rarely had a local replica.

## TLS between nodes, again

Two five-node clusters on that machine took `inbound` at 1,200 messages a second in turn, for 30 s each after 90 s of
warm-up. TLS added 5.9, 3.3, 5.7 and 1.1% to the CPU time of a message. The generator lagged in the last plain run. This
mix costs more per message than the corpus, for which the share was 13%.
