# Former members with an old map accept mail (KB6, open)

**Found by:** a developer, by reasoning. `IsolatedNodeTest.removedNodesWithOldDisksAcknowledgeNoRequest` shows it.

**Symptom.** All members of a former copyset start from old disks, reach no current node, and acknowledge mail that the cluster never sees.

**What it takes.** A starting node awaits both other members of a copyset. Members leave one at a time, and each that stays records the
departure. With their own disks, the member that left last therefore excludes the other two, and waits for their successors. A removed
node keeps its map when it erases its data. The bug thus needs rolled-back or wiped disks on two members of one copyset, and no route to
any current node of the old map.

**Why no fix exists for the test's case.** Consider two runs. In one, the three founders lose power at time T and restart. In the other,
they are replaced after T, and later restart from snapshots of T without a route to their successors. Their disks, settings and received
frames are the same in both. They must accept mail in the first run, so they do in the second. An age limit for the stored map would
make safety depend on clocks, and keep a cluster down after a long outage.

**Checked again** by a second developer, on paper. No data that the removal writes can help, because the snapshots precede it. Neither can a fresh
secret or certificate, because the founders verify only each other. The `origin` file reveals a copied directory but no volume snapshot, and a
restart of all nodes on copies is a documented restore. A clean restart without a silent member does not widen the bug: it needs a report in
the memory of a running member, for the same map epoch.

**Rejected for larger clusters.** A starting node could await a majority of its map. That helps only while the old map has more
unreachable nodes than returning ones, and it breaks the promise that progress needs only the copysets involved.
