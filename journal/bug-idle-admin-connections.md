# Idle connections blocked the admin port (KB13)

Found by reading. With 1,024 connections that sent nothing, `/ready` and the admin API refused every client.

**Cause.** The JDK's HTTP server closes the newest connection at its limit. `HttpFrontEnd` had the same rule.

**Fix.** `ConnectionLimit` closes the oldest connection without an authorized request, of the address that has the most. The JDK's server
gives no access to a connection before its first byte, so `AdminProxy` accepts on the admin port and forwards the bytes, still encrypted,
to that server on an ephemeral loopback port. A connection that sends nothing never reaches it.

| Rejected on paper | Why |
|---|---|
| No limit | Any client could use up the node's file descriptors |
| Serve HTTP with Netty | Applications' routes take the JDK's `HttpExchange`, and streamed uploads and all timeouts would be rewritten |

**Tests.** The three of `IdleConnectionTest` failed before the fix.

**Cost.** One thread, one loopback port with the same authorization, and a loopback copy of admin traffic, including backups. Not measured.
Processes on the node's host can connect to that port without a limit.
