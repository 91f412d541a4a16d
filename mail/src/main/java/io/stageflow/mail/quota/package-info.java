/** Quota checks at RCPT. {@code quota.proto} defines the gossip, which is advisory and not stored. */
package io.stageflow.mail.quota;
