/**
 * Hands redirected mail and vacation replies to the smarthost, at least once. They wait in the replicated state of
 * their mailbox, in the same operation that delivers the message, so a smarthost that is down delays no delivery.
 */
package io.stageflow.mail.forward;
