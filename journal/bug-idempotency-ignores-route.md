# An idempotency key on another route got 200 and was dropped (GR1)

**Found by** an independent tester, application graphs.

**Symptom.** A deposit and then a withdrawal with the same `Idempotency-Key` and body: the withdrawal got the deposit's
result, and was not applied.

**Cause.** The content hash was a CRC32C of the parameters and the body. It omitted the path and the headers, and
`?tag=a&tag=b` had the same text as `?tag=a,%20b`.

**Fix.** `RequestContent` takes 64 bits of a SHA-256 over the path, the parameters, the headers that the route read, and the body.

**Rejected.** Hashing the encoded input would answer 422 to a true repetition whenever a route adds a time or a random id.
Hashing all headers would do so for tracing headers.

**Upgrade.** A repetition must not get 422 because another build stored the first request. Writers store the former hash until the
cluster has format version 2, and accept either hash. A key from before that moment keeps the weaker check until it expires.

**Tests.** `RequestIdentityTest` (three cases fail without the fix), `RequestKeyTest.idempotencyKeyOutlivesUpgrade`.

**Cost.** One SHA-256 per tracked request; not measured. A route that reads a header which differs between repetitions now answers 422.
