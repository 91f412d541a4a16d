# KB11: a replica with a different state kept answering

**Found by** a developer, by reading. A checksum mismatch was only reported, so answers depended on the leader, and stale queries on the node.
Stopping the followers had been rejected, because the leader may be the wrong one.

**Fix.** A leader tells a follower that it is in the minority when another follower matches the leader at the same or a later index. That follower no longer
campaigns or serves local reads, but still votes and stores entries. A leader that differs from both followers steps down once, so that its successor decides.
Three different replicas keep serving. Older builds ignore the new heartbeat field.

**Test.** `DivergentReplicaTest`, in the simulation.

**Cost.** A leader's step-down pauses its group for one election. A group waits if only the minority replica has the longest log.
The verdict is not stored, so a restarted replica answers until its leader has compared the checksums again. Checksums still cover only writes.
