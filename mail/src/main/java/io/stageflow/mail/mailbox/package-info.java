/**
 * What the state machine of a mailbox ({@code stage}) and its callers ({@code client}) share. A mailbox is one account
 * with all its folders, and one key of the graph.
 */
package io.stageflow.mail.mailbox;
