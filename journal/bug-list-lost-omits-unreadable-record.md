# list-lost omitted an undelivered record with a read error (LG4)

**Found by** reading the code; a developer confirmed it.

**Symptom.** A takeover waited for a record whose only copy was unreadable, and `cluster list-lost` printed nothing.

**Cause.** The command read only delivered bodies and the gaps of closed streams.

**Fix.** A node remembers the ids at which a read error has stopped its takeovers, and the command prints them as ranges until they are read or delivered.

**Test.** `UndeliveredOnlyCopyTest.requestIsListedWhileTheErrorLasts`; both cases fail without the fix.

**Cost.** One more optional field in `StreamExchange`.

**Not covered.** From reading: an undelivered message of which only a chunk is unreadable, and the hidden records of a stream after its first.
