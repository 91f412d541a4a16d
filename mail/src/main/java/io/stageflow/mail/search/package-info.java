/**
 * The search index, a deferred stage, and the search that completes its answers (I12).
 *
 * <p>Invariant: {@code MessageScanner} defines which messages match. The index either gives the same verdict or names
 * the message as a candidate for a scan, and so does missing coverage. Every index query starts from one mailbox's
 * documents.
 *
 * <p>A node's {@code IndexVolumes} have one document per stored message and mailbox, and one per {@code SharedContent}.
 * {@code IndexDirectory} stores all files in pages with checksums. The user data of each commit is an
 * {@code IndexCoverage}. An index of another version, or a corrupt one, is discarded and rebuilt.
 *
 * <p>An {@code IndexedRange} and the {@code .pst} file of a segment, between Lucene's header and footer, hold postings
 * in this format. All other files have Lucene's formats.
 *
 * <pre>{@code
 * postings   = field{3} PostingsTrailer trailerLength(1)
 * field      = entry* seekPoint*                 entries ascend by term, then by document
 * entry      = termLength(1) term firstDocument [lastDocument-firstDocument gapsLength gap*]
 *                                                varints of TermBytes; bit 7 of termLength marks the optional part
 * seekPoint  = termHead(8) entryOffset(8)        little-endian
 * }</pre>
 *
 * <p>The summary of a message exists only in memory and between nodes. Integers are big-endian.
 *
 * <pre>{@code
 * summary = analyzerVersion(4) prefixLength(4) headerPrefix terms{2} column{6} padding(16)
 * terms   = run* 0(1)                            header words, then body words; a term may repeat
 * run     = termLength(1) count(4) term{count} padding(max(0, 8 - termLength))
 * column  = length(2) values                     see HeaderColumn
 * }</pre>
 */
package io.stageflow.mail.search;
