# A key with an unpaired surrogate used the state of another key (GR3)

**Found by** an independent tester, application graphs.

**Symptom.** A transfer from the empty account `account-0\ud83d` was paid from `account-0?`.

**Cause.** Keys are stored in UTF-8, and Java and Protocol Buffers both encode an unpaired surrogate as `?`. Query parameters
had the same mistake in the other direction: every malformed byte sequence became U+FFFD.

**Fix.** `Graph.checkKey` rejects such a key at a commit, in `KeyedClient` and in `keyBy`. So do `emitItem`, `putValue`,
`findValue` and idempotency keys. HTTP answers 400, and inside the graph the item is kept as a failed item.

**Wrong first idea.** Adding the test to `Graph.checkKeyLength`. Stages call that method and `emitItem` while replicas apply an
entry, so an upgraded replica would fail an item that the others apply. `checkKeyLength` is unchanged. Operations now carry
the format version of their sender's map, and stages get the exception only from version 2 on.

**Tests.** `RequestKeyTest` (five cases fail without the fix), `RequestIdentityTest.parameterThatIsNotUtf8IsRejected`.

**Cost.** One scan of each key, and three bytes per operation.
