# Selected folders were outside the memory budget (KB55)

**Found by** reading the code. A session held at least 32 bytes per gap in its folder's UIDs, and up to 3 bytes per message after a text search.

**Cause.** Only commands reserved memory. A view cannot be read again, so a bound must refuse sessions, and that had seemed too costly.

**Fix.** `UidView` packs its two ascending sequences with Lucene's `PackedLongValues`. A view with 5,000 random gaps then fits in the
32 KiB that need no reservation. Larger ones take a lease from a pool of their own (`ViewLease`), because commands would wait for ever for
memory that a selection holds. The search cache is dropped first. Then SELECT is refused, or a session whose view has grown is closed.

**Test.** `FolderViewMemoryTest`. Its earlier form, an expected failure, required 16 reserved bytes per gap in the commands' pools.

**Cost.** The content pool shrinks from 6.25% to 5% of the budget. A node can refuse a SELECT that it used to accept. A search whose cache
was dropped makes one more query per 262,144 messages. The time of commands was not measured.

**Not covered.** The set of UIDs that a running command names is still unpacked and has no reservation, nor has the snapshot that a SELECT reads.
`reservesMemoryForTheUidsOfARunningCommand` shows the first as an expected failure. No fix was tried.
