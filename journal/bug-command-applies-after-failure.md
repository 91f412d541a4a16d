# A delayed command took effect after its failure (TH1)

**Found by** an independent tester, histories. A proxy delayed one node's frames by 16 s. A `STORE +FLAGS (\Deleted)` got NO, a later
STORE through another node got OK, and then the first one arrived. The next EXPUNGE deleted the message.

**Cause.** The caller gave up after 10 s, but the leader replicated a request of any age.

**Fix.** A command carries a deadline on the leader's monotonic clock, and the leader appends it only before that time.

- Every answer of a leader has its time. The sender adds 90% of the interval from the arrival of that answer to its own timeout. A delay
  can only make the deadline earlier.
- A deadline names the leader's process and term. A refusal brings a new time, and the sender repeats the command.
- An entry that was appended in time precedes all later commands. It can still commit late, so the leader refuses queries while it has an
  uncommitted entry whose deadline has passed.
- A replay refuses commands at once, before their deadline. From format 2 on the refusal is stored, so a duplicate gets it too.

`failed retry` and `failed discard` use the same path.

**Options that lost.** A wall-clock deadline needs synchronized clocks. A fence on the key's version needs no clock, but a remote sender
starves while the leader's own clients change the key, and it does not order the command before later reads. A fence that the sender
replicates before it answers cannot pass the delayed link either.

**Tests.** `CommandDurabilityTest` (`command*`, `query*`), `RefusedCommandTest`.

**Cost.** 20 bytes per command and answer. One more round trip for a node's first command to a partition in a term, or after 80 s without an
answer from it. A command must reach the leader within 9 s. The fields are optional, so a leader of 0.1.0 ignores the deadline.

**Limits.** The leader's monotonic clock must run at 90% of the sender's rate or more. A client that gets no reply, because its node died or it gave
up first, has an open command for up to 10 s after sending it.
