/**
 * Moves old records of the message log to an object store. {@code docs/archive.md} describes the behaviour, and the
 * subpackage {@code format} the objects.
 *
 * <p>The catalog has a row per block, which names the block's index and holds later releases. Any number of nodes may
 * update a block at once, since a row changes only by compare-and-set.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A row names an index only after that index and its new packs were read back.
 *   <li>A writer's objects have a higher generation than the row that it expects. An object is deleted only when a
 *       committed row of at least its generation omits it, so no writer can commit a deleted object.
 *   <li>A release goes to the holders and then to the row, if that exists. The row exists before the holders are
 *       listed, so each release is in that listing or reaches the row.
 *   <li>A record that a committed index has erased is never stored again.
 *   <li>A record is evicted from the nodes only after a committed index, which a listing shows, has stored or erased
 *       it. No index is committed, and no object deleted, unless that index accounts for every evicted record.
 *   <li>Only the cluster that has the store's current marker changes the store.
 * </ul>
 */
package io.stageflow.cluster.archive;
