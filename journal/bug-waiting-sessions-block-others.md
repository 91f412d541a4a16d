# Sessions of an unavailable partition blocked other mailboxes (HI4, TH4)

**Found by** independent testers, histories. With two of five nodes paused, 1,400 sessions in IDLE delayed a NOOP for an available mailbox
by 10.7 s (HI4). 53 logins of users with an unavailable registry entry delayed another login from their address by 59 s (TH4).

**Cause.** Three shared resources were held during a request's timeout of 10 s. The second was found while fixing the first.

| Resource | Fix |
|---|---|
| The 64 KiB of content memory that every command reserves | The session releases it while it waits for its mailbox (`SessionKeyedClient`) |
| The command memory for the records of a FETCH | The reply needs it, so it stays reserved. Once half of the pool is in use, FETCH first waits for a small query |
| The 8 concurrent login attempts of an address | They cover only the check of the password. The registry is read afterwards (`UserDirectory.startLogin`) |

**Test.** `PartitionIsolationTest`.

**Cost.** Two more operations on the memory pool per request. A reply can wait for memory after it has arrived, within the memory of its
connection. One more query per batch of a FETCH while command memory is scarce.

**Bodies on silent nodes.** A FETCH or SEARCH kept the memory of its bodies for a read timeout of 5 s, and every later one did the same.
`ReplicaSelector` now probes a node after a read has timed out there, and fails a client's read at once while all of its copies are on such nodes
(`SilentCopiesTest`; not run on real processes). Releasing the memory during the wait would leave the replies unbounded when disks are merely slow.

**Not covered.** The reads of an outage's first 6 s still wait for their timeout. A shorter one would fail downloads whenever two disks are slow.
A search of a large folder keeps its memory if the partition fails during it.

**A failed attempt at the first 6 s.** A FETCH that had waited 250 ms for a body gave up its content memory to waiting sessions, and read the body
again once it had memory. 60 sessions fetched 200 kB each from an in-process server with 12 MiB, whose stub reader had a timeout of 5 s. One run each:

| Reader | Another account's NOOP, before and after | Successful FETCH commands | Most concurrent reads |
|---|---|---|---|
| Silent | 4.8 s, 0.5 s | 0, 0 | 15, 60 |
| One read per 200 ms | 8.8 s, 0.5 s | 60, 1 | 15, 59 |

The memory is also the only limit on concurrent reads. Without it, a slow disk's queue exceeds the timeout, and nearly every download fails.
That is worse than the delay, so the change was dropped.
