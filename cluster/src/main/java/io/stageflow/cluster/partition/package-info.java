/**
 * The keyed stages on Raft partitions: the state machine that deduplicates (I6), and its clients.
 *
 * <p>Entries of a partition. The first byte selects the table; integers are big-endian; values are defined in
 * {@code keyed.proto}. Names, keys and tokens follow their length (2). A new layout takes new table bytes, and
 * {@code MovedEntries} must say what a split does with them.
 *
 * <pre>{@code
 * 1 keyLength(2) key entryKey          -> a value of the first stage's state
 * 2 lastSequence(8)                    -> StoredOutputs, ending at lastSequence
 * 3                                    -> last output sequence (8)
 * 4 nodeId(4) epoch(8) 0               -> AppliedSequences
 * 4 nodeId(4) epoch(8) 2               -> lowest pending command id (8)
 * 4 nodeId(4) epoch(8) 3 commandId(8)  -> CommandResult
 * 5 nodeId(4)                          -> floor of 0.1.0: lower epochs are closed, and have no entry in table 4 (8)
 * 6 releaseId(8)                       -> Release
 * 7                                    -> last release id (8)
 * 8                                    -> loss generation (8)
 * 9                                    -> id of the replay in progress (8)
 * 10                                  -> output generation (8); if absent, the loss generation
 * 11                                  -> replay count (8)
 * 12                                  -> 1 (8), if the replay in progress has confirmed a loss
 * 13 nodeId(4) epoch(8)               -> StreamDeliveries, with the missing_deltas of all replays
 * 15                                  -> GraphVersion in effect; if absent, version 1 of the first stage
 * 16 nodeId(4) epoch(8) sequence(8) number(8) -> FailedItem
 * 17                                  -> number of failed items (8)
 * 18                                  -> SplitState
 * 19                                  -> the first parts of a value that a split is copying
 * 20 nodeId(4)                        -> floor: lower epochs are closed (8)
 * 20 nodeId(4) epoch(8)               -> 1 (1): the stream with this unordered epoch is closed
 * 21 nodeId/128(4)                    -> by nodeId%128: epoch (8), end (8) of the applied sequences from 0, or 0
 * 28                                  -> time of the last confirmed loss at format 2, in epoch seconds (8)
 * 29                                  -> loss number (8); if absent, the loss generation
 * 32 stateName key entryKey           -> a value of another state
 * 32 "" key                           -> the value of a row of the archive's catalog
 * 32 "" key release                   -> that release
 * 32 "\0"+mark key                    -> nothing: the key has this mark
 * 33 vertexName kind(1)               -> OutboxQueue
 * 34 vertexName kind(1) target(4)     -> OutboxChannel
 * 35 vertexName kind(1) target(4) sequence(8) -> PendingItem
 * 36 vertexName kind(1) source(4)     -> ChannelCursor of the last applied item
 * 37 key token                        -> StoredOutcome
 * 38 expiryMillis(8) outcomeKey       -> nothing
 * 39                                  -> time before which no outcome expires (8)
 * 40                                  -> last number of a failed item (8)
 * 41 number(8)                        -> EntryChange, for the child of a split
 * 44 pageIndex(1)                     -> 4,096 bytes of the bitmap of marks: see MarkTable
 * 45                                  -> FeedState
 * 46 sequence(8)                      -> StoredChange
 * 30                                  -> time of the last Restore (8)
 * }</pre>
 *
 * <p>A delivery record carries all keys of its message in one partition, so deduplicating by message id per partition
 * deduplicates by message id and key.
 */
package io.stageflow.cluster.partition;
