/**
 * The one MIME parser. {@code MimeParser} decides where fields and parts start and end. On top of it,
 * {@code MimeExtractor} decodes content for the scorer and the index, and {@code StructureParser} gives IMAP the
 * offsets and the undecoded fields.
 *
 * <p>Invariants: memory does not grow with the message; time is linear in its size; malformed input never fails; the
 * events do not depend on how the input is split into reads, except for the sizes of content and text chunks.
 *
 * <p>Limits: a header field is truncated at 1 MiB and an HTML tag at 2,048 characters. An entity inside 32 others, or a
 * multipart whose boundary exceeds a line, is read as plain text. An attached message with a transfer encoding counts
 * as seven entities. The stored message is never affected.
 */
package io.stageflow.mail.mime;
