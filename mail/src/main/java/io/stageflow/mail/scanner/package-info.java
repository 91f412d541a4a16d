/**
 * Optional Rspamd and clamd daemons in the score stage.
 *
 * <p>Invariant: a daemon that is down never counts against a message. The stage reports itself unavailable, and the
 * runtime moves the message to another node or holds it.
 */
package io.stageflow.mail.scanner;
