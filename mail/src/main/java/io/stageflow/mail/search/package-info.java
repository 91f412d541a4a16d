/**
 * The search index: a deferred stage on Lucene, and the search that completes its answers (I12).
 *
 * <p>Invariant: {@code MessageScanner} defines which messages match. The index either gives the same verdict or names
 * the message as a candidate for a scan, and so does missing coverage. Every index query starts from one mailbox's
 * documents.
 *
 * <p>Format: one Lucene index per node, with one document per stored message and mailbox. {@code IndexSchema} names its
 * fields and terms. The commit's user data holds {@code analyzer_version} and, as {@code coverage.PARTITION}, the
 * covered sequences. An index of another version, or a corrupt one, is discarded and rebuilt.
 */
package io.stageflow.mail.search;
