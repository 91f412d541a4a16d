/**
 * Replicated state machines for the partitions and the cluster map, on MicroRaft. {@code docs/partitions.md} describes
 * their behaviour.
 *
 * <p>Invariants. A vote or an acknowledgment leaves a node only after the fsync that covers it, and a leader counts its
 * own log only after that fsync, so an applied entry is durable on a majority. The applied index is written in the same
 * batch as the state. After every start a replica probes the other members before it votes or acknowledges (I11).
 *
 * <p>Write-ahead log. {@code raft/XXXXXXXX.wal} holds magic (4 bytes), formatVersion (4) and its complement (4), then
 * records, and possibly zeros. A record is payloadLength (4), the CRC32C of its position and payload (4), and a
 * {@code WalRecord}. Integers are big-endian. Each segment starts with every group's term and unapplied entries, and a
 * process never appends to a segment of an earlier process. The version also covers the key layout that
 * {@code GroupState} describes.
 */
package io.stageflow.cluster.raft;
