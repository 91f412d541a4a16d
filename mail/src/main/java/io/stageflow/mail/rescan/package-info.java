/**
 * Lists the messages that were delivered with a fallback verdict, and scans them again.
 *
 * <p>The header prefix of a stored message says whether it took a fallback. The list only helps to find such messages,
 * so an entry may be added at any time, and is removed once Junk has no copy that a scan could change.
 */
package io.stageflow.mail.rescan;
