# A large HTTP body got a connection reset instead of 413 (part of CM7)

**Found by** an independent tester, clients, with a body of 20 MB.

**Cause.** The front end closed the socket after the response. With unread input, that sends a reset, and a client that reads only
after its last write never sees the response. The same held for 400 after a malformed head, and for 401 and 417 after `Expect`.

**Fix.** After a final error response, the connection shuts down only its output, and discards its input until the client closes (RFC 9112 9.6).

Two attempts failed with TLS. A channel without output is never writable, which stopped the reading; and `closeOutbound` discarded the unflushed response.

**Test.** `HttpFrontEndTest.answersAClientThatSendsAWholeOversizedBody` failed with a reset before the fix, with and without TLS.

**Cost.** The node reads a refused body. A client that never closes keeps its connection until the idle timeout of 60 s, which input does not extend.
