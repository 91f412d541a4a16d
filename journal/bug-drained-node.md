# A node without a slot left uploads unanswered, and failed commands (HB5, HB4)

**Found by:** an independent tester, request histories.

**How it showed:** after `node drain`, 18 of 20 running SMTP transactions got no reply in 75 s. After a restart, the drained
node failed SELECT and CREATE, and its IDLE reported nothing.

**Cause:** without a ready copyset, `StreamOpener` kept the old stream. The former partners fenced it but sent no more
heartbeats, so appends were retried for ever. Commands took their ids from that stale stream, and had none after a restart.

**Fix:** the node drops the stream and resets its current epoch, as at a start. `TakeoverCoordinator` then seals the stream after
its usual delay, in which running appends complete. Later commits are refused as not stored. Commands use an id with a new
epoch and no records. It needs no registration: partitions only require that it is unique and not below the node's floor.

**Options not taken:** an immediate fence would leave the running appends in doubt. `BYE` on a node without a slot would break
"any node serves any mailbox", and would not help the commands of other front ends.

**Test:** `DrainedWriterTest`. On real processes, one upload got 250 and 19 got 451, and the restarted node served IDLE, SELECT and CREATE.

**Cost:** a refusal takes 5 s, the wait for a new stream. No format changes. Partitions keep the last command results of such
an id until the node's floor passes it. If the clock is behind the node's last epoch, only 16 random bits distinguish the ids of two processes.

**APPEND:** with that fix, an APPEND that spans the drain got `BYE [UNAVAILABLE]` instead of a tagged `NO`, because `AppendCommand`
treated every failure of an upload as in doubt. It now reads the rest of the literal after a failed write, and answers `NO` to that and to a commit
that is refused as not stored. Test: `RefusedAppendTest`.
