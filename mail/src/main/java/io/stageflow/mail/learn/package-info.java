/** Teaches Rspamd from the change feed: what users move into Junk is spam, and what they move out of it is not. */
package io.stageflow.mail.learn;
