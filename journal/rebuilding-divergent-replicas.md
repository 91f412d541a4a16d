# Rebuilding a replica that differs (KB12, GR7)

A replica whose checksum was in the minority stopped answering, but stayed wrong until the operator emptied the whole node. No check at the start can find
[every setting](bug-undeclared-stage-setting.md), and no stack size ends [the overflow](bug-stack-overflow-diverges-replicas.md), so the repair now comes after the fact:
the replica copies its leader's state with the ordinary state transfer.

| Design | Outcome |
|---|---|
| Keep voting and applying during the copy, stop at its end, and fetch the remaining changes | Failed under writes. The replica had applied past the last chunk, and the sender repeats that chunk instead of continuing |
| Install the older copy and apply the log again | Not built. The log may be truncated there, and it has recorded the wrong checksums |
| Acknowledge entries but apply none, as a starved node does | Not built. A copy of many gigabytes would outlast that backlog's limit |
| **Stop the member for the copy** | Chosen. The group treats it as a member that is down, and a failed copy restarts it |

A node with another setting differs again at its next operation. If it were rebuilt each time, it would keep regaining its leadership and answering wrongly, so one rebuild per hour is allowed.

What remains: a leader answers from its own state before a follower has compared it. Closing that needs a second round per operation, or replicated writes.

The two expected failures asserted that replicas never differ, which this design does not provide. They now assert that all replicas agree with the majority afterwards.
