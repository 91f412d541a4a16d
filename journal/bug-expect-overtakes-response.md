# The response to `Expect` overtook earlier pipelined responses (GR2)

**Found by** an independent tester, application graphs.

**Symptom.** A valid transfer, followed by the head of an oversized request with `Expect: 100-continue`, got 413 and then 200.

**Cause.** Netty's aggregator writes 100, 413 and 417 by itself, before the token check and past the queue of pending responses.

**Fix.** The aggregator writes nothing. `HttpConnection` queues the response to an expectation like any other, checks the token
first, and closes the connection after a refusal.

**Test.** `RequestIdentityTest`: four cases fail without the fix.

**Cost.** A 417 now ends the connection, and `100 Continue` waits for the earlier responses.
