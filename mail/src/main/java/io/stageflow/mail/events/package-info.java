/**
 * Each node's record of accepted and refused mail, logins and expunges.
 *
 * <p>A file is named {@code KIND-v1-EPOCH_MILLIS.gz}. It has one gzip member, with its checksum, per flush. A line has
 * the epoch milliseconds, client, sender, result and recipients, separated by tabs. Without a client, its result is the
 * number of omitted events.
 */
package io.stageflow.mail.events;
