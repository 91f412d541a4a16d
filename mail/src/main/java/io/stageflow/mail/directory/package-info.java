/**
 * Maps addresses and credentials to mailboxes, from a user file, from LDAP or synthetically.
 *
 * <p>Invariant: an address is reported as unknown only when the store has answered. An outage or a full lookup queue
 * fails the future, which SMTP turns into 451. {@code UserFileParser} and {@code UserIndex} define the formats.
 */
package io.stageflow.mail.directory;
