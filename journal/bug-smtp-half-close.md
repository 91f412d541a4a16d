# A half-close after a large message got no SMTP reply (CL4)

**Found by:** an independent tester, clients.

**How it showed:** a client sent the message and QUIT, and shut down its output. Five of six messages of 2 or 8 MB got no reply;
one of those was delivered.

**Causes:**

1. When backpressure ended after the end of the input, `SmtpConnection` resumed reading, and Netty then closes the channel.
2. At a half-close Netty reads the whole socket buffer, which the kernel had grown beyond the input limit of 1 MiB.

The first guess named only the second cause. With only the first fixed, the tester's script passed, but after two 15 MB messages
on the connection the buffer had up to 4.4 MB, and three of six messages were still dropped.

**Fix:** no read follows the end of the input, and the listening socket sets `SO_RCVBUF` below the limit. Removing the limit
would let each connection move up to `tcp_rmem` into the process.

**Test:** `HalfCloseTest` fails without the first fix. It passes without the second: two variants of it did not trigger that cause.

**Cost:** a connection sends at most 768 KiB per round trip (computed: under 8 MB/s at 100 ms).

**Elsewhere:** IMAP already avoids the read and has no such limit.
