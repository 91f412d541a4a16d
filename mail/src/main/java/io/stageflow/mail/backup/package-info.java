/**
 * Backup and restore, which run in the {@code stageflow} command and reach the cluster through its admin API.
 *
 * <p>Format version 2. A sharded backup has these files in one directory {@code shard-K-of-N} per shard.
 * {@code backup.proto} defines the messages. KEY is the SHA-256 of a mailbox's key.
 *
 * <pre>{@code
 * restores/ID.json                       RestoreLog.Entry
 * TIME/snapshot.json                     Snapshot.Header and the SHA-256 of its JSON, written last
 * TIME/registry                          length-delimited RegisterImages
 * TIME/mailboxes/KEY[0..3]/KEY/manifest  sha256(32) MailboxImage
 * TIME/mailboxes/KEY[0..3]/KEY/SHA256    a pack: one zstd frame per message
 * }</pre>
 *
 * <p>Invariants: a directory gets the name TIME only when it is verified and durable. No file changes afterwards, so
 * snapshots share files by hard links. Every frame of a pack belongs to a message of its snapshot.
 */
package io.stageflow.mail.backup;
