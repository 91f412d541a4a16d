/**
 * The search index, a deferred stage, and the search that completes its answers (I12).
 *
 * <p>Invariant: {@code MessageScanner} defines which messages match. The index either gives the same verdict or names
 * the message as a candidate for a scan, and so does missing coverage. Every index query starts from one mailbox's
 * documents.
 *
 * <p>A node's index is a list of immutable segments, with one document per stored message and mailbox. A range's
 * result, a flush and a merge all have this format. Fixed-size integers are big-endian.
 *
 * <pre>{@code
 * segment    = magicNumber(4) analyzerVersion(4) field{3} summary* summaryOffset(4){n+1} sequence(8){n}
 *              SegmentTrailer trailerOffset(4)
 * field      = entry* seekPoint*                 entries ascend by term, then by document
 * entry      = termLength(1) term firstDocument [lastDocument-firstDocument gapsLength gap*]
 *                                                varints; bit 7 of termLength marks the optional part
 * seekPoint  = termHead(8) entryOffset(4)
 * }</pre>
 *
 * <p>The directory has numbered files, each a segment or a bitmap of deleted documents, and {@code manifest}, an
 * {@code IndexManifest} that a commit replaces atomically. Each file ends with a CRC32C. An index of another version,
 * or a corrupt one, is discarded and rebuilt.
 */
package io.stageflow.mail.search;
