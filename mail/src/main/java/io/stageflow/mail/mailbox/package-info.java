/**
 * The mailbox state machine and its client. A mailbox is one account with all its folders, and one key of the graph.
 *
 * <p>Invariants: UIDs and folder ids are never reused, and a UID's output sequence never changes. A body is released
 * exactly when its last copy in any folder is expunged (I5). Each command and query handles a bounded batch.
 *
 * <p>Format: an entry key is a kind byte, a folder id (4 bytes) and a number (8 bytes). {@code MailboxLayout} lists the
 * kinds, and {@code mailbox.proto} defines the values. An incompatible value needs a new kind.
 */
package io.stageflow.mail.mailbox;
