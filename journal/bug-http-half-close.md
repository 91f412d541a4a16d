# A half-closed HTTP connection got no responses

**Found by** looking for the mistake of [the SMTP half-close](bug-smtp-half-close.md) elsewhere. A client that sent its requests and shut down its
output lost every response that was not ready by then, although the requests could take effect.

**Cause.** Netty closes a channel at the end of its input, unless half-closure is allowed.

**Fix.** The end of the input closes the connection after the pending responses, and no read follows it.

**Test.** `HttpFrontEndTest.answersRequestsAfterAHalfClose` failed before the fix, with and without TLS.

**Cost.** The connection of a client that has left stays until its responses are ready, or for the idle timeout of 60 s.
