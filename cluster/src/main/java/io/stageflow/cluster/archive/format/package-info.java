/**
 * The objects of the archive. A block is 16,384 sequences of one stream. Integers are big-endian.
 *
 * <pre>{@code
 * CREATION_ID/owner/NUMBER-NONCE                                    the marker; see StoreOwnership
 * CREATION_ID/NODE/EPOCH/BLOCK/GENERATION-NONCE.pack                magic(4) version(4) ciphertext* crc32c(4)
 * CREATION_ID/NODE/EPOCH/BLOCK/GENERATION-NONCE-SLOT_COUNT.index    magic(4) version(4) slot* IndexTrailer crc32c(4)
 *
 * slot   status(4) packGeneration(8) packNonce(8) offset(4) size(4) encryptionKey(32) crc32c(4)
 * }</pre>
 *
 * <p>The version is 1. An object's checksum covers all its earlier bytes, and a slot's also covers its message id. The
 * status is 0 for a record that was not archived, 1 for an erased one and 2 for a stored one; only then are the other
 * fields set. Slot {@code i} belongs to the block's first sequence plus {@code i}, so a reader fetches only a part of
 * the index.
 *
 * <p>A ciphertext is one record of the message log in AES-256-GCM, with a random key of its own, an initialization
 * vector of zeros, and the message id as associated data. Only the slot has the key, so an index without it erases the
 * record. No object is ever overwritten.
 */
package io.stageflow.cluster.archive.format;
