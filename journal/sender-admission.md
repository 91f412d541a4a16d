# Whose mail is refused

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
