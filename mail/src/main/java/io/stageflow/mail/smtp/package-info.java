/**
 * The SMTP front end: the durable source of the mail graph.
 *
 * <p>Each event loop has an {@code Acceptor} with a listening socket and a thread of its own. An admitted socket moves
 * to that loop, as an {@code SmtpConnection} (buffers, TLS, timeouts) with an {@code SmtpSession} (commands).
 *
 * <p>Invariants: a session handles no input while it waits for the directory, for body capacity or for a commit, so
 * replies keep their order (I2). After a commit has started, the client gets 250 or a closed connection (I3). Only
 * CRLF, dot, CRLF ends DATA. Input that precedes a TLS handshake is never handled after it.
 */
package io.stageflow.mail.smtp;
