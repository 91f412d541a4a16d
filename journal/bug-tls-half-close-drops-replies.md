# A TLS half-close drops SMTP and IMAP replies (XM2, open)

**Found by** an independent tester of [the half-close fix](bug-half-close-truncates-responses.md). A TLS 1.3 client sent its requests and then `close_notify`.
Three SMTP messages and three `APPEND` commands were stored without a reply, and a `FETCH` returned nothing. A TCP half-close without the alert works.

**Cause.** Netty's BoringSSL engine closes both directions at `close_notify`. RFC 8446 6.1 closes only the sender's.

**Attempt.** With `SslProvider.JDK` the test passes. A first trial had no effect, because the test's context does not come from `PublicCertificate`.
The change was not kept. It replaces the TLS implementation of every mail connection, and the memory per connection and all figures of overload were measured
with BoringSSL. Its cost was not measured. SMTP and IMAP clients normally await their replies before they close.

**Test.** `HalfCloseTest.answersMessageAfterATlsHalfClose` is an expected failure.
