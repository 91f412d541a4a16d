# Search caches of idle sessions made SELECT fail (ML1)

**Found by** reading the code. On real nodes, 30 idle sessions had searched a folder of 65,536 messages. Their account then got
`NO [UNAVAILABLE]` for a fragmented folder that it had just opened.

**Cause.** Caches share the view memory, and can take an account's whole share or half of the pool. A session that lacked memory dropped only its own cache.

**Fix.** Before it is refused, a session evicts the caches of all sessions and tries again (`ViewLease`). A cache is now an immutable value, so a running search keeps its copy.

**Test.** `FolderViewMemoryTest.evictsTheSearchCacheOfAnIdleSessionForAView` failed without the eviction.

**Cost.** After an eviction, each session's next search reads its cache again. Each command takes an uncontended lock.
