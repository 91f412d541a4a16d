/**
 * The IMAP4rev1 server. Any node serves any mailbox, through linearizable queries of the mailbox stage (I8).
 *
 * <p>Netty carries the bytes, and each session is blocking code on a virtual thread. A session reads one command at a
 * time and blocks on a full socket, so its memory is bounded whatever the client does. Protocol text is held in strings
 * with one character per byte (ISO 8859-1).
 *
 * <p>Invariant: a session reaches stored data only through the {@code MailboxClient} of its authenticated account.
 */
package io.stageflow.mail.imap;
