# A half-close truncated large HTTP and IMAP responses (CG3)

**Found by** an independent tester, clients and graph runtime, while checking [the earlier fix](bug-http-half-close.md). A client shut down its output
after a query, and got 3.9 MB of 8 MB. An IMAP `FETCH` ended in the middle of its literal in the same way.

**Wrong guess.** We expected a read after the end of the input. The stack trace of the close showed a failed write instead.

**Cause.** Netty 4.2.21 removes a channel without event flags from epoll, but still regards it as added. A half-closed channel that does not read has no flags.
When a write then fills the socket buffer, Netty modifies a registration that does not exist, and closes the channel. 4.2.22 has the same code.

**Fix.** At a half-close, `HalfClosure` gives the HTTP, IMAP or SMTP channel a flag that Netty never clears. No public method does that, so it uses reflection.
Rejected: registering the channel again, which lasts only until the next write completes, and wrapping Netty's I/O handler, which affects every connection.

**Tests.** `sendsResponsesThatExceedTheSocketBuffersAfterAHalfClose`, in `HttpFrontEndTest` and `ImapServerTest`. Both failed before the fix, the first only without TLS.
SMTP has no such test, because its replies rarely fill a socket buffer.

**Cost.** One system call per half-close, and a dependency on a protected method of Netty. The tests fail if an upgrade removes it.
