/**
 * Imports and exports mailboxes in Dovecot's Maildir++ layout, with UIDVALIDITY, UIDs, flags and dates. An import reads
 * an {@link io.stageflow.mail.maildir.ImportSource}, so its rules also apply to an IMAP server.
 *
 * <p>Both directions block, stop when their caller says so and resume where they stopped. An import's progress is part
 * of the folder's replicated state, so a repeated import adds no message twice.
 */
package io.stageflow.mail.maildir;
