# A removal that only an isolated node has loaded applies late (WI4, open)

**Found by** an independent tester, mail protocols. An isolated node loaded the removal of a user, and the other nodes got only the
next file, with a new user at that address. For up to 30 s the new user read the former one's mail. Then the removal applied, and a
message for the new user stayed in the former mailbox.

**Cause.** The other nodes see one edit that changes a hash, which is a password change. The manual told operators to wait until a node
has loaded the removal, but only its record in the registry reaches other nodes, and no log line reported that.

**Why it stays open.** Compare two runs in which one node is isolated: a password change, and the steps above. The connected nodes get the same
files and messages in both, and must keep the mailbox in the first and withhold it in the second. They could only refuse every user with a
changed password while any node is down, which breaks the promise of service with one node down. No such change was built.

**Mitigation.** A node logs `Recorded userFile` once the registry has every version that it has loaded, and the procedure waits for that line.

**Tests.** In `UserFileBacklogTest`, `separatesUsersIfOnlyAnIsolatedNodeHasLoadedTheRemoval` is an expected failure, and
`logsTheRecordingOnlyOnceTheAddressCanBeReused` covers the procedure.

**Cost.** One log line per start and reload.
