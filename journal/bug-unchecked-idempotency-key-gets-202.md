# A request gets 202 and is then dropped (GR5)

A lead of an independent tester, application graphs; reproduced on 09183ccf in 1 of 1 runs. While a stateless stage's service was down, a request that reused an
idempotency key with other content got 202, and was never applied. A true repetition got 202 with another id than the first request's.

Only the key's partition knows earlier requests. After 10 s without its answer, `OutcomeReader` reported the new request as stored and about to be applied.

`commitTracked` now fails with `OutcomeUnknownException` in that case, and HTTP answers 503 with `Retry-After` on a connection that stays open. A request without an
idempotency key cannot be dropped, and keeps its 202. So does one whose key is checked and whose result is late.

Cost: during such an outage, a first request gets 503 too, although it will be applied. Its repetition is safe.

Tests: `RequestOutcomeTest.confirmsNoRequestWhoseIdempotencyKeyIsUnchecked`, which failed before the fix, and `RequestIdentityTest.requestWithUnknownOutcomeIsNotConfirmed`.

`LedgerIT` failed once on a loaded machine, because its client did not expect that 503. It now repeats the transfer, as it does after a 202.
