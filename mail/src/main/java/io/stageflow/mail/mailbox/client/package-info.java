/** Sends commands, queries and uploads to a mailbox. It does not depend on the state machine. */
package io.stageflow.mail.mailbox.client;
