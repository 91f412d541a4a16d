# The transport between nodes

## Problem

Every message crosses the transport several times, so its system calls and copies are on the critical path. Heartbeats
share it with state transfers and body chunks, and a late heartbeat causes a suspicion after 600 ms.

## Decisions

The alternatives were compared on paper, not built.

- The Netty event loop is the node's event loop, so a frame causes no thread switch. Frames are flushed once, after all
  I/O events and tasks of an iteration.
- A frame is copied once into a pooled direct buffer, and once from the read buffer into its arrays. Netty's
  length-field decoder would accumulate partial frames first, which is a second copy of each large one.
- A connection carries both directions. With one per direction, every request and every response would cause a separate
  TCP acknowledgment.
- Large frames use a second connection. Interleaving fragments on one connection needs a reassembly protocol, and a
  heartbeat would still wait behind the socket buffers.
- `TCP_USER_TIMEOUT` is 5 s. Otherwise retransmission backoff keeps a connection silent for up to as long as the
  partition lasted, after it has healed.

## Limits of a connection

| Property | Value |
|---|---|
| Connections per peer | One, plus one for frames of 256 KiB or more; twice that if both sides connect at the same moment |
| Unsent bytes | 10% of the memory budget per node, an eighth of that per connection, plus one frame. Further frames are dropped, except for 16 KiB per connection |
| A dropped response to a query or read | Is reported to the caller, which repeats such requests one at a time, within their timeouts |
| Connect timeout; delay before the next attempt | 5 s; 100 ms |
| Unacknowledged data closes a connection after | 5 s |
