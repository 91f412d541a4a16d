/**
 * Optional Rspamd and clamd daemons in the score stage.
 *
 * <p>Invariant: an outage of a daemon is no failure of a message. The stage reports itself unavailable, and the runtime
 * moves the message to another node or holds it, unless the message itself blocks the daemon repeatedly.
 */
package io.stageflow.mail.scanner;
