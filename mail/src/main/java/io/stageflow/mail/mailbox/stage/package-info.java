/**
 * The replicated state machine of a mailbox. It does not depend on the client.
 *
 * <p>Invariants: UIDs and folder ids are never reused, and a UID's output sequence never changes. A body is released
 * exactly when its last copy in any folder is expunged (I5). Each command and query handles a bounded batch.
 *
 * <p>Format: an entry key is a kind byte, followed by a name or by a folder id (4 bytes) and a number (8 bytes).
 * {@code MailboxLayout} lists the kinds, and {@code mailbox.proto} defines the values. An incompatible value needs a
 * new kind.
 *
 * <p>Version 2 of the stage assigns UIDVALIDITY from the time, stores each folder name in an entry of its own, reuses
 * the bits of keywords, never moves a delivery, and adds the change number and the source UID to messages. An operation
 * of version 1 writes the bytes that it always has (I14). Mailboxes of version 1 keep their UIDVALIDITY values, and
 * their folder catalog and pending deliveries are converted when they are next changed.
 *
 * <p>Version 3 checks the conditions of an operation in each of its batches: see {@code CommandConditions}. It also
 * adds the command that sets a floor for a UIDVALIDITY. An existing partition switches to it only at format 2.
 *
 * <p>Version 3 only adds to the state of version 2: unfinished COPY and DELETE commands, a folder's latest refused
 * APPEND commands, the base of renumbered UIDs, a lower bound of UIDVALIDITY and its lead over the clock, the
 * UIDVALIDITY of an earlier release before its losses, renames without subfolders, folder GUIDs, and the sources,
 * reserved UIDs and absent source UIDs of imported folders. A deleted folder's import record is keyed by its source's
 * name and identity.
 *
 * <p>Version 4 starts where {@code MailboxVersions.hasVersion4} is true. It assigns mod-sequences
 * ({@code ModSequenceTable}), opens a folder with one command ({@code FolderOpener}), and changes the flags of many
 * messages without their records ({@code FlagOverrides}).
 *
 * <p>Version 4 records a large COPY or MOVE before its first batch ({@code RecordedTransfers}), and each imported file
 * ({@code ImportedFileTable}) instead of the absent source UIDs. It replaces fallback verdicts (see
 * {@code VerdictReplacement}), and deletes a registry note that becomes empty.
 *
 * <p>Version 4 also stores Sieve scripts ({@code ScriptStore}), passes the deliveries of their mailboxes through the
 * filter stage ({@code FilterQueue}), and queues mail for the smarthost ({@code OutboundQueue}). While the change feed
 * is started, it records changes ({@code MailboxChanges}).
 *
 * <p>The scripts and queues ({@code filter.proto}) use outbox items with a body, and the partition's marks. Version 4
 * also stores the special uses of folders in the catalog. No backup has the hashes of imported files' names.
 */
package io.stageflow.mail.mailbox.stage;
