# Stopping and restarting nodes under load

In b4d3e84c, a rolling restart at half of peak accepted 87% of the mail. SIGTERM ended a node within 0.7 s, before its load balancer could notice. Each restart cost about
1,340 refusals and 270 messages without a reply, and a restarted node got its full share while cold.

## The stop

Six half-core nodes in three zones, behind a balancer that follows `/ready` and the agent check, restarted in turn at half of the measured peak. Data was on tmpfs. Each row is one run.

| Build | Peak | Accepted | Refused | No reply | Stop | Per node |
|---|---|---|---|---|---|---|
| b4d3e84c, measured earlier | | 87% | about 8,000 | about 1,600 | 0.7 s | 22 s |
| 3 s of failing health checks; the node counts as **slow**; sessions get 3 s | 333/s | 97.9% | 195 | 200 | 4-7 s | 21 s |
| The node counts as **busy** and hands over its groups; active sessions get 20 s | 830/s | 100% | 0 | 0 | 7-19 s | 23 s |

The hypervisor took 18% of the CPU time in row 2 and 3% in row 3, and row 3 has other changes that raise the peak. Rows 2 and 3 also have the rising weight of a cold node.
The two last changes were not run separately, but the timeline of row 2 separates their causes:

- **Slow was the wrong condition.** It needed one line, since a slow node already loses its leadership and its movable work. But the previous node was still slow from its own start, and a partition with
  two slow members limits what it admits. Three of the four bursts of refusals began about a second after a stop, no connection was refused, and the probes got 451 for a partition that is behind.
- **Sessions outlast 3 s.** A legitimate connection carries up to 200 messages, ten a second. The messages without a reply followed the exits: they were the rest of sessions that had got an unsolicited 421.
  A real sender with one address for us would defer them by minutes. Now only a session that pauses for 2 s gets an unsolicited 421. The benchmark's longest session is about as long as the 20 s, so it hardly tests that limit.

| Rejected | Reason |
|---|---|
| The agent's `drain` | Only `ready` ends it, which would also end an operator's own maintenance mode. The weight 0 ends with the next answer |
| Waiting until the balancer has seen three failed checks | The command line probes `/ready` too, and several backends share an address. A fixed delay is predictable |

## Zone by zone

Node by node, 300 nodes still take 1.9 hours, 10 s per node of it for the start. No copyset has two members in a zone, so `cluster restart` takes a zone per step, after one node that proves the build and the configuration.
A node replaces its own process with the launcher, which works under any supervisor or none.

Nine nodes on three supervised machines shared four CPUs, behind HAProxy, with 200 messages/s, which is well below half of their peak, and data on tmpfs. After `dpkg -i` of a newer package, one run of
`cluster restart --upgrade` took **176 s**: 10 s to read the installed builds, 12 to 28 s for each of four steps, and 88 s waiting for warm nodes. Through the balancer, all 29,600 messages were accepted.
`tools/history-check` passed; its clients connect directly, and had 7 of 5,400 messages refused and none without a reply. **The load ended after about 150 s**, so the second zone returned and the third restarted without it.

The first rule for warmth used the utilization at the command's start. In a cluster that had just started, that was the compiler's, and an idle restart waited five minutes. It now uses the current load of the next step's nodes.

## Machines

| Decision | Alternative, and why not |
|---|---|
| A machine is the host of its nodes' addresses, and siblings must share a failure domain | A field in the map needs a format version, and placement would gain nothing |
| One unit with a supervisor of 68 MB | A template unit per node needs a generator for CPUs and ports, and does not work in a container |
| Ports follow the transport's port | A node's index would shift them when a sibling is removed |
| A marker file on each disk | A test for a mount point fails for subdirectories and for a single disk. The identity file is absent on a new disk |
| `LimitNICE=-12` | `CAP_SYS_NICE` would also allow real-time priorities |

The package was installed, upgraded and purged in an overlay of `/usr`, `/etc` and `/var`, where the unit's commands ran as its user, with its capability. No systemd ran the unit, and the host forbids raising `RLIMIT_NICE`.
Not built: placing siblings' copysets on the same three machines, and making them one row of the relay grid.
