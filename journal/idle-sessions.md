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

RESULTS
