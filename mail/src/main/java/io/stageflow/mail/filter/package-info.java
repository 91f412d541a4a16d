/**
 * The stage that runs users' Sieve scripts. It follows the mailbox stage as its {@code FeedbackStage}, so only the
 * mailbox decides whether a delivery needs it, and applies its result exactly once and in order. {@code filter.proto}
 * defines its items.
 */
package io.stageflow.mail.filter;
