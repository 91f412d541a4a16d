# Selected folders were outside the memory budget (KB55)

**Found by** reading the code. A session held at least 32 bytes per gap in its folder's UIDs, and up to 3 bytes per message after a text search.

**Cause.** Only commands reserved memory. A view cannot be read again, so a bound must refuse sessions, and that had seemed too costly.

**Fix.** `UidView` packs its two ascending sequences with Lucene's `PackedLongValues`. A view with 5,000 random gaps then fits in the
32 KiB that need no reservation. Larger ones take a lease from a pool of their own (`ViewLease`), because commands would wait for ever for
memory that a selection holds. The search cache is dropped first. Then SELECT is refused, or a session whose view has grown is closed.

**Test.** `FolderViewMemoryTest`. Its earlier form, an expected failure, required 16 reserved bytes per gap in the commands' pools.

**Cost.** The content pool shrinks from 6.25% to 5% of the budget. A node can refuse a SELECT that it used to accept. A search whose cache
was dropped makes one more query per 262,144 messages. The time of commands was not measured.

**FETCH**, which a slow client can keep running for hours, unpacked all the UIDs that it named. It now holds ranges of sequence numbers, which
have no gaps, and translates one batch at a time. Before that, `unpacksOneBatchOfAFragmentedViewAtATime` allocated 15.6 MB for the first batch of
200,000 ranges. The cost is one more binary search per message, which was not measured.

**Not covered.** STORE, COPY, MOVE and UID EXPUNGE still unpack their UIDs without a reservation, as do SELECT and the report of other sessions' changes.
`reservesMemoryForTheUidsOfARunningCommand` shows it for STORE, as an expected failure.
Reserving command memory was rejected on paper: sessions of an unavailable partition would hold it while they wait, and block other accounts (HI4).
