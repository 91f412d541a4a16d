# Sessions in IDLE

## Problem

A million sessions in `IDLE` cost 31-39 cores, by extrapolation. Every 20 s a session's poll ended, its thread woke twice, and it sent a linearizable query and a new poll, which the holder compared with
a query of its own. Every 27 s another thread woke to renew its login. The target of 5 cores is 5 µs per session and second: one cold wake-up of a thread every 20 s.

## Options

| Option | Verdict |
|---|---|
| Longer polls | A lost response, or a holder that loses power, would delay a notification by the poll's length |
| Each leader sends every node the keys that changed | A frame per pair of nodes and interval, also without any session: 2,000 per second and node among 1,000 nodes |
| A subscription per pair of nodes, with acknowledged lists of changes | Needs sequence numbers and a resynchronization |
| **Polls without an end, and one request per pair of nodes that lists their ids every 15 s** | Chosen. The answer names the ids that the holder lacks, so one rule covers lost frames, restarts and cancelled polls |

A renewal also fails unless the holder has led the partition in one term, without a replay. Only then has every change of the key passed its listener. A follower keeps the poll of 20 s, and so does b4d3e84c,
so no format version was needed. `awaitChange` promises a completion every 30 s, so the lasting form is a new method.

The renewal of a login is now a timer of the connection's event loop. It and the keepalive response fire at whole seconds, so the sessions of a node share each wake-up.
The three changes were not measured separately.

## Measured

| Cores per million sessions | b4d3e84c | Now |
|---|---|---|
| `measure_idle.py`, 10,000 sessions with TLS: all CPU, less that without sessions | 31 | |
| 9,000 plain sessions for 90 s: the profile's samples in sessions, watches and socket writes, on the entry node and twice one of the two others | | About 1 |
| `provider-day`: 2,000 sessions with TLS for 30 s, less the next 30 s without them; three runs | 2, 26, 31 | 0, 7, 9 |

The profile includes the closing of all connections. With those 9,000 sessions, all three nodes together used 0.09-0.10 cores, and 0.13 just after their start with one session. A notification took 10-20 ms.

**That figure of `provider-day` could not resolve this.** Five cores per million were 0.01 cores there, and its first window followed the load, so any compilation or merge counted as the sessions'.
It then charged that for 24,000 sessions, which took 8-10% from two of its three results. A million sessions were not run.

## A measurement that resolves it

**This is a change of method and no gain.** It applies to every build, and results from before it are not comparable with later ones.

| Change | Reason |
|---|---|
| Three sessions per MiB of heap on each node, up to 10,000 in all | Three times the signal at 1 GiB, within the default limit of connections |
| Seven alternating windows. Each one with sessions is compared with the mean of its neighbors | The idle cluster's CPU fell from 0.06 to 0.04-0.05 cores over these minutes, which is three times the signal |
| The median of the three rounds | A merge or a full collection spoils one round, or lowers two if it falls between them |
| Without the compilers' threads | Their work ends, and does not grow with the sessions |
| 90 s with sessions, as a mean | The sessions start together, so their timers fire together. A median of seconds, or a window shorter than the keepalive period, would omit real work |

| Cores per million, with 6,144 TLS sessions | Median | Range of the rounds |
|---|---|---|
| b4d3e84c, one run | 12.7 | 11.9 to 14.0 |
| Now, first run | 0.5 | -0.4 to 0.5 |
| Now, second run | 0.7 | 0.4 to 0.8 |

These runs had three filled mailboxes, short steps, data on tmpfs, and both survivors on one CPU with the generator. So less work followed their load than follows a full run's, which was not repeated.
The scatter of about 0.5 is under 1% of `provider_day_per_core` at 100 messages/s per core. The method adds six minutes to a run. Why b4d3e84c costs less here than the 31 above was not isolated.
