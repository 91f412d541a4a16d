/**
 * Single-pass extraction of decoded headers, content and text from a message. The scorer and the index both use it.
 *
 * <p>Invariants: memory does not grow with the message; time is linear in its size; malformed input never fails; the
 * events do not depend on how the input is split into reads, except for the sizes of content and text chunks.
 *
 * <p>Limits: a header field is truncated at 64 KiB and an HTML tag at 2,048 characters. A multipart below 32 others, or
 * with a boundary of more than 200 bytes, is read as plain text. The stored message is never affected.
 */
package io.stageflow.mail.mime;
