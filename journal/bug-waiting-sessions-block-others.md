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
