# The admin API

The dashboard and the commands must show the whole cluster from any node.

| Option | Verdict, on paper |
|---|---|
| The browser or command calls each node | Needs every HTTP address in the map, cross-origin access, and 1,000 TLS handshakes in a browser |
| Gossip summaries on heartbeats | Costs every idle node CPU, although nobody is looking most of the time |
| One node asks the others over the transport | Chosen: already authenticated, and free until it is used |

The price is one request per node per refresh, so the interval grows with the cluster (6 s at 1,000 nodes) and hidden
tabs do not poll. The page was checked in Chromium with 4 real nodes and with 1,000 mocked ones; the fan-out was not measured
at that size.

Slowness is judged against the median, so uniform overload marks no node. A node paused for 90 ms of every 100 showed a
CPU wait of 546 ms against a median of 1 ms. It also showed a slow fsync (50 ms against 2 ms), because a paused thread
cannot return from one: read the reasons from left to right.

`/ready` is weaker than `cluster status`. If it failed whenever one Raft group had no leader, a load balancer would remove
healthy nodes during each election. The agent check never reports 0%, because with all weights at 0 senders would get
no 4xx reply.

Found by running the procedures: a local cluster could not be reopened after `node remove`, because the launcher took
the removed node's exit for a failure. That exit now has its own code, which also keeps systemd from restarting it.

The install steps were followed on three Debian 12 containers with systemd, each with its own address: enable, mail over
STARTTLS on ports 25 and 143, reload, restart, SIGKILL with an automatic restart, and stop. All worked. They showed that
`node reload` and the other subcommands started with a node's JVM options, and printed its warning about thread priorities.
